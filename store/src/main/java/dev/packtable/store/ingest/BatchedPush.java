package dev.packtable.store.ingest;

import dev.packtable.store.ObjectId;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.layout.EncodedEntries;
import dev.packtable.store.layout.SegmentBuilder;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.proto.GraphNode;
import dev.packtable.table.BatchedWrite;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * A push that has done all its computing and reading, and waits for a {@link PushBatch}. Its thread must keep the pack open until
 * {@link #result} is complete.
 */
final class BatchedPush {
    enum Outcome {
        COMMITTED,
        /** The conditions on its repository failed. Its objects are published, and no ref reaches them. */
        CONFLICT,
        /** It has an object of another writer. Nothing of it is published, and its object numbers are void. */
        EXCLUDED,
        /** Like {@link #EXCLUDED}, because the conditions of the whole batch failed. */
        BATCH_CONFLICT
    }

    /** {@code roundTripCount} is the number of sequential table calls of the batch. */
    record Result(Outcome outcome, int roundTripCount) {}

    final ObjectLoader loader;
    final BatchedWrite write;
    final int writeBytes;
    final EncodedEntries entries;
    final List<GraphNode> nodes;

    /** The new objects, in the same order in both lists. */
    final List<ObjectId> ids;

    final List<NumberedObject> objects;
    final CompletableFuture<Result> result = new CompletableFuture<>();

    /** The numbers of its earlier attempts. They have index cells, and will never be published. */
    final RoaringBitmap voidNumbers;

    /** {@code write} has all that the push publishes, except its segment. */
    BatchedPush(ObjectLoader loader, PoolWrite write, Optional<NewObjects> newObjects, RoaringBitmap voidNumbers) {
        this.loader = loader;
        this.voidNumbers = voidNumbers;
        this.write = write.toBatchedWrite(newObjects.isPresent());
        writeBytes = Stream.concat(this.write.mutations().stream(), this.write.conflictMutations().stream())
                .mapToInt(Mutation::getSizeBytes)
                .sum();
        if (newObjects.isEmpty()) {
            entries = new EncodedEntries();
            nodes = List.of();
            ids = List.of();
            objects = List.of();
            return;
        }
        NewObjects added = newObjects.get();
        entries = SegmentBuilder.encodeEntries(loader, added.content());
        nodes = added.content().nodes();
        ids = added.content().storedEntries().stream()
                .mapToObj(added.content().pack()::getId)
                .toList();
        objects = added.content().storedEntries().stream()
                .mapToObj(added.history()::getObject)
                .toList();
    }

    /** Returns whether both were validated against the same dead objects, GC candidates and write floor. */
    boolean hasSameControl(BatchedPush other) {
        return loader.getManifest().getControlVersion()
                        == other.loader.getManifest().getControlVersion()
                && MetadataTable.getGeneration(loader.getManifest().getVersion())
                        == MetadataTable.getGeneration(
                                other.loader.getManifest().getVersion());
    }
}
