package dev.packtable.table;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/**
 * Names the one partition of each metadata tablet that every write to the tablet can add cells to, with {@link
 * Mutation.PutInOutbox}. A reader that polls the outboxes thus learns of writes to any number of partitions. In all other
 * respects an outbox is an ordinary partition.
 */
public final class Outbox {

    private static final ByteString PREFIX = ByteString.copyFromUtf8("tablet_outbox/");

    private Outbox() {}

    /** {@code tabletIndex} must be less than {@link MetadataTable#getTabletCount}. */
    public static ByteString getPartition(int tabletIndex) {
        return PREFIX.concat(ByteString.copyFromUtf8(Integer.toString(tabletIndex)));
    }

    /** Returns the outboxes of all tablets of {@code table}. */
    public static List<ByteString> listPartitions(MetadataTable table) {
        return IntStream.range(0, table.getTabletCount())
                .mapToObj(Outbox::getPartition)
                .toList();
    }

    public static boolean isOutbox(ByteString partition) {
        return partition.startsWith(PREFIX);
    }

    /** Returns nothing if {@code partition} is no outbox. */
    public static OptionalInt findTabletIndex(ByteString partition) {
        return isOutbox(partition)
                ? OptionalInt.of(
                        Integer.parseInt(partition.substring(PREFIX.size()).toStringUtf8()))
                : OptionalInt.empty();
    }
}
