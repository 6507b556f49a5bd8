package dev.packtable.cluster.content;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.packtable.cluster.placement.ContentKeys;
import dev.packtable.cluster.placement.Tablet;
import dev.packtable.cluster.proto.CellPage;
import dev.packtable.cluster.proto.ContentCell;
import dev.packtable.cluster.proto.KeyList;
import dev.packtable.cluster.proto.ScanKeys;
import dev.packtable.cluster.proto.WriteCells;
import dev.packtable.cluster.rpc.Attachment;
import dev.packtable.cluster.runtime.Done;
import dev.packtable.cluster.storage.Batch;
import dev.packtable.cluster.storage.KeyValueStore;
import dev.packtable.cluster.storage.StorageException;
import dev.packtable.cluster.storage.ValueFiles;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The cells of all content tablets on this node. Thread-safe.
 *
 * <p>A cell's record is a kind byte, its checksum, and either its value or the value's location in {@link ValueFiles}.
 * Each location is also stored under {@code 00 03} and the cell's key, so that {@link SpaceReclaimer} can list the live
 * values without reading the small cells.
 */
public final class CellStore {
    /** A smaller value is stored in its record, so that writing it takes one fsync and not two. */
    private static final int MIN_FILE_VALUE_BYTES = 16 << 10;

    /** What verifying a cell costs beside reading its value. */
    private static final int CELL_COST_BYTES = 1 << 10;

    private static final int PAGE_COST_BYTES = 1 << 20;
    private static final int MAX_SCANNED_VALUE_BYTES = 128;
    private static final byte INLINE = 0;
    private static final byte IN_FILE = 1;
    private static final int HEADER_BYTES = 1 + Integer.BYTES;
    private static final short LOCATION_PREFIX = 3;

    /** A stored copy, which has not been checked against its checksum. */
    record StoredValue(int checksum, Attachment value) {}

    /** The result of {@link #verifyPage}. {@code nextKey} is absent at the end of the range. */
    public record VerifiedPage(KeyList corruptKeys, long costBytes, Optional<ByteString> nextKey) {}

    final KeyValueStore store;
    final ValueFiles files;
    final RewriteFence rewriteFence;
    /** Counts what was deleted from the store itself, as opposed to value files. */
    final LongAdder deletedRecordBytes = new LongAdder();

    /** Set by each write other than {@link SpaceReclaimer}'s own. */
    final AtomicBoolean written = new AtomicBoolean();
    /** Set when a value file may have gained garbage. A crash leaves some, so it starts out set. */
    final AtomicBoolean mayHaveGarbage = new AtomicBoolean(true);

    volatile SizeHistogram fileBytes = new SizeHistogram();

    /** {@code store} must sync {@code files} before each commit. */
    public CellStore(KeyValueStore store, ValueFiles files) {
        this.store = store;
        this.files = files;
        this.rewriteFence = new RewriteFence(store);
    }

    static byte[] toLocationKey(byte[] key) {
        return ByteBuffer.allocate(Short.BYTES + key.length)
                .putShort(LOCATION_PREFIX)
                .put(key)
                .array();
    }

    /** Turns {@code write} into a batch, which {@code committer} writes to the store or refuses by throwing. */
    CompletableFuture<Done> write(WriteCells write, Function<Batch, CompletableFuture<Done>> committer) {
        for (ContentCell cell : write.getCellsList()) {
            if (isFileValue(cell)) {
                fileBytes.add(cell.getKey().toByteArray(), cell.getValue().size());
            }
        }
        return commitWrite(write, committer);
    }

    /** Moves the good values of {@code keys} to the current value file, which changes no tablet's size. */
    CompletableFuture<Done> rewriteCells(List<ByteString> keys) {
        rewriteFence.beginRewrite(keys);
        List<ContentCell> storedCells =
                keys.stream().flatMap(key -> findVerified(key).stream()).toList();
        return commitWrite(WriteCells.newBuilder().addAllCells(storedCells).build(), rewriteFence::commitRewrite);
    }

    /** Returns whether {@link #write} uses the disk on the calling thread. */
    static boolean mayBlock(WriteCells write) {
        return write.getDeletedKeysCount() > 0 || write.getCellsList().stream().anyMatch(CellStore::isFileValue);
    }

    private static boolean isFileValue(ContentCell cell) {
        return cell.getKey().byteAt(0) == ContentKeys.LARGE_VALUE_TABLE_ID
                && cell.getValue().size() >= MIN_FILE_VALUE_BYTES;
    }

    private CompletableFuture<Done> commitWrite(WriteCells write, Function<Batch, CompletableFuture<Done>> committer) {
        List<ValueFiles.Location> appended = new ArrayList<>();
        AtomicBoolean deletesFileValue = new AtomicBoolean();
        return Done.asFuture()
                .thenCompose(_ -> {
                    Batch batch = new Batch();
                    write.getCellsList().forEach(cell -> addPut(batch, cell, appended));
                    write.getDeletedKeysList().forEach(key -> addDelete(batch, key.toByteArray(), deletesFileValue));
                    return committer.apply(batch);
                })
                .whenComplete((_, failure) -> {
                    appended.forEach(files::release);
                    if (failure != null || deletesFileValue.get()) {

                        mayHaveGarbage.set(true);
                    }
                });
    }

    private void addPut(Batch batch, ContentCell cell, List<ValueFiles.Location> appended) {
        byte[] key = cell.getKey().toByteArray();
        ByteString value = cell.getValue();
        if (!isFileValue(cell)) {
            batch.put(key, encodeRecord(INLINE, cell, value.size(), value::copyTo));
            return;
        }
        ValueFiles.Location location = files.append(value);
        appended.add(location);
        byte[] record = encodeRecord(IN_FILE, cell, ValueFiles.Location.BYTES, location::writeTo);
        batch.put(key, record).put(toLocationKey(key), record);
    }

    private static byte[] encodeRecord(byte kind, ContentCell cell, int bodyBytes, Consumer<ByteBuffer> bodyWriter) {
        byte[] record = new byte[HEADER_BYTES + bodyBytes];
        bodyWriter.accept(ByteBuffer.wrap(record).put(kind).putInt(cell.getChecksum()));
        return record;
    }

    private void addDelete(Batch batch, byte[] key, AtomicBoolean deletesFileValue) {
        batch.delete(key);
        deletedRecordBytes.add((long) key.length + HEADER_BYTES);
        if (key[0] != ContentKeys.LARGE_VALUE_TABLE_ID) {
            return;
        }
        batch.delete(toLocationKey(key));
        byte[] record = store.get(key);
        if (record != null) {
            deletedRecordBytes.add(record.length);
            deletesFileValue.compareAndSet(false, !isInline(record));
        }
    }

    void addTabletDelete(Batch batch, Tablet tablet) {
        byte[] start = tablet.getStartKey().toByteArray();
        byte[] end = tablet.getEndKey().toByteArray();
        deletedRecordBytes.add(store.estimateBytes(start, end));
        batch.deleteRange(start, end).deleteRange(toLocationKey(start), toLocationKey(end));
    }

    private static boolean isInline(byte[] record) {
        return switch (record[0]) {
            case INLINE -> true;
            case IN_FILE -> false;
            default ->
                throw new StorageException(
                        StorageException.Kind.INVALID_STATE, "a cell has the unknown record kind " + record[0], null);
        };
    }

    private static ValueFiles.Location decodeLocation(byte[] record) {
        return ValueFiles.Location.readFrom(ByteBuffer.wrap(record).position(HEADER_BYTES));
    }

    private static int getChecksum(byte[] record) {
        return ByteBuffer.wrap(record).getInt(1);
    }

    /** A value that cannot be read is returned empty, and so fails its checksum like any other corrupt copy. */
    private byte[] loadValue(byte[] record) {
        if (isInline(record)) {
            return Arrays.copyOfRange(record, HEADER_BYTES, record.length);
        }
        ValueFiles.Location location = decodeLocation(record);
        byte[] value = new byte[location.size()];
        return files.read(location, ByteBuffer.wrap(value)) ? value : new byte[0];
    }

    /** The caller must send or release the value. If {@code isBulk}, a value in a file is loaded only into the page cache. */
    @Nullable
    StoredValue loadForSending(ByteString key, boolean isBulk) {
        byte[] record = store.get(key.toByteArray());
        return record == null
                ? null
                : new StoredValue(
                        getChecksum(record),
                        isInline(record)
                                ? new Attachment.Bytes(loadValue(record))
                                : isBulk ? deferLoad(key, decodeLocation(record)) : loadDirect(decodeLocation(record)));
    }

    private Attachment deferLoad(ByteString key, ValueFiles.Location location) {
        return files.prefetch(location)
                ? new Attachment.Deferred(
                        location.size(), target -> files.read(location, target) || tryLoadMoved(key, target.clear()))
                : new Attachment.Bytes(new byte[0]);
    }

    /** {@link SpaceReclaimer} can delete a value's file while the response waits for its caller. */
    private boolean tryLoadMoved(ByteString key, ByteBuffer target) {
        byte[] record = store.get(key.toByteArray());
        return record != null
                && !isInline(record)
                && decodeLocation(record).size() == target.remaining()
                && files.read(decodeLocation(record), target);
    }

    /** Like {@link #loadForSending}, for a part of the value. The result is empty if the value does not have that part. */
    @Nullable
    StoredValue loadRangeForSending(ByteString key, int offset, int size) {
        byte[] record = store.get(key.toByteArray());
        if (record == null) {
            return null;
        }
        Attachment range;
        if (offset < 0 || size < 0 || size > getValueSize(record) - offset) {
            range = new Attachment.Bytes(new byte[0]);
        } else if (isInline(record)) {
            range = new Attachment.Bytes(
                    Arrays.copyOfRange(record, HEADER_BYTES + offset, HEADER_BYTES + offset + size));
        } else {
            ValueFiles.Location location = decodeLocation(record);
            range = loadDirect(new ValueFiles.Location(location.fileId(), location.offset() + offset, size));
        }
        return new StoredValue(getChecksum(record), range);
    }

    private Attachment loadDirect(ValueFiles.Location location) {
        ByteBuf buffer = ByteBufAllocator.DEFAULT.directBuffer(location.size());
        try {
            return files.read(location, buffer.nioBuffer(0, location.size()))
                    ? new Attachment.Direct(buffer.writerIndex(location.size()).retain(), location.size())
                    : new Attachment.Bytes(new byte[0]);
        } finally {
            buffer.release();
        }
    }

    public boolean contains(ByteString key) {
        return store.get(key.toByteArray()) != null;
    }

    /** Returns the cell if this node has a copy that matches its checksum. */
    public Optional<ContentCell> findVerified(ByteString key) {
        byte[] record = store.get(key.toByteArray());
        return record == null
                ? Optional.empty()
                : Optional.of(ContentKeys.createCell(key, loadValue(record)))
                        .filter(cell -> cell.getChecksum() == getChecksum(record));
    }

    void readRows(List<ByteString> rowPrefixes, ObjIntConsumer<ContentCell> cellAndRowIndexConsumer) {
        store.scanPrefixes(
                rowPrefixes,
                (rowIndex, key, record) -> cellAndRowIndexConsumer.accept(decodeCell(key, record), rowIndex));
    }

    private ContentCell decodeCell(byte[] key, byte[] record) {
        return ContentCell.newBuilder()
                .setKey(UnsafeByteOperations.unsafeWrap(key))
                .setValue(UnsafeByteOperations.unsafeWrap(loadValue(record)))
                .setChecksum(getChecksum(record))
                .build();
    }

    CellPage scanCells(ScanKeys scan) {
        CellPage.Builder page = CellPage.newBuilder();
        KeyList.Builder otherKeys = page.getOtherKeysBuilder();
        store.scan(scan.getStartKey().toByteArray(), scan.getEndKey().toByteArray(), (key, record) -> {
            if (getValueSize(record) <= MAX_SCANNED_VALUE_BYTES) {
                page.addSmallCells(decodeCell(key, record));
            } else {
                otherKeys.addKeys(UnsafeByteOperations.unsafeWrap(key)).addValueSizes(getValueSize(record));
            }
            if (page.getSmallCellsCount() + otherKeys.getKeysCount() >= scan.getLimit()) {
                page.setNextKey(ContentKeys.getSuccessor(ByteString.copyFrom(key)));
            }
            return page.getNextKey().isEmpty();
        });
        return page.build();
    }

    public KeyList scanKeys(ScanKeys scan) {
        KeyList.Builder keys = KeyList.newBuilder();
        store.scan(scan.getStartKey().toByteArray(), scan.getEndKey().toByteArray(), (key, record) -> {
            keys.addKeys(UnsafeByteOperations.unsafeWrap(key)).addValueSizes(getValueSize(record));
            return keys.getKeysCount() < scan.getLimit();
        });
        return keys.build();
    }

    /** Checks the first cells of a range against their checksums. */
    public VerifiedPage verifyPage(ByteString startKey, ByteString endKey) {
        KeyList.Builder corruptKeys = KeyList.newBuilder();
        AtomicLong costBytes = new AtomicLong();
        AtomicReference<ByteString> lastKey = new AtomicReference<>(startKey);
        store.scan(startKey.toByteArray(), endKey.toByteArray(), (keyBytes, record) -> {
            ByteString key = UnsafeByteOperations.unsafeWrap(keyBytes);
            if (ContentKeys.computeChecksum(key, loadValue(record)) != getChecksum(record)) {
                corruptKeys.addKeys(key).addValueSizes(getValueSize(record));
            }
            lastKey.set(key);
            return costBytes.addAndGet((long) CELL_COST_BYTES + getValueSize(record)) < PAGE_COST_BYTES;
        });
        Optional<ByteString> nextKey = costBytes.get() < PAGE_COST_BYTES
                ? Optional.empty()
                : Optional.of(ContentKeys.getSuccessor(lastKey.get()));
        return new VerifiedPage(corruptKeys.build(), costBytes.get(), nextKey);
    }

    private static int getValueSize(byte[] record) {
        return isInline(record)
                ? record.length - HEADER_BYTES
                : decodeLocation(record).size();
    }

    void forEachLocation(BiConsumer<byte[], ValueFiles.Location> keyAndLocationConsumer) {
        store.scan(toLocationKey(new byte[0]), toLocationKey(new byte[] {Byte.MAX_VALUE}), (locationKey, record) -> {
            keyAndLocationConsumer.accept(
                    Arrays.copyOfRange(locationKey, Short.BYTES, locationKey.length), decodeLocation(record));
            return true;
        });
    }

    /** Keeps new values out of missing and truncated files, and returns the number of values that those have lost. */
    public long sealFilesOfLostValues() {
        LongAdder lostCount = new LongAdder();
        forEachLocation((_, location) -> {
            if (!files.contains(location)) {
                files.seal(location.fileId());
                lostCount.increment();
            }
        });
        return lostCount.sum();
    }

    /** Returns the first {@code limit} cells of a range whose value file is missing or too short. */
    public KeyList listLostValues(ByteString startKey, ByteString endKey, int limit) {
        KeyList.Builder keys = KeyList.newBuilder();
        store.scan(
                toLocationKey(startKey.toByteArray()), toLocationKey(endKey.toByteArray()), (locationKey, record) -> {
                    if (!files.contains(decodeLocation(record))) {
                        keys.addKeys(ByteString.copyFrom(locationKey).substring(Short.BYTES))
                                .addValueSizes(getValueSize(record));
                    }
                    return keys.getKeysCount() < limit;
                });
        return keys.build();
    }

    public boolean isValueLost(ByteString key) {
        byte[] record = store.get(key.toByteArray());
        return record != null && !isInline(record) && !files.contains(decodeLocation(record));
    }

    long estimateBytes(byte[] startKey, byte[] endKey) {
        return store.estimateBytes(startKey, endKey) + fileBytes.sumBytes(startKey, endKey);
    }
}
