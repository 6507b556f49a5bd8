package dev.packtable.store.ingest;

import static java.util.Objects.requireNonNull;

import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.RequestScope;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.format.Deltas;
import dev.packtable.store.format.EntryHeader;
import dev.packtable.store.format.Limits;
import dev.packtable.store.format.PackHeader;
import dev.packtable.store.layout.Spool;
import dev.packtable.store.layout.SpooledPack;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import org.eclipse.jgit.lib.ObjectId;

/**
 * Reads one pack from a client into a spool, and finds its entries. Not thread-safe. Resolves no delta.
 *
 * <p>A client can send slowly or stall, so the entries' sizes are spooled too, and take heap only after the trailer.
 */
final class PackScanner {
    private static final int MAX_PAYLOAD_BYTES = Integer.MAX_VALUE - (32 << 10);

    /** The lengths of an entry's header and payload, and the size of its object. */
    private static final int RECORD_BYTES = 3 * Integer.BYTES;

    private final SpooledPack pack;
    private final Spool records;
    private final DeltaChildren children = new DeltaChildren();
    private final LongArrayList entryOffsets = LongArrayList.of(0);
    private long expandedBytes;

    private PackScanner(SpooledPack pack, Spool records) {
        this.pack = pack;
        this.records = records;
    }

    /**
     * Reads from after the {@code header} through the trailer, closes {@code stream}, and returns the deltas that wait
     * for each base.
     */
    static DeltaChildren scanEntries(PackHeader header, InputStream stream, SpooledPack pack, long maxPackBytes)
            throws IOException {
        PackReceiver receiver = new PackReceiver(header, stream, pack.getSpool()::append, maxPackBytes);
        try (Spool records = pack.getSpool().createSibling()) {
            PackScanner scanner = new PackScanner(pack, records);
            try (PackReader input = new PackReader(
                    pack.getRuntime(), pack.getMemory().getReadAheadPermits(), receiver, header.objectCount())) {
                for (long i = 0; i < header.objectCount(); i++) {
                    scanner.scanEntry(input);
                }
                input.checkTrailer();
            }
            stream.close();
            pack.getSpool().seal();
            records.seal();
            while (pack.getEntryCount() < header.objectCount()) {
                scanner.loadEntry(pack.addEntry());
            }
            return scanner.children;
        } catch (UncheckedIOException e) {
            throw requireNonNull(e.getCause());
        }
    }

    private void scanEntry(PackReader input) {
        long entryOffset = input.getOffset();
        EntryHeader header = EntryHeader.parse(input::readByte);
        int headerLength = (int) (input.getOffset() - entryOffset);
        ZlibStream payload = RequestScope.compute(header.inflatedSize(), () -> readPayload(input, header));
        int payloadLength = Limits.checkObjectSize(payload.deflatedSize(), MAX_PAYLOAD_BYTES);
        int objectSize = header.isDelta() ? Deltas.getResultSize(payload.inflatedPrefix()) : header.inflatedSize();
        expandedBytes += objectSize;
        long packBytes = input.getOffset();
        if (expandedBytes > Limits.getMaxExpandedBytes(packBytes)) {
            throw new InvalidRequestException("the first " + packBytes + " bytes of the pack expand to " + expandedBytes
                    + " bytes, which exceeds the limit of " + Limits.getMaxExpandedBytes(packBytes));
        }
        records.append(ByteBuffer.allocate(RECORD_BYTES)
                .putInt(headerLength)
                .putInt(payloadLength)
                .putInt(objectSize)
                .flip());
    }

    private static ZlibStream readPayload(PackReader input, EntryHeader header) {
        try {
            return input.readStream(header.inflatedSize());
        } catch (DataFormatException e) {
            throw new InvalidRequestException("the pack has a corrupt zlib stream: " + e.getMessage(), e);
        }
    }

    private void loadEntry(int entry) {
        ByteBuffer record = records.slice((long) entry * RECORD_BYTES, RECORD_BYTES);
        int headerLength = record.getInt();
        int payloadLength = record.getInt();
        long entryOffset = entryOffsets.getLong(entry);
        EntryHeader header = EntryHeader.parse(pack.getSpool().slice(entryOffset, headerLength)::get);
        pack.setPayload(entry, entryOffset + headerLength, payloadLength, header.inflatedSize(), record.getInt());
        entryOffsets.add(entryOffset + headerLength + payloadLength);
        children.addEntry();
        recordBase(entry, header);
    }

    private void recordBase(int entry, EntryHeader header) {
        ObjectId baseId = header.baseId();
        if (baseId != null) {
            children.addById(baseId, entry);
        } else if (header.isDelta()) {
            int base = Arrays.binarySearch(
                    entryOffsets.elements(), 0, entry, entryOffsets.getLong(entry) - header.baseDistance());
            if (base < 0) {
                throw new InvalidRequestException(
                        "the delta base offset of pack entry " + entry + " is not that of an earlier entry");
            }
            children.addByEntry(base, entry);
        } else {
            pack.setBaseKey(entry, DeltaSource.NO_BASE);
            pack.setType(entry, header.typeCode());
        }
    }
}
