package dev.packtable.store.pool;

import com.google.protobuf.ByteString;
import dev.packtable.store.chunk.ChunkStore;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.chunk.WriteId;
import dev.packtable.store.proto.RefLogArchive;
import dev.packtable.store.proto.SegmentHeader;
import dev.packtable.store.proto.SegmentRecord;
import dev.packtable.store.proto.StaticPackRecord;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.segment.Segment;
import dev.packtable.store.support.Codecs;
import dev.packtable.table.CellKey;
import dev.packtable.table.DataLossException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Decides which chunks a pool needs. Thread-safe. Those are all chunks of each write that a metadata cell or an index of a ref log
 * names, those of each current static pack, and the single chunks that a compacted segment has reused from its inputs.
 */
public record ChunkReferences(PoolMetadata metadata, ChunkStore chunks) {
    /** Returns those of {@code keys} that {@code pool} did not need at one instant during the call. */
    public List<CellKey> removeReferenced(PoolId pool, List<CellKey> keys, int pageSize) {
        return new Search(pool, keys, pageSize).findUnreferenced(Runnable::run);
    }

    /** Tells a lost chunk from one that maintenance has deleted. A chunk that only a lost one names counts as deleted. */
    boolean isReferenced(CellKey key) {
        WriteId writeId = WriteId.parse(key.column());
        PoolCells segments = metadata.read(
                writeId.pool(),
                PoolCell.PUSHED_SEGMENT.createQuery(writeId.nonce()),
                PoolCell.COMPACTED_SEGMENT.createQuery(writeId.nonce()));
        return !segments.listAll().isEmpty()
                || new Search(writeId.pool(), List.of(key), Threshold.REFERENCE_PAGE_SIZE.getDefaultValue())
                        .findUnreferenced(ChunkReferences::runUnlessLost)
                        .isEmpty();
    }

    private static void runUnlessLost(Runnable read) {
        try {
            read.run();
        } catch (DataLossException _) {
            // No new request can find a chunk through this value.
        }
    }

    private final class Search {
        private final Map<WriteId, Set<CellKey>> keysByWrite = new LinkedHashMap<>();

        /** Each reads a stored value that names further chunks. */
        private final Queue<Runnable> pendingReads = new ArrayDeque<>();

        private final Set<ByteString> segmentWriteIds = new HashSet<>();
        private final List<StaticPackRecord> staticPacks = new ArrayList<>();

        Search(PoolId pool, List<CellKey> keys, int pageSize) {
            keys.forEach(key -> keysByWrite
                    .computeIfAbsent(WriteId.parse(key.column()), _ -> new LinkedHashSet<>())
                    .add(key));
            metadata.forEachReferencedWrite(pool, pageSize, keysByWrite::remove, this::visitRecord);
            staticPacks.stream()
                    .filter(pack -> segmentWriteIds.containsAll(pack.getSegmentWriteIdsList()))
                    .forEach(pack ->
                            keysByWrite.remove(WriteId.parse(pack.getIndex().getWriteId())));
        }

        List<CellKey> findUnreferenced(Consumer<Runnable> readRunner) {
            while (!keysByWrite.isEmpty() && !pendingReads.isEmpty()) {
                readRunner.accept(pendingReads.remove());
            }
            return keysByWrite.values().stream().flatMap(Set::stream).toList();
        }

        private void visitRecord(Object record) {
            if (record instanceof SegmentRecord segment) {
                segmentWriteIds.add(segment.getHeader().getWriteId());
                if (segment.getHasReusedChunks()) {
                    pendingReads.add(() -> visitHeader(segment.getHeader()));
                }
            } else if (record instanceof StaticPackRecord pack) {
                staticPacks.add(pack);
            } else if (record instanceof RefLogArchive archive) {
                archive.getPagesList().stream()
                        .filter(page -> page.getLevel() > 0)
                        .forEach(index -> pendingReads.add(() -> visitIndex(index.getRecords())));
            }
        }

        /** It bypasses the cache of headers, in whose load the caller may be. */
        private void visitHeader(StoredValue header) {
            Segment segment =
                    new Segment(chunks, header, Codecs.parseRecord(SegmentHeader.parser(), chunks.readValue(header)));
            for (CellKey key : segment.listAllKeys()) {
                keysByWrite.computeIfPresent(
                        WriteId.parse(key.column()), (_, keys) -> keys.remove(key) && keys.isEmpty() ? null : keys);
            }
        }

        private void visitIndex(StoredValue index) {
            RefLogArchive archive = Codecs.parseRecord(RefLogArchive.parser(), chunks.readValue(index));
            archive.getPagesList()
                    .forEach(page ->
                            keysByWrite.remove(WriteId.parse(page.getRecords().getWriteId())));
            visitRecord(archive);
        }
    }
}
