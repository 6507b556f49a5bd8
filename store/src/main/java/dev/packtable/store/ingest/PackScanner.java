package dev.packtable.store.ingest;

import static java.util.Objects.requireNonNull;

import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.format.Deltas;
import dev.packtable.store.format.EntryHeader;
import dev.packtable.store.format.Limits;
import dev.packtable.store.format.PackHeader;
import dev.packtable.store.layout.SpooledPack;
import dev.packtable.store.support.Codecs;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;
import org.eclipse.jgit.lib.ObjectId;

/** Reads one pack from a client into a spool, and finds its entries. Not thread-safe. Resolves no delta. */
final class PackScanner {
    private static final int BUFFER_BYTES = 32 << 10;
    private static final int DELTA_SIZES_MAX_BYTES = 16;

    private final InputStream input;
    private final long maxPackBytes;
    private final MessageDigest digest = Codecs.createDigest("SHA-1");
    private final byte[] buffer = new byte[BUFFER_BYTES];
    private final byte[] inflated = new byte[BUFFER_BYTES];
    private final SpooledPack pack;
    private final long objectCount;
    private final DeltaChildren children = new DeltaChildren();
    private final LongArrayList entryOffsets = new LongArrayList();
    private int position;
    private int limit;
    private long expandedBytes;

    /** Continues after the {@code header} of a pack. */
    PackScanner(PackHeader header, InputStream input, SpooledPack pack, long maxPackBytes) {
        this.input = input;
        this.pack = pack;
        this.maxPackBytes = maxPackBytes;
        objectCount = header.objectCount();
        digest.update(header.encode());
    }

    /** Reads through the trailer, and returns the deltas that wait for each base. */
    DeltaChildren scanEntries() throws IOException {
        try (Inflater inflater = new Inflater()) {
            while (pack.getEntryCount() < objectCount) {
                scanEntry(pack.addEntry(), inflater);
            }
            checkTrailer();
        } catch (DataFormatException e) {
            throw new InvalidRequestException("the pack has a corrupt zlib stream: " + e.getMessage(), e);
        } catch (UncheckedIOException e) {
            throw requireNonNull(e.getCause());
        }
        pack.getSpool().seal();
        return children;
    }

    private void scanEntry(int entry, Inflater inflater) throws DataFormatException {
        entryOffsets.add(getOffset());
        children.addEntry();
        EntryHeader header = EntryHeader.parse(this::readByte);
        long payloadOffset = getOffset();
        skipPayload(inflater, header.inflatedSize());
        int payloadLength = Limits.checkObjectSize(getOffset() - payloadOffset, Integer.MAX_VALUE - BUFFER_BYTES);
        int objectSize = header.isDelta()
                ? Deltas.getResultSize(
                        ByteBuffer.wrap(inflated, 0, Math.min(DELTA_SIZES_MAX_BYTES, header.inflatedSize())))
                : header.inflatedSize();
        expandedBytes += objectSize;
        if (expandedBytes > Limits.getMaxExpandedBytes(getOffset())) {
            throw new InvalidRequestException("the first " + getOffset() + " bytes of the pack expand to "
                    + expandedBytes + " bytes, which exceeds the limit of " + Limits.getMaxExpandedBytes(getOffset()));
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

    /** Inflates a payload to find its end. Its first bytes remain at the start of the output buffer. */
    private void skipPayload(Inflater inflater, int expectedSize) throws DataFormatException {
        inflater.reset();
        long size = 0;
        while (!inflater.finished()) {
            if (inflater.needsInput()) {
                fillIfEmpty();
                inflater.setInput(buffer, position, limit - position);
            }
            int start = (int) Math.min(size, DELTA_SIZES_MAX_BYTES);
            size += inflater.inflate(inflated, start, inflated.length - start);
            position = limit - inflater.getRemaining();
            if (size > expectedSize || inflater.needsDictionary()) {
                break;
            }
        }
        if (size != expectedSize || !inflater.finished()) {
            throw new DataFormatException(
                    "an entry does not inflate to its declared size of " + expectedSize + " bytes");
        }
    }

    private void checkTrailer() {
        spoolConsumedBytes();
        byte[] expected = digest.digest();
        for (byte expectedByte : expected) {
            if (readByte() != expectedByte) {
                throw new InvalidRequestException(
                        "the pack's trailer does not match its checksum: the pack is corrupt, or its object count is wrong");
            }
        }
    }

    private long getOffset() {
        return pack.getSpool().getSize() + position;
    }

    private byte readByte() {
        fillIfEmpty();
        return buffer[position++];
    }

    private void fillIfEmpty() {
        if (position < limit) {
            return;
        }
        spoolConsumedBytes();
        try {
            position = 0;
            limit = input.read(buffer);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        if (limit < 0) {
            throw new InvalidRequestException("the pack is truncated, or its object count is wrong");
        }
    }

    private void spoolConsumedBytes() {
        if (getOffset() > maxPackBytes) {
            throw new InvalidRequestException("the pack exceeds the limit of " + maxPackBytes + " bytes");
        }
        digest.update(buffer, 0, position);
        pack.getSpool().append(ByteBuffer.wrap(buffer, 0, position));
    }
}
