package dev.packtable.store.ingest;

import static java.util.Objects.requireNonNull;

import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.ObjectId;
import dev.packtable.store.PushTooLargeException;
import dev.packtable.store.RequestCpu;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.format.Deltas;
import dev.packtable.store.format.EntryHeader;
import dev.packtable.store.format.Limits;
import dev.packtable.store.format.PackHeader;
import dev.packtable.store.layout.Spool;
import dev.packtable.store.layout.SpooledPack;
import dev.packtable.store.support.Search;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.zip.DataFormatException;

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
    private int refDeltaCount;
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
        PackReceiver receiver =
                new PackReceiver(pack.getObjectFormat(), header, stream, pack.getSpool()::append, maxPackBytes);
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
            return scanner.loadEntries(Math.toIntExact(header.objectCount()));
        } catch (UncheckedIOException e) {
            throw requireNonNull(e.getCause());
        }
    }

    private void scanEntry(PackReader input) {
        long entryOffset = input.getOffset();
        EntryHeader header = EntryHeader.parse(input::readByte, pack.getObjectFormat());
        int headerLength = (int) (input.getOffset() - entryOffset);
        ZlibStream payload = RequestCpu.compute(header.inflatedSize(), () -> readPayload(input, header));
        int payloadLength = Limits.checkObjectSize(payload.deflatedSize(), MAX_PAYLOAD_BYTES);
        int objectSize = header.isDelta() ? Deltas.getResultSize(payload.inflatedPrefix()) : header.inflatedSize();
        expandedBytes += objectSize;
        if (header.baseId() != null) {
            refDeltaCount++;
        }
        long packBytes = input.getOffset();
        if (expandedBytes > Limits.getMaxExpandedBytes(packBytes)) {
            throw new PushTooLargeException("the first " + packBytes + " bytes of the pack expand to " + expandedBytes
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

    private DeltaChildren loadEntries(int entryCount) {
        pack.allocateEntries(refDeltaCount);
        DeltaChildren children = new DeltaChildren(pack, entryCount);
        LongBuffer entryOffsets = pack.getScratch().allocateLongs(entryCount + 1);
        while (pack.getEntryCount() < entryCount) {
            loadEntry(pack.addEntry(), entryOffsets, children);
        }
        return children;
    }

    private void loadEntry(int entry, LongBuffer entryOffsets, DeltaChildren children) {
        ByteBuffer record = records.slice((long) entry * RECORD_BYTES, RECORD_BYTES);
        int headerLength = record.getInt();
        int payloadLength = record.getInt();
        long entryOffset = entryOffsets.get(entry);
        EntryHeader header =
                EntryHeader.parse(pack.getSpool().slice(entryOffset, headerLength)::get, pack.getObjectFormat());
        pack.setPayload(entry, entryOffset + headerLength, payloadLength, header.inflatedSize(), record.getInt());
        entryOffsets.put(entry + 1, entryOffset + headerLength + payloadLength);
        recordBase(entry, header, entryOffsets, children);
    }

    private void recordBase(int entry, EntryHeader header, LongBuffer entryOffsets, DeltaChildren children) {
        ObjectId baseId = header.baseId();
        if (baseId != null) {
            children.addById(baseId, entry);
        } else if (header.isDelta()) {
            long baseOffset = entryOffsets.get(entry) - header.baseDistance();
            int base = Search.findFirst(entry, i -> entryOffsets.get(i) >= baseOffset);
            if (base == entry || entryOffsets.get(base) != baseOffset) {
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
