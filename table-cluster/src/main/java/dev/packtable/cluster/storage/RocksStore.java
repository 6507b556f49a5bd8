package dev.packtable.cluster.storage;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.runtime.Done;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.FlushOptions;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.RocksObject;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.Status;
import org.rocksdb.TablePropertiesCollectorFactory;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** A {@link KeyValueStore} on RocksDB. No thread may use it during or after {@link #close}. */
public final class RocksStore implements FlushableStore, AutoCloseable {
    /** What a store is tuned for. A store can be reopened with another workload. */
    public enum Workload {
        /** Reads of rows, by a prefix of their keys. The filters stay in memory, and take 10 bits per row. */
        CONTENT,
        /** Reads of keys and short ranges, among frequent deletes. The block cache bounds the filters too. */
        METADATA
    }

    /** Bloom filters cover this many leading key bytes, so they also answer scans of prefixes at least as long. */
    private static final int FILTER_PREFIX_BYTES = 24;

    /** The same for {@link Workload#METADATA}, whose keys start with a group and the hash of a partition. */
    private static final int METADATA_FILTER_PREFIX_BYTES = 10;

    /** For a new manifest and options file. */
    private static final long BOOKKEEPING_BYTES = 2 << 20;

    /** RocksDB and the JDK report {@code errno} only as text. */
    private static final List<String> DISK_ERRORS = List.of(
            "Read-only file system",
            "Input/output error",
            "No space left on device",
            "Disk quota exceeded",
            "File too large");

    static {
        RocksDB.loadLibrary();
    }

    private final Deque<RocksObject> resources = new ArrayDeque<>();
    private final ReadOptions orderedRead = registerResource(new ReadOptions().setTotalOrderSeek(true));
    private final ReadOptions filteredRead = registerResource(new ReadOptions().setPrefixSameAsStart(true));
    private final WriteOptions syncedWrite = registerResource(new WriteOptions().setSync(true));
    private final Set<View> openViews = ConcurrentHashMap.newKeySet();
    private final Workload workload;
    private final Path directory;
    private final Consumer<StorageException> failureListener;
    private final RocksDB database;
    private final GroupCommitter<Batch> committer;

    private final Runnable beforeCommit;
    private final RocksCompactions compactions;
    private final long writeBufferBytes;

    /** Opens a store for {@link Workload#CONTENT}. */
    public RocksStore(
            Path directory, long memoryBytes, Runnable beforeCommit, Consumer<StorageException> failureListener) {
        this(directory, Workload.CONTENT, memoryBytes, beforeCommit, failureListener);
    }

    /**
     * Opens or creates the store. It does not compact before the first call of {@link #setFreeDiskBytes}.
     *
     * @param beforeCommit makes durable whatever the batches that have been submitted refer to
     * @param failureListener told of each exception before it is thrown, including one from this constructor
     */
    public RocksStore(
            Path directory,
            Workload workload,
            long memoryBytes,
            Runnable beforeCommit,
            Consumer<StorageException> failureListener) {
        this.workload = workload;
        this.beforeCommit = beforeCommit;
        this.directory = directory;
        this.failureListener = failureListener;
        writeBufferBytes = Math.min(memoryBytes / 4, 64 << 20);
        try {
            RocksLogHeaders.invalidateRecycledTypes(directory);
            database = registerResource(RocksDB.open(createOptions(memoryBytes), directory.toString()));
            compactions = new RocksCompactions(database, this::reportFailure);
        } catch (RocksDBException e) {
            resources.forEach(RocksObject::close);
            throw reportFailure(e);
        }
        committer = new GroupCommitter<>("table-commit-" + directory.getFileName(), this::commit);
    }

    /** Returns about how much opening the store in {@code directory} writes, which is a copy of its write-ahead log. */
    public static long estimateOpeningBytes(Path directory) {
        File[] logs = directory.toFile().listFiles((_, name) -> name.endsWith(".log"));
        return BOOKKEEPING_BYTES
                + Stream.ofNullable(logs)
                        .flatMap(Arrays::stream)
                        .mapToLong(File::length)
                        .sum();
    }

    /** Returns whether the disk caused {@code failure}, unlike a missing permission or another process's lock. */
    public static boolean isDiskFailure(Exception failure) {
        return DISK_ERRORS.stream().anyMatch(String.valueOf(failure.getMessage())::contains);
    }

    private <T extends RocksObject> T registerResource(T resource) {
        resources.push(resource);
        return resource;
    }

    private Options createOptions(long memoryBytes) {
        BlockBasedTableConfig tableConfig = new BlockBasedTableConfig()
                .setBlockCache(registerResource(new LRUCache(memoryBytes / 2, 2)))
                .setFilterPolicy(registerResource(new BloomFilter(10)))
                .setIndexType(IndexType.kTwoLevelIndexSearch);
        Options options = registerResource(new Options());
        switch (workload) {
            case CONTENT -> {
                // With the filters in the cache, the read of an absent row takes over twice as long.
                tableConfig.setWholeKeyFiltering(false);
                options.useCappedPrefixExtractor(FILTER_PREFIX_BYTES)
                        .setCompressionType(CompressionType.NO_COMPRESSION);
            }
            case METADATA -> {
                // Each read checks every file of level 0, so their filters are pinned and need no cache lookup.
                tableConfig
                        .setCacheIndexAndFilterBlocks(true)
                        .setPartitionFilters(true)
                        .setPinL0FilterAndIndexBlocksInCache(true);
                options.useCappedPrefixExtractor(METADATA_FILTER_PREFIX_BYTES);
                // A scan steps over each tombstone, so a file that has 60% of them is compacted early. A limit on
                // adjacent tombstones would match the markers of WriteChain in every file.
                options.setCompressionType(CompressionType.LZ4_COMPRESSION)
                        .setLevel0FileNumCompactionTrigger(8)
                        .setMemtableWholeKeyFiltering(true)
                        .setTablePropertiesCollectorFactory(List.of(registerResource(
                                TablePropertiesCollectorFactory.NewCompactOnDeletionCollectorFactory(0, 0, 0.6))));
            }
        }
        return options.setCreateIfMissing(true)
                .setTableFormatConfig(tableConfig)
                .setMemtablePrefixBloomSizeRatio(0.02)
                .setWriteBufferSize(writeBufferBytes)
                .setMaxBytesForLevelBase(4 * writeBufferBytes)
                .setTargetFileSizeBase(32 << 20)
                .setMaxCompactionBytes(RocksCompactions.MAX_COMPACTION_BYTES)
                .setDisableAutoCompactions(true)
                .setAllowFAllocate(false)
                .setMaxFileOpeningThreads(1)
                .setStatsDumpPeriodSec(0)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                .setKeepLogFileNum(2);
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        try {
            return database.get(key);
        } catch (RocksDBException e) {
            throw reportFailure(e);
        }
    }

    @Override
    public void scan(byte[] start, byte[] end, BiPredicate<byte[], byte[]> visitor) {
        boolean isMetadata = workload == Workload.METADATA;
        boolean filtered = isMetadata && Arrays.mismatch(start, end) >= METADATA_FILTER_PREFIX_BYTES;
        scan(filtered ? filteredRead : orderedRead, /* fillsCache= */ isMetadata, start, end, visitor);
    }

    private void scan(
            ReadOptions baseOptions,
            boolean fillsCache,
            byte[] start,
            byte[] end,
            BiPredicate<byte[], byte[]> visitor) {
        try (Slice upperBound = new Slice(end);
                ReadOptions options = new ReadOptions(baseOptions)
                        .setIterateUpperBound(upperBound)
                        .setFillCache(fillsCache);
                RocksIterator iterator = database.newIterator(options)) {
            iterator.seek(start);
            while (iterator.isValid() && visitor.test(iterator.key(), iterator.value())) {
                iterator.next();
            }
            iterator.status();
        } catch (RocksDBException e) {
            throw reportFailure(e);
        }
    }

    @Override
    public StoreView openView() {
        View view = new View();
        openViews.add(view);
        return view;
    }

    private final class View implements StoreView {
        private final Snapshot snapshot = database.getSnapshot();
        private final ReadOptions options = new ReadOptions(orderedRead).setSnapshot(snapshot);

        @Override
        public synchronized byte @Nullable [] get(byte[] key) {
            checkOpen();
            try {
                return database.get(options, key);
            } catch (RocksDBException e) {
                throw reportFailure(e);
            }
        }

        @Override
        public synchronized void scan(byte[] start, byte[] end, BiPredicate<byte[], byte[]> visitor) {
            checkOpen();
            RocksStore.this.scan(options, /* fillsCache= */ false, start, end, visitor);
        }

        private void checkOpen() {
            if (!openViews.contains(this)) {
                throw new IllegalStateException("the view of " + directory + " is closed");
            }
        }

        @Override
        public synchronized void close() {
            if (openViews.remove(this)) {
                options.close();
                database.releaseSnapshot(snapshot);
            }
        }
    }

    @Override
    public void scanPrefixes(List<ByteString> prefixes, PrefixVisitor visitor) {
        boolean filtered = prefixes.stream().allMatch(prefix -> prefix.size() >= FILTER_PREFIX_BYTES);
        try (RocksIterator iterator = database.newIterator(filtered ? filteredRead : orderedRead)) {
            for (int index = 0; index < prefixes.size(); index++) {
                byte[] prefix = prefixes.get(index).toByteArray();
                for (iterator.seek(prefix); iterator.isValid(); iterator.next()) {
                    byte[] key = iterator.key();
                    if (!Arrays.equals(key, 0, Math.min(key.length, prefix.length), prefix, 0, prefix.length)) {
                        break;
                    }
                    visitor.visit(index, key, iterator.value());
                }
                iterator.status();
            }
        } catch (RocksDBException e) {
            throw reportFailure(e);
        }
    }

    @Override
    public CompletableFuture<Done> write(Batch batch) {
        return committer.submit(batch);
    }

    @Override
    public void writeAndFlush(Batch batch) {
        commit(List.of(batch));
        try (FlushOptions options = new FlushOptions().setWaitForFlush(true).setAllowWriteStall(true)) {
            database.flush(options);
        } catch (RocksDBException e) {
            throw reportFailure(e);
        }
    }

    private void commit(List<Batch> batches) {
        beforeCommit.run();
        try (WriteBatch combined = new WriteBatch()) {
            for (Batch batch : batches) {
                for (Batch.Change change : batch.getChanges()) {
                    switch (change) {
                        case Batch.Put(byte[] key, byte[] value) -> combined.put(key, value);
                        case Batch.Delete(byte[] key) -> combined.delete(key);
                        case Batch.DeleteRange(byte[] start, byte[] end) -> combined.deleteRange(start, end);
                    }
                }
            }
            database.write(syncedWrite, combined);
        } catch (RocksDBException e) {
            throw reportFailure(e);
        }
    }

    @Override
    public long estimateBytes(byte[] start, byte[] end) {
        try (Slice startSlice = new Slice(start);
                Slice endSlice = new Slice(end)) {
            List<Range> ranges = List.of(new Range(startSlice, endSlice));
            return database.getApproximateSizes(
                            ranges, SizeApproximationFlag.INCLUDE_FILES, SizeApproximationFlag.INCLUDE_MEMTABLES)[0];
        }
    }

    /** Pauses compactions while they could fill the disk, and resumes them. Flushes cannot be paused. */
    public void setFreeDiskBytes(long freeDiskBytes) {
        try {
            compactions.setSpareBytes(freeDiskBytes - 2 * writeBufferBytes);
        } catch (RocksDBException e) {
            throw reportFailure(e);
        }
    }

    @Override
    public void reclaimSpace(long deletedBytes, double maxGarbageRatio) {
        try {
            compactions.reclaimSpace(deletedBytes, maxGarbageRatio);
        } catch (RocksDBException e) {
            throw reportFailure(e);
        }
    }

    private StorageException reportFailure(RocksDBException cause) {
        String message = String.valueOf(cause.getMessage());
        // RocksDB reports a file that its manifest names but that is missing as an I/O error.
        boolean corruption = (cause.getStatus() != null && cause.getStatus().getCode() == Status.Code.Corruption)
                || message.contains("No such file or directory");
        StorageException failure = new StorageException(
                corruption ? StorageException.Kind.CORRUPTION : StorageException.Kind.IO_ERROR,
                "RocksDB in " + directory + ": " + message,
                cause);
        failureListener.accept(failure);
        failure.markReported();
        return failure;
    }

    @Override
    public void close() {
        compactions.close();
        committer.close();
        openViews.forEach(View::close);
        resources.forEach(RocksObject::close);
    }
}
