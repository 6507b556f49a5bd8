package dev.packtable.cluster;

import dev.packtable.cluster.metadata.MetadataLimits;
import dev.packtable.cluster.node.Node;
import dev.packtable.cluster.node.NodeContext;
import dev.packtable.cluster.node.RequestDispatcher;
import dev.packtable.cluster.placement.ClusterVersions;
import dev.packtable.cluster.placement.ClusterVersions.UnsupportedVersionException;
import dev.packtable.cluster.placement.InitialMap;
import dev.packtable.cluster.placement.TabletMap;
import dev.packtable.cluster.proto.NodeReport;
import dev.packtable.cluster.rpc.EventLoops;
import dev.packtable.cluster.rpc.LocalIdentity;
import dev.packtable.cluster.rpc.RpcServer;
import dev.packtable.cluster.rpc.Transport;
import dev.packtable.cluster.runtime.Futures;
import dev.packtable.cluster.storage.Directories;
import dev.packtable.cluster.storage.RocksStore;
import dev.packtable.cluster.storage.SequencedStore;
import dev.packtable.cluster.storage.StorageException;
import dev.packtable.cluster.storage.ValueFiles;
import dev.packtable.cluster.storage.Watermark;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link Node} with the threads, sockets and open stores of one boot. */
final class NodeInstance implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NodeInstance.class);
    private static final long BUDGET_BYTES_PER_THREAD = 32 << 20;
    private static final int MAX_CONCURRENT_DISK_READS = 16;

    private final StorageNodeConfig config;
    private final MeterRegistry meters;
    private final Counter failureCounter;
    private final Deque<Closeable> closeActions = new ArrayDeque<>();
    private final Set<Path> corruptDirectories = ConcurrentHashMap.newKeySet();
    private final List<RocksStore> rocksStores = new ArrayList<>();
    private final AtomicBoolean failed = new AtomicBoolean();
    private volatile @Nullable Node node;
    private volatile boolean mustStop;
    private volatile @Nullable UnsupportedVersionException unsupportedVersion;

    NodeInstance(StorageNodeConfig config, MeterRegistry meters) {
        this.meters = meters;
        this.failureCounter = meters.counter("packtable.node.store.failures");
        this.config = config;
    }

    /** The caller must close this instance even if this method throws. */
    void start(StateDirectory state, LocalIdentity identity, LongSupplier freeDiskBytes) throws IOException {
        long budgetBytes = config.memoryBudgetBytes();

        ValueFiles valueFiles =
                new ValueFiles(config.dataDirectory().resolve("content", "values"), this::reportFailure);
        closeActions.push(valueFiles::close);
        NodeContext.Disk disk = new NodeContext.Disk(
                openStore(
                        "raft",
                        RocksStore.Workload.METADATA,
                        budgetBytes / 4,
                        state.raftWatermark,
                        state.formerRaftWatermark,
                        () -> {}),
                openStore(
                        "content",
                        RocksStore.Workload.CONTENT,
                        budgetBytes / 2,
                        state.contentWatermark,
                        /* formerWatermark= */ null,
                        valueFiles::sync),
                state.groupWatermarks.getWatermarks().stream()
                        .map(this::addFailureReporting)
                        .toList(),
                valueFiles,
                freeDiskBytes);
        int threadCount = Math.clamp(
                budgetBytes / BUDGET_BYTES_PER_THREAD, 1, Runtime.getRuntime().availableProcessors());
        ExecutorService workers = Executors.newFixedThreadPool(
                threadCount + 1,
                Thread.ofPlatform().name("table-worker-", 1).daemon().factory());
        closeActions.push(workers::close);
        // Unlike a fixed pool, this one starts a thread only when the others are busy, and reuses the last idle one.
        ExecutorService readers = Executors.newWorkStealingPool(MAX_CONCURRENT_DISK_READS);
        closeActions.push(readers::close);
        // A work-stealing pool would wake a second thread for each task.
        ExecutorService stateThreads = Executors.newFixedThreadPool(
                Math.clamp(budgetBytes / BUDGET_BYTES_PER_THREAD, 2, MAX_CONCURRENT_DISK_READS),
                Thread.ofPlatform().name("table-metadata-", 1).daemon().factory());
        closeActions.push(stateThreads::close);
        EventLoops loops = new EventLoops(Math.clamp(threadCount / 2, 1, 4));
        closeActions.push(loops::close);

        TabletMap initialMap = InitialMap.create(
                config.initialMembers().stream().map(Member::toRecord).toList());
        NodeContext.Settings settings = new NodeContext.Settings(
                config.self().toRecord(),
                ClusterVersions.THIS_BUILD,
                initialMap,
                config.deadNodeTimeout(),
                config.minFreeDiskBytes(),
                config.tabletSplitBytes(),
                getRequestBudgetBytes(),
                MetadataLimits.withCacheBytes(
                        Math.min(budgetBytes / 4, Runtime.getRuntime().maxMemory() / 16)));
        Transport transport = config.network().createTransport(loops, identity);
        Node created = new Node(new NodeContext(
                settings,
                loops,
                workers,
                readers,
                stateThreads,
                transport,
                disk,
                InstantSource.system(),
                new SecureRandom(),
                meters,
                this::reportFailure));
        Address address = config.listenAddress();
        RpcServer.listen(
                new InetSocketAddress(address.host(), address.port()), loops, identity, new RequestDispatcher(created));
        created.start();
        node = created;
    }

    /** A request of small cells takes several times its serialized size on the heap. */
    private long getRequestBudgetBytes() {
        return Math.min(config.memoryBudgetBytes() / 4, Runtime.getRuntime().maxMemory() / 16);
    }

    private SequencedStore openStore(
            String name,
            RocksStore.Workload workload,
            long memoryBytes,
            Watermark watermark,
            @Nullable Watermark formerWatermark,
            Runnable beforeCommit)
            throws IOException {
        Path directory = Directories.create(config.dataDirectory().resolve(name));
        RocksStore rocks = new RocksStore(directory, workload, memoryBytes, beforeCommit, failure -> {
            if (failure.getKind() == StorageException.Kind.CORRUPTION) {
                corruptDirectories.add(directory);
            }
            reportFailure(failure);
        });
        closeActions.push(rocks::close);
        rocksStores.add(rocks);
        // Overlapping syncs are more frequent, and cost the content store more CPU than they gain: see
        // journal/watermark-sync.md.
        Executor watermarkThread = workload == RocksStore.Workload.METADATA ? startWatermarkThread() : Runnable::run;
        SequencedStore store = new SequencedStore(
                rocks,
                addFailureReporting(watermark),
                formerWatermark == null ? null : addFailureReporting(formerWatermark),
                config.self().id(),
                watermarkThread);
        if (store.getOrigin() == SequencedStore.Origin.LOST_WRITES) {
            LOG.warn("the {} store is behind its watermark; it will catch up from its peers", name);
        }
        return store;
    }

    private Executor startWatermarkThread() {
        ExecutorService thread = Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name("table-watermark").daemon().factory());
        closeActions.push(thread::close);
        return thread;
    }

    /** A write whose watermark fails is stored but unacknowledged, so the node must boot again from its disk. */
    private Watermark addFailureReporting(Watermark watermark) {
        return new Watermark() {
            @Override
            public long get() {
                return watermark.get();
            }

            @Override
            public void raise(long sequence) {
                try {
                    watermark.raise(sequence);
                } catch (UncheckedIOException e) {
                    StorageException failure = new StorageException(
                            StorageException.Kind.IO_ERROR, "cannot sync a watermark in " + config.stateDirectory(), e);
                    reportFailure(failure);
                    throw failure;
                }
            }
        };
    }

    void reportFailure(Throwable failure) {
        if (Futures.unwrap(failure) instanceof UnsupportedVersionException e) {
            unsupportedVersion = e;
            failed.set(true);
            return;
        }
        boolean ioError = Futures.unwrap(failure) instanceof StorageException storageFailure
                && storageFailure.getKind() != StorageException.Kind.INVALID_STATE;
        if (!ioError) {
            mustStop = true;
        }
        if (failed.compareAndSet(false, true)) {
            failureCounter.increment();
            LOG.error(
                    "node {} has failed and will reopen its stores",
                    config.self().id(),
                    failure);
        }
    }

    void setFreeDiskBytes(long freeDiskBytes) {
        if (!failed.get()) {
            rocksStores.forEach(store -> store.setFreeDiskBytes(freeDiskBytes));
        }
    }

    /** After an I/O error on a full disk the stores still serve reads, and could not be opened again until there is space. */
    boolean needsRestart(long freeDiskBytes) {
        return mustStop || hasFoundCorruption() || (failed.get() && canOpenStores(freeDiskBytes));
    }

    boolean canOpenStores(long freeDiskBytes) {
        return freeDiskBytes
                > Stream.of("raft", "content")
                        .map(config.dataDirectory()::resolve)
                        .mapToLong(RocksStore::estimateOpeningBytes)
                        .sum();
    }

    /** Returns a failure that another boot would not cure. */
    Optional<RuntimeException> findFatalFailure() {
        return Optional.ofNullable(unsupportedVersion);
    }

    boolean hasFoundCorruption() {
        return !corruptDirectories.isEmpty();
    }

    boolean hasFailed() {
        return failed.get();
    }

    Optional<Node> findRunningNode() {
        return failed.get() ? Optional.empty() : Optional.ofNullable(node);
    }

    NodeReport getReport() {
        return findRunningNode().map(Node::getLastReport).orElse(NodeReport.getDefaultInstance());
    }

    @Override
    public void close() throws IOException {
        node = null;
        while (!closeActions.isEmpty()) {
            closeActions.pop().close();
        }
        for (Path directory : corruptDirectories) {
            Quarantine.addStore(directory);
        }
        corruptDirectories.clear();
    }
}
