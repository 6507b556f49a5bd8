package dev.packtable.cluster.simulation;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.raft.FormerReplicas;
import dev.packtable.cluster.runtime.Done;
import dev.packtable.cluster.storage.Batch;
import dev.packtable.cluster.storage.FlushableStore;
import dev.packtable.cluster.storage.SequencedStore;
import dev.packtable.cluster.storage.StoreView;
import dev.packtable.cluster.storage.Watermark;
import dev.packtable.table.KeyRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A store whose writes become durable after a delay. Those still pending when its process is killed are lost. */
final class SimulatedStore implements FlushableStore {
    /** Each entry counts as this much, so that tablets of a few hundred cells split. */
    private static final long ENTRY_BYTES = 8 << 20;

    NavigableMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);
    long syncNanos = 2_000_000;

    /** Excludes the record of the sequence number, which is read once per sync. */
    long readByteCount;

    int openViewCount;

    /** Runs just before each write becomes durable. */
    Runnable beforeSync = () -> {};

    private final Simulation simulation;
    private final AtomicLong watermark = new AtomicLong();
    private final AtomicLong formerWatermark = new AtomicLong();
    private final List<AtomicLong> groupWatermarks = Stream.generate(AtomicLong::new)
            .limit(FormerReplicas.WATERMARK_COUNT)
            .toList();
    private final boolean keepsFormerWatermark;
    private SimulatedProcess process;
    private long lastSyncNanos;
    private NavigableMap<byte[], byte[]> entriesAtPreviousFlush = new TreeMap<>(entries);
    private NavigableMap<byte[], byte[]> entriesAtLastFlush = entriesAtPreviousFlush;
    private final List<Batch> writeAheadLog = new ArrayList<>();

    SimulatedStore(Simulation simulation, boolean keepsFormerWatermark) {
        this.keepsFormerWatermark = keepsFormerWatermark;
        this.simulation = simulation;
    }

    SequencedStore open(String nodeId, SimulatedProcess owner) {
        process = owner;
        lastSyncNanos = 0;
        openViewCount = 0;
        if (!writeAheadLog.isEmpty()) {
            flush();
        }
        return new SequencedStore(
                this,
                createWatermark(watermark),
                keepsFormerWatermark ? createWatermark(formerWatermark) : null,
                nodeId,
                Runnable::run);
    }

    List<Watermark> getGroupWatermarks() {
        return groupWatermarks.stream().map(SimulatedStore::createWatermark).toList();
    }

    private static Watermark createWatermark(AtomicLong value) {
        return new Watermark() {
            @Override
            public long get() {
                return value.get();
            }

            @Override
            public void raise(long sequence) {
                value.accumulateAndGet(sequence, Math::max);
            }
        };
    }

    /** Returns an action that restores the present entries and, if {@code includeWatermark}, the present watermark. */
    Runnable takeImage(boolean includeWatermark) {
        NavigableMap<byte[], byte[]> savedEntries = new TreeMap<>(entries);
        Map<AtomicLong, Long> savedWatermarks = Stream.concat(
                        Stream.of(watermark, formerWatermark), groupWatermarks.stream())
                .collect(Collectors.toMap(Function.identity(), AtomicLong::get));
        return () -> {
            restoreEntries(savedEntries);
            if (includeWatermark) {
                savedWatermarks.forEach(AtomicLong::set);
            }
        };
    }

    private void restoreEntries(NavigableMap<byte[], byte[]> savedEntries) {
        entries = new TreeMap<>(savedEntries);
        entriesAtPreviousFlush = savedEntries;
        entriesAtLastFlush = savedEntries;
        writeAheadLog.clear();
    }

    /** Turns the write-ahead log into a table file, as RocksDB does when it opens and when its write buffer is full. */
    void flush() {
        entriesAtPreviousFlush = entriesAtLastFlush;
        entriesAtLastFlush = new TreeMap<>(entries);
        writeAheadLog.clear();
    }

    /** Loses the writes between the last two flushes and keeps the later ones, as a truncated manifest does. */
    void loseLastTableFile() {
        entriesAtLastFlush = entriesAtPreviousFlush;
        entries = new TreeMap<>(entriesAtLastFlush);
        writeAheadLog.forEach(batch -> batch.getChanges().forEach(this::apply));
    }

    @Override
    public byte[] get(byte[] key) {
        byte[] value = entries.get(key);
        readByteCount += value == null || Arrays.equals(key, new byte[2]) ? 0 : value.length;
        return value;
    }

    @Override
    public void scan(byte[] start, byte[] end, BiPredicate<byte[], byte[]> visitor) {
        for (Map.Entry<byte[], byte[]> entry : entries.tailMap(start).entrySet()) {
            if (Arrays.compareUnsigned(entry.getKey(), end) >= 0) {
                return;
            }
            readByteCount += entry.getValue().length;
            if (!visitor.test(entry.getKey(), entry.getValue())) {
                return;
            }
        }
    }

    @Override
    public StoreView openView() {
        SimulatedStore copy = copyEntries();
        SimulatedProcess owner = process;
        openViewCount++;
        return new StoreView() {
            private boolean closed;

            @Override
            public byte[] get(byte[] key) {
                checkOpen();
                return copy.get(key);
            }

            @Override
            public void scan(byte[] start, byte[] end, BiPredicate<byte[], byte[]> visitor) {
                checkOpen();
                copy.scan(start, end, visitor);
            }

            private void checkOpen() {
                if (closed) {
                    throw new IllegalStateException("the view is closed");
                }
            }

            @Override
            public void close() {
                openViewCount -= !closed && owner.equals(process) ? 1 : 0;
                closed = true;
            }
        };
    }

    /** Returns a store that has the present entries and can only be read. */
    SimulatedStore copyEntries() {
        SimulatedStore copy = new SimulatedStore(simulation, false);
        copy.entries = new TreeMap<>(entries);
        return copy;
    }

    @Override
    public void scanPrefixes(List<ByteString> prefixes, PrefixVisitor visitor) {
        IntStream.range(0, prefixes.size()).forEach(index -> {
            KeyRange range = KeyRange.ofPrefix(prefixes.get(index));
            entries.subMap(range.start().toByteArray(), range.end().toByteArray())
                    .forEach((key, value) -> visitor.visit(index, key, value));
        });
    }

    @Override
    public CompletableFuture<Done> write(Batch batch) {
        SimulatedProcess writer = process;
        CompletableFuture<Done> durable = new CompletableFuture<>();
        lastSyncNanos = Math.max(lastSyncNanos, simulation.getNanoTime() + simulation.drawLatency(syncNanos, 0));
        simulation.schedule(lastSyncNanos - simulation.getNanoTime(), () -> {
            beforeSync.run();
            if (!writer.isKilled()) {
                batch.getChanges().forEach(this::apply);
                writeAheadLog.add(batch);
                writer.execute(() -> durable.complete(Done.DONE));
            }
        });
        return durable;
    }

    @Override
    public void writeAndFlush(Batch batch) {
        batch.getChanges().forEach(this::apply);
        flush();
    }

    private void apply(Batch.Change change) {
        switch (change) {
            case Batch.Put put -> entries.put(put.key(), put.value());
            case Batch.Delete delete -> entries.remove(delete.key());
            case Batch.DeleteRange range ->
                entries.subMap(range.start(), range.end()).clear();
        }
    }

    @Override
    public long estimateBytes(byte[] start, byte[] end) {
        return entries.subMap(start, end).size() * ENTRY_BYTES;
    }

    @Override
    public void reclaimSpace(long deletedBytes, double maxGarbageRatio) {}
}
