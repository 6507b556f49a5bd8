package dev.packtable.store.ingest;

import static java.util.Objects.requireNonNull;

import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.format.Deltas;
import dev.packtable.store.format.EntryHeader;
import dev.packtable.store.format.Limits;
import dev.packtable.store.format.PackHeader;
import dev.packtable.store.layout.SpooledPack;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import org.eclipse.jgit.lib.ObjectId;

/** Reads one pack from a client into a spool, and finds its entries. Not thread-safe. Resolves no delta. */
final class PackScanner {
    private static final int MAX_PAYLOAD_BYTES = Integer.MAX_VALUE - (32 << 10);

    private final PackReader input;
    private final SpooledPack pack;
    private final DeltaChildren children = new DeltaChildren();
    private final LongArrayList entryOffsets = new LongArrayList();
    private long expandedBytes;

    private PackScanner(PackReader input, SpooledPack pack) {
        this.input = input;
        this.pack = pack;
    }

    /** Reads from after the {@code header} through the trailer, and returns the deltas that wait for each base. */
    static DeltaChildren scanEntries(PackHeader header, InputStream stream, SpooledPack pack, long maxPackBytes)
            throws IOException {
        PackReceiver receiver = new PackReceiver(header, stream, pack.getSpool()::append, maxPackBytes);
        try (PackReader input = new PackReader(pack.getRuntime(), receiver, header.objectCount())) {
            PackScanner scanner = new PackScanner(input, pack);
            while (pack.getEntryCount() < header.objectCount()) {
                scanner.scanEntry(pack.addEntry());
            }
            input.checkTrailer();
            pack.getSpool().seal();
            return scanner.children;
        } catch (DataFormatException e) {
            throw new InvalidRequestException("the pack has a corrupt zlib stream: " + e.getMessage(), e);
        } catch (UncheckedIOException e) {
            throw requireNonNull(e.getCause());
        }
    }

    private void scanEntry(int entry) throws DataFormatException {
        entryOffsets.add(input.getOffset());
        children.addEntry();
        EntryHeader header = EntryHeader.parse(input::readByte);
        long payloadOffset = input.getOffset();
        ZlibStream payload = input.readStream(header.inflatedSize());
        int payloadLength = Limits.checkObjectSize(payload.deflatedSize(), MAX_PAYLOAD_BYTES);
        int objectSize = header.isDelta() ? Deltas.getResultSize(payload.inflatedPrefix()) : header.inflatedSize();
        expandedBytes += objectSize;
        long packBytes = input.getOffset();
        if (expandedBytes > Limits.getMaxExpandedBytes(packBytes)) {
            throw new InvalidRequestException("the first " + packBytes + " bytes of the pack expand to " + expandedBytes
                    + " bytes, which exceeds the limit of " + Limits.getMaxExpandedBytes(packBytes));
        }
        pack.setPayload(entry, payloadOffset, payloadLength, header.inflatedSize(), objectSize);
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
