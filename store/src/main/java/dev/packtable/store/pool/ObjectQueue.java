package dev.packtable.store.pool;

import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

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
import java.util.concurrent.atomic.AtomicBoolean;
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
    private final int backgroundBatchCount;
    private final List<NumberedObject> objects;
    private final BitSet startedBatches = new BitSet();
    private final AtomicBoolean isLoadOfAllStarted = new AtomicBoolean();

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
        backgroundBatchCount = getBackgroundBatchCount(cacheBytes);
    }

    static int getBackgroundBatchCount(long cacheBytes) {
        return (int) Math.min(MAX_BACKGROUND_BATCH_COUNT, cacheBytes / CACHE_BYTES_PER_BATCH);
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
            List<Integer> following = claimBatch(batch + i);
            if (!following.isEmpty()) {
                Tasks.start(runtime, Executors.callable(() -> loader.loadContents(following)));
            }
        }
        List<Integer> uncached = claimBatch(batch);
        if (!uncached.isEmpty()) {
            loader.loadContents(uncached);
        }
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

        /** Negative while unknown. Reading the size of a delta inflates it. */
        private volatile long size = -1;

        QueuedObject(int index) {
            this.index = index;
        }

        @Override
        public int getType() {
            return objects.get(index).type();
        }

        @Override
        public long getSize() {
            if (size < 0) {
                ByteBuffer cachedContent = loader.findContent(getNumber());
                if (cachedContent == null) {
                    loadFrom(index);
                }
                size = cachedContent != null
                        ? cachedContent.remaining()
                        : loader.callRelocating(current -> readSize(current, getNumber()));
            }
            return size;
        }

        @Override
        public InputStream openStream() {
            loadFrom(index);
            ByteBuffer content = loader.readContent(getNumber()).duplicate();
            size = content.remaining();
            return new ByteBufferInputStream(content);
        }

        @Override
        public boolean isResolved() {
            return loader.findContent(getNumber()) != null;
        }

        @Override
        public void loadBatch() {
            if (!isLoadOfAllStarted.getAndSet(true)) {
                // If an object's own chunk is lost, its read reports that.
                ObjectLoader.ignoreDataLoss(() ->
                        loader.loadContents(IntStream.range(0, Math.ceilDiv(objects.size(), BATCH_SIZE))
                                .boxed()
                                .flatMap(batch -> claimBatch(batch).stream())
                                .toList()));
            }
        }

        @Override
        public long resolveContent() {
            // Nearly every tree is small, and reading the size would inflate its delta a second time.
            return getType() == OBJ_TREE || getSize() <= ObjectLoader.MAX_CACHED_CONTENT_BYTES
                    ? loader.readContent(getNumber()).remaining()
                    : 0;
        }

        private int getNumber() {
            return objects.get(index).number();
        }
    }
}
