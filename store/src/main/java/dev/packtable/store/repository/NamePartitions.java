package dev.packtable.store.repository;

import com.google.protobuf.ByteString;
import dev.packtable.store.runtime.Parallel;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.table.KeyRange;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.VersionedCell;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A sorted map of text keys, which their hash codes spread over the metadata partitions that start with {@code partitionPrefix}. */
record NamePartitions(String partitionPrefix) {
    private static final int PARTITION_COUNT = 16;

    /** Returns the keys that start with {@code prefix} and sort after {@code after}, or nothing if there can be none. */
    static Optional<KeyRange> selectRange(String prefix, String after) {
        KeyRange range = KeyRange.ofPrefix(ByteString.copyFromUtf8(prefix));
        if (after.compareTo(prefix) < 0) {
            return Optional.of(range);
        }
        return after.startsWith(prefix)
                ? Optional.of(range.startAfter(ByteString.copyFromUtf8(after)))
                : Optional.empty();
    }

    ByteString getPartition(String key) {
        return toPartition(Math.floorMod(key.hashCode(), PARTITION_COUNT));
    }

    List<ByteString> listAll() {
        return IntStream.range(0, PARTITION_COUNT).mapToObj(this::toPartition).toList();
    }

    /** Returns the first cells of {@code query} in all partitions, in key order. */
    List<VersionedCell> readPage(StoreRuntime runtime, MetadataTable metadata, RangeQuery query) {
        return Parallel.map(
                        runtime,
                        listAll(),
                        partition ->
                                metadata.read(partition, List.of(query)).cells().getFirst())
                .stream()
                .flatMap(List::stream)
                .sorted(Comparator.comparing(VersionedCell::key, KeyRange.KEY_ORDER))
                .limit(query.limit())
                .toList();
    }

    /** Reads each page only when the stream reaches it. */
    Stream<List<VersionedCell>> readPages(StoreRuntime runtime, MetadataTable metadata, KeyRange range, int pageSize) {
        return Stream.iterate(
                readPage(runtime, metadata, new RangeQuery(range, 0, pageSize)),
                page -> !page.isEmpty(),
                page -> page.size() < pageSize
                        ? List.of()
                        : readPage(
                                runtime,
                                metadata,
                                new RangeQuery(range.startAfter(page.getLast().key()), 0, pageSize)));
    }

    private ByteString toPartition(int index) {
        return ByteString.copyFromUtf8(partitionPrefix + index);
    }
}
