package dev.packtable.store.pool;

import dev.packtable.store.GitObject;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.format.Deltas;
import dev.packtable.store.format.Payload;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Tasks;
import dev.packtable.store.support.ScratchSpace;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.eclipse.jgit.util.io.ByteBufferInputStream;

/** Objects whose chunks are loaded in batches, ahead of a caller that reads them in order. Thread-safe. */
final class ObjectQueue {
    private static final int BATCH_SIZE = 16;
    private static final int MAX_BACKGROUND_BATCH_COUNT = 8;

    /** Several times what a batch can load, so that its chunks are still cached when they are read. */
    private static final long CACHE_BYTES_PER_BATCH = 64 << 20;

    /** A larger delta takes longer to inflate than a local index takes to read. */
    private static final int MAX_INFLATED_DELTA_BYTES = 64 << 10;

    private final ObjectLoader loader;
    private final StoreRuntime runtime;
    private final ScratchSpace scratch;
    private final long backgroundBatchCount;
    private final List<NumberedObject> objects;
    private final BitSet startedBatches = new BitSet();

    ObjectQueue(
            ObjectLoader loader,
            StoreRuntime runtime,
            ScratchSpace scratch,
            long cacheBytes,
            List<NumberedObject> objects) {
        this.loader = loader;
        this.runtime = runtime;
        this.scratch = scratch;
        this.objects = objects;
        backgroundBatchCount = Math.min(MAX_BACKGROUND_BATCH_COUNT, cacheBytes / CACHE_BYTES_PER_BATCH);
    }

    List<GitObject> listObjects() {
        return IntStream.range(0, objects.size())
                .<GitObject>mapToObj(QueuedObject::new)
                .toList();
    }

    /** Loads the batch of the object at {@code index}, and starts to load the next batches. */
    @SuppressWarnings("FutureReturnValueIgnored") // the read of an object repeats a failed load, and reports that
    private void loadFrom(int index) {
        int batch = index / BATCH_SIZE;
        for (int i = 1; i <= backgroundBatchCount; i++) {
            List<Integer> uncached = claimBatch(batch + i);
            if (!uncached.isEmpty()) {
                Tasks.start(runtime, Executors.callable(() -> loader.loadContents(uncached)));
            }
        }
        loader.loadContents(claimBatch(batch));
    }

    /** Returns the objects of {@code batch} whose content is not cached, or none if it was claimed before. */
    private synchronized List<Integer> claimBatch(int batch) {
        int start = batch * BATCH_SIZE;
        if (start >= objects.size() || startedBatches.get(batch)) {
            return List.of();
        }
        startedBatches.set(batch);
        return objects.subList(start, Math.min(objects.size(), start + BATCH_SIZE)).stream()
                .map(NumberedObject::number)
                .filter(number -> loader.findContent(number) == null)
                .toList();
    }

    /** Prefers the data chunk, which callers read next anyway, to its local index. */
    private long readSize(ObjectLoader current, int number) {
        EntryReader.Position position = current.readPosition(number);
        Payload payload =
                position.chunk().getPayload(position.entry(), position.address().format());
        if (position.chunk().getBaseNumber(position.entry()) == DeltaSource.NO_BASE) {
            return payload.inflatedSize();
        }
        return payload.inflatedSize() <= MAX_INFLATED_DELTA_BYTES
                        && position.address().continuations().isEmpty()
                ? Deltas.getResultSize(payload.inflate(scratch))
                : current.readInfo(number).size();
    }

    private final class QueuedObject implements GitObject {
        private final int index;

        QueuedObject(int index) {
            this.index = index;
        }

        @Override
        public int getType() {
            return objects.get(index).type();
        }

        @Override
        public long getSize() {
            int number = objects.get(index).number();
            ByteBuffer cachedContent = loader.findContent(number);
            if (cachedContent != null) {
                return cachedContent.remaining();
            }
            loadFrom(index);
            return loader.callRelocating(current -> readSize(current, number));
        }

        @Override
        public InputStream openStream() {
            loadFrom(index);
            return new ByteBufferInputStream(
                    loader.readContent(objects.get(index).number()).duplicate());
        }
    }
}
