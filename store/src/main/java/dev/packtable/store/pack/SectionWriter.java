package dev.packtable.store.pack;

import dev.packtable.store.RequestCpu;
import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.chunk.ChunkLease;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Tasks;
import dev.packtable.store.segment.ChunkSelection;
import dev.packtable.store.segment.DataChunk;
import dev.packtable.table.UnavailableException;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** Streams the entries of a pack with a bounded parallel prefetch. Thread-safe. Reads O(chunks) cells. */
record SectionWriter(StoreServices services, PackPlan plan, PackPrefix.Listener listener) {
    /** A chunk in memory. The arrays of {@code leases} are reused once it has been written. */
    private record LoadedChunk(ChunkSlicer slicer, List<ChunkLease> leases) {}

    /** Consecutive chunks. They may be loading already, or be loaded one by one as the iterator advances. */
    private record Batch(long storedBytes, Iterable<LoadedChunk> chunks) {}

    void writeTo(OutputStream output) throws IOException {
        if (getStrategy().isStreamed()) {
            prepareCache();
        }
        PackOutput pack = new PackOutput(output, plan);
        SectionWriter writer = this;
        long lastFailurePosition = -1;
        while (true) {
            try {
                writer.writeEntries(pack);
                break;
            } catch (UnavailableException e) {
                if (pack.getPosition() == lastFailurePosition) {
                    throw e;
                }
                lastFailurePosition = pack.getPosition();
                PackPlan remainder = Relocation.planRemainder(services.runtime(), writer.plan(), pack, e);
                pack.replacePlan(remainder);
                writer = new SectionWriter(services, remainder, _ -> {});
            }
        }
        pack.flush();
        writer.listener().handlePrefixEnd(PackPrefix.WHOLE_PACK);
    }

    /**
     * Writes in passes. A pass copies stored entries, and then re-encodes those that it could not copy. A delta whose base it has
     * not copied is deferred to the next pass.
     */
    private void writeEntries(PackOutput output) throws IOException {
        List<ChunkSelection> remaining = plan.listSelections();
        for (boolean isFirstPass = true; !remaining.isEmpty(); isFirstPass = false) {
            long startPosition = output.getPosition();
            EntryReencoder reencoder = new EntryReencoder(services, plan, output, isFirstPass);
            Pass pass = new Pass(reencoder, isFirstPass ? listener : _ -> {});
            writePass(remaining, output, pass);
            remaining = pass.deferred;
            reencoder.writeEntries();
            remaining.removeIf(selection -> selection.entries().isEmpty());
            if (output.getPosition() == startPosition && !isFirstPass) {
                throw new IllegalStateException(
                        "the stored deltas of pool " + plan.getLoader().getPoolId() + " have a cycle");
            }
        }
    }

    private void writePass(List<ChunkSelection> selections, PackOutput output, Pass pass) throws IOException {
        Queue<Batch> pending = new ArrayDeque<>();
        long pendingBytes = 0;
        for (List<ChunkSelection> batch : getStrategy().splitIntoBatches(selections)) {
            long storedBytes = batch.stream()
                    .flatMap(selection -> listLoadedChunks(selection).stream())
                    .mapToLong(ChunkAddress::size)
                    .sum();
            while (pending.size() == ReadStrategy.MAX_PENDING_BATCH_COUNT
                    || (pending.size() > 1
                            && pendingBytes + storedBytes > getStrategy().getWindowBytes())) {
                pendingBytes -= pending.element().storedBytes();
                pass.writeChunks(pending.remove());
            }
            pending.add(new Batch(storedBytes, startLoading(batch, /* isNext= */ pending.isEmpty(), output)));
            pendingBytes += storedBytes;
        }
        while (!pending.isEmpty()) {
            pass.writeChunks(pending.remove());
        }
    }

    private Iterable<LoadedChunk> startLoading(List<ChunkSelection> batch, boolean isNext, PackOutput output) {
        boolean isCached = isCached(batch);
        // Waking a thread costs more than slicing a cached chunk.
        if (!isNext && !isCached) {
            var result = Tasks.start(getRuntime(), () -> loadChunks(batch, output));
            return () -> ReadStrategy.awaitRead(getRuntime(), result).iterator();
        }
        if (isCached && getStrategy().isStreamed(batch)) {
            // One at a time, every chunk passes through the same array, which stays in the CPU's cache.
            return () -> batch.stream()
                    .map(selection -> loadChunks(List.of(selection), output).getFirst())
                    .iterator();
        }
        return isCached
                ? () -> loadChunks(batch, output).iterator()
                : () -> RequestCpu.callWithoutCpuPermit(() -> loadChunks(batch, output))
                        .iterator();
    }

    private void prepareCache() {
        List<ChunkAddress> addresses = new ArrayList<>();
        for (ChunkSelection selection : plan.listSelections()) {
            addresses.add(selection.chunk().data());
            addresses.addAll(selection.chunk().continuations());
        }
        services.chunks()
                .prepareRead(
                        addresses,
                        getStrategy().priority(),
                        plan.getLoader().getPoolId(),
                        plan.getLoader()::listWriteIds);
    }

    private boolean isCached(List<ChunkSelection> batch) {
        return batch.stream()
                .flatMap(selection -> listLoadedChunks(selection).stream())
                .allMatch(services.chunks()::isCached);
    }

    /** Returns the data chunk and then its first continuations. A thin pack often replaces such a payload by a new delta. */
    private List<ChunkAddress> listLoadedChunks(ChunkSelection selection) {
        List<ChunkAddress> addresses = new ArrayList<>(List.of(selection.chunk().data()));
        if (!plan.isThin()) {
            selection.chunk().continuations().stream()
                    .limit(getStrategy().getContinuationWindowSize())
                    .forEach(addresses::add);
        }
        return addresses;
    }

    private List<LoadedChunk> loadChunks(List<ChunkSelection> batch, PackOutput output) {
        List<List<ChunkAddress>> groups =
                batch.stream().map(this::listLoadedChunks).toList();
        List<ChunkAddress> addresses = new ArrayList<>();
        groups.forEach(addresses::addAll);
        if (plan.isThin()) {
            // The local index has the ID of a base that the client has, and the hint for a new delta.
            batch.stream()
                    .filter(selection -> selection.isSparse() || !getStrategy().isStreamed())
                    .forEach(selection -> addresses.add(selection.chunk().index()));
        }
        List<ChunkLease> leases = getStrategy()
                .leaseChunks(services.chunks(), addresses, getStrategy().isStreamed(batch));
        List<LoadedChunk> chunks = new ArrayList<>();
        for (int i = 0, start = 0; i < batch.size(); start += groups.get(i++).size()) {
            List<ChunkLease> group = leases.subList(start, start + groups.get(i).size());
            DataChunk data =
                    new DataChunk(group.getFirst().getArray(), group.getFirst().getSizeBytes());
            chunks.add(new LoadedChunk(
                    new ChunkSlicer(services, plan, batch.get(i), data, group.subList(1, group.size()), output),
                    group));
        }
        return chunks;
    }

    private ReadStrategy getStrategy() {
        return plan.getReadStrategy();
    }

    private StoreRuntime getRuntime() {
        return services.runtime();
    }

    private static final class Pass {
        private final EntryReencoder reencoder;
        private final PackPrefix.Listener listener;
        private final List<ChunkSelection> deferred = new ArrayList<>();
        private int writtenChunkCount;

        Pass(EntryReencoder reencoder, PackPrefix.Listener listener) {
            this.reencoder = reencoder;
            this.listener = listener;
        }

        void writeChunks(Batch batch) throws IOException {
            for (LoadedChunk chunk : batch.chunks()) {
                ChunkSelection unwritten = chunk.slicer().writeEntries(reencoder);
                chunk.leases().forEach(ChunkLease::close);
                if (!unwritten.entries().isEmpty()) {
                    deferred.add(unwritten);
                }
                listener.handlePrefixEnd(++writtenChunkCount);
            }
        }
    }
}
