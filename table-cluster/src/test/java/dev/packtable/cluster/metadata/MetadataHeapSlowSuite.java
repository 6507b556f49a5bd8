package dev.packtable.cluster.metadata;

import static dev.packtable.table.KnownIssue.assertFixed;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.proto.MetadataWrite;
import dev.packtable.table.KnownIssue;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Measures the live heap, which other tests of the same JVM disturb. */
class MetadataHeapSlowSuite {
    private static final int SHARD_COUNT = 16;
    private static final int SHARD_BYTES = 32 << 20;
    private static final int EVENT_BYTES = 180;

    /** The default heap of a machine with 4 GiB. */
    private static final long HEAP_BYTES = 1 << 30;

    @Test
    @ExpectedToFail(withExceptions = KnownIssue.class)
    void fullFeedFitsTheDefaultHeapOfASmallNode() {
        long initialBytes = measureLiveHeap();
        MetadataState shard = new MetadataState();
        while (shard.getSizeBytes() < SHARD_BYTES) {
            long index = shard.getAppliedIndex() + 1;
            ByteString key = ByteString.copyFromUtf8(Long.toString(index));
            MetadataWrite.Builder write =
                    MetadataWrite.newBuilder().setIdempotencyId(key).setKnownVersion(shard.getVersion());
            write.addChangesBuilder().getPutBuilder().setKey(key).setValue(ByteString.copyFrom(new byte[EVENT_BYTES]));
            shard.apply(index, write.build());
        }
        long feedBytes = SHARD_COUNT * (measureLiveHeap() - initialBytes);

        assertThat(shard.getSizeBytes()).isGreaterThanOrEqualTo(SHARD_BYTES);
        assertFixed(
                "[heap of the feed]",
                () -> assertThat(feedBytes).as("heap of the feed").isLessThan(HEAP_BYTES));
    }

    private static long measureLiveHeap() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
