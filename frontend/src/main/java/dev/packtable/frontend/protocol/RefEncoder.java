package dev.packtable.frontend.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.packtable.frontend.access.VisibleRefs;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.ObjectId;
import dev.packtable.store.RawRef;
import dev.packtable.store.Ref;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Optional;
import java.util.stream.IntStream;
import org.eclipse.jgit.lib.Constants;
import org.jspecify.annotations.Nullable;

/** Encodes one ref listing as pkt-lines, in bounded memory. Not thread-safe. */
final class RefEncoder {
    private static final int MAX_PART_BYTES = 64 << 10;

    /** The two ASCII digits of each byte, big-endian. */
    private static final int[] HEX_DIGIT_PAIRS = IntStream.range(0, 256)
            .map(value ->
                    HexFormat.of().toHighHexDigit(value) << 8 | HexFormat.of().toLowHexDigit(value))
            .toArray();

    /** Receives the parts of a listing in order, and may keep them. */
    @FunctionalInterface
    interface PartConsumer {
        void accept(byte[] part) throws IOException;
    }

    /** How a line shows the target of an annotated tag. */
    private enum PeeledStyle {
        OMITTED,
        SECOND_LINE,
        ATTRIBUTE
    }

    private record BlockKey(Object block, PeeledStyle style) {}

    private final VisibleRefs refs;
    private final ObjectFormat objectFormat;
    private final ListingCache cache;
    private final PartConsumer consumer;
    private ByteBuffer buffer = ByteBuffer.allocate(2 << 10);

    /** The parts of the block that is being encoded, which go to the cache before they go to the consumer. */
    private @Nullable ByteArrayOutputStream blockBytes;

    /** Protocol v0 appends the capabilities to whichever line comes first. */
    private String pendingCapabilities = "";

    RefEncoder(VisibleRefs refs, ListingCache cache, PartConsumer consumer) {
        this.refs = refs;
        objectFormat = refs.getObjectFormat();
        this.cache = cache;
        this.consumer = consumer;
    }

    void encode(RefFormat format) throws IOException {
        switch (format) {
            case RefFormat.Version0 version0 -> encodeVersion0(version0);
            case RefFormat.Version2 version2 -> encodeVersion2(version2);
        }
        flushBuffer();
    }

    private void encodeVersion0(RefFormat.Version0 format) throws IOException {
        boolean isFetch = format.service() == GitService.UPLOAD_PACK;
        pendingCapabilities =
                "\0" + format.capabilities() + " " + ClientFormat.formatCapability(objectFormat) + " agent=packtable";
        Optional<Ref> head = isFetch ? refs.findRef(refs.getHeadTarget()) : Optional.empty();
        if (head.isPresent()) {
            appendLine(
                    head.get().id(),
                    Constants.HEAD + pendingCapabilities + " symref=HEAD:"
                            + head.get().name());
        }
        refs.scanAdvertisedRefs(new LineWriter(isFetch ? PeeledStyle.SECOND_LINE : PeeledStyle.OMITTED));
        if (!pendingCapabilities.isEmpty()) {
            appendLine(objectFormat.getZeroId(), "capabilities^{}" + pendingCapabilities);
        }
    }

    private void encodeVersion2(RefFormat.Version2 format) throws IOException {
        if (format.prefixes().stream().anyMatch(Constants.HEAD::startsWith)) {
            encodeHead(format);
        }
        for (String prefix : format.prefixes()) {
            refs.scanRefs(prefix, new LineWriter(format.showPeeled() ? PeeledStyle.ATTRIBUTE : PeeledStyle.OMITTED));
        }
    }

    private void encodeHead(RefFormat.Version2 format) throws IOException {
        String target = refs.getHeadTarget();
        String attribute = format.showSymrefs() ? " symref-target:" + target : "";
        Optional<Ref> head = refs.findRef(target);
        if (head.isPresent()) {
            appendLine(head.get().id(), Constants.HEAD + attribute);
        } else if (format.showUnborn() && format.showSymrefs() && refs.isVisible(target)) {
            consumer.accept(PacketWriter.encodePacket("unborn HEAD" + attribute + "\n"));
        }
    }

    private void appendLine(ObjectId id, String text) throws IOException {
        byte[] packet = PacketWriter.encodePacket(id.name() + " " + text + "\n");
        reserveLine(packet.length);
        buffer.put(packet);
    }

    /** Appends the ID at {@code idOffset}, the name, {@code suffix}, and the ID at {@code suffixIdOffset} if there is one. */
    private void appendRef(RawRef ref, int idOffset, String suffix, int suffixIdOffset) throws IOException {
        int length = PacketWriter.HEADER_BYTES
                + objectFormat.getHexLength()
                + ref.getNameLength()
                + suffix.length()
                + (suffixIdOffset == RawRef.NO_PEELED_ID ? 0 : objectFormat.getHexLength())
                + 2;
        reserveLine(length);
        buffer.putInt(PacketWriter.encodeLength(length));
        appendId(ref.getArray(), idOffset);
        buffer.put((byte) ' ').put(ref.getArray(), ref.getNameOffset(), ref.getNameLength());
        if (!suffix.isEmpty()) {
            buffer.put(suffix.getBytes(ISO_8859_1));
        }
        if (suffixIdOffset != RawRef.NO_PEELED_ID) {
            appendId(ref.getArray(), suffixIdOffset);
        }
        buffer.put((byte) '\n');
    }

    private void reserveLine(int length) throws IOException {
        if (buffer.remaining() < length) {
            flushBuffer();
            if (buffer.capacity() < MAX_PART_BYTES) {
                buffer = ByteBuffer.allocate(MAX_PART_BYTES);
            }
        }
        pendingCapabilities = "";
    }

    private void appendId(byte[] array, int offset) {
        for (int i = offset; i < offset + objectFormat.getIdLength(); i += 2) {
            buffer.putInt(HEX_DIGIT_PAIRS[array[i] & 0xff] << 16 | HEX_DIGIT_PAIRS[array[i + 1] & 0xff]);
        }
    }

    private void flushBuffer() throws IOException {
        byte[] bytes = Arrays.copyOf(buffer.array(), buffer.position());
        buffer.clear();
        if (blockBytes != null) {
            blockBytes.writeBytes(bytes);
        } else if (bytes.length > 0) {
            consumer.accept(bytes);
        }
    }

    private final class LineWriter implements RawRef.BlockVisitor {
        private final PeeledStyle style;

        LineWriter(PeeledStyle style) {
            this.style = style;
        }

        @Override
        public boolean visitRef(RawRef ref) throws IOException {
            int peeledIdOffset = style == PeeledStyle.OMITTED ? RawRef.NO_PEELED_ID : ref.getPeeledIdOffset();
            if (peeledIdOffset != RawRef.NO_PEELED_ID && style == PeeledStyle.ATTRIBUTE) {
                appendRef(ref, ref.getIdOffset(), " peeled:", peeledIdOffset);
                return true;
            }
            appendRef(ref, ref.getIdOffset(), pendingCapabilities, RawRef.NO_PEELED_ID);
            if (peeledIdOffset != RawRef.NO_PEELED_ID) {
                appendRef(ref, peeledIdOffset, "^{}", RawRef.NO_PEELED_ID);
            }
            return true;
        }

        @Override
        public void visitBlock(RawRef.Block block) throws IOException {
            if (!pendingCapabilities.isEmpty()) {
                block.scanRefs(this);
                return;
            }
            flushBuffer();
            BlockKey key = new BlockKey(block.getKey(), style);
            byte[] bytes = cache.findBlock(key);
            if (bytes == null) {
                ByteArrayOutputStream output = new ByteArrayOutputStream(0);
                blockBytes = output;
                block.scanRefs(this);
                flushBuffer();
                blockBytes = null;
                bytes = output.toByteArray();
                cache.putBlock(key, bytes);
            }
            consumer.accept(bytes);
        }
    }
}
