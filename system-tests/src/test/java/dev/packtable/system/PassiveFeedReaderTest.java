package dev.packtable.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.packtable.table.RangeQuery;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A command that reads the event feed does not take the position of the feed's consumer. */
class PassiveFeedReaderTest extends BackupTestBase {
    private static final int SHARD_COUNT = 16;

    @Test
    void commandsRecordNoReaderPosition() {
        createSnapshot();
        cluster.run("export", directory.resolve("export"));
        cluster.run("verify");
        assertThat(countReaderPositions()).isZero();

        cluster.getStore().readEvents("", 1);
        assertThat(countReaderPositions()).isEqualTo(SHARD_COUNT);
    }

    private long countReaderPositions() {
        List<RangeQuery> queries = List.of(RangeQuery.ofKey(ByteString.copyFromUtf8("r")));
        return IntStream.range(0, SHARD_COUNT)
                .mapToObj(index -> cluster.getMetadata().read(ByteString.copyFromUtf8("event_feed/" + index), queries))
                .filter(read -> read.findFirst(0).isPresent())
                .count();
    }
}
