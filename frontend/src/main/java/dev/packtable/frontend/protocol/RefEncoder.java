package dev.packtable.frontend.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.packtable.frontend.access.VisibleRefs;
import dev.packtable.store.RawRef;
import dev.packtable.store.Ref;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Optional;
import java.util.stream.IntStream;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;

/** Encodes one ref listing as blocks of pkt-lines, in bounded memory. Not thread-safe. */
final class RefEncoder {
    private static final int MAX_BLOCK_BYTES = 64 << 10;
    private static final int ID_LENGTH = Constants.OBJECT_ID_STRING_LENGTH;

    /** The two ASCII digits of each byte, big-endian. */
    private static final int[] HEX_DIGIT_PAIRS = IntStream.range(0, 256)
            .map(value ->
                    HexFormat.of().toHighHexDigit(value) << 8 | HexFormat.of().toLowHexDigit(value))
            .toArray();

    /** Receives the blocks in order, and may keep them. */
    @FunctionalInterface
    interface BlockConsumer {
        void accept(byte[] block) throws IOException;
    }

    private final VisibleRefs refs;
    private final BlockConsumer consumer;
    private ByteBuffer block = ByteBuffer.allocate(2 << 10);
    /** Protocol v0 appends the capabilities to whichever line comes first. */
    private String pendingCapabilities = "";

    RefEncoder(VisibleRefs refs, BlockConsumer consumer) {
        this.refs = refs;
        this.consumer = consumer;
    }

    void encode(RefFormat format) throws IOException {
        switch (format) {
            case RefFormat.Version0 version0 -> encodeVersion0(version0);
            case RefFormat.Version2 version2 -> encodeVersion2(version2);
        }
        emitBlock();
    }

    private void encodeVersion0(RefFormat.Version0 format) throws IOException {
        boolean isFetch = format.service() == GitService.UPLOAD_PACK;
        pendingCapabilities = "\0" + format.capabilities();
        Optional<Ref> head = isFetch ? refs.findRef(refs.getHeadTarget()) : Optional.empty();
        if (head.isPresent()) {
            appendLine(
                    head.get().id(),
                    Constants.HEAD + pendingCapabilities + " symref=HEAD:"
                            + head.get().name());
        }
        refs.scanAdvertisedRefs(ref -> {
            appendRef(ref, ref.getIdOffset(), pendingCapabilities, RawRef.NO_PEELED_ID);
            int peeledIdOffset = isFetch ? ref.getPeeledIdOffset() : RawRef.NO_PEELED_ID;
            if (peeledIdOffset != RawRef.NO_PEELED_ID) {
                appendRef(ref, peeledIdOffset, "^{}", RawRef.NO_PEELED_ID);
            }
            return true;
        });
        if (!pendingCapabilities.isEmpty()) {
            appendLine(ObjectId.zeroId(), "capabilities^{}" + pendingCapabilities);
        }
    }

    private void encodeVersion2(RefFormat.Version2 format) throws IOException {
        if (format.prefixes().stream().anyMatch(Constants.HEAD::startsWith)) {
            encodeHead(format);
        }
        for (String prefix : format.prefixes()) {
            refs.scanRefs(prefix, ref -> {
                int peeledIdOffset = format.showPeeled() ? ref.getPeeledIdOffset() : RawRef.NO_PEELED_ID;
                appendRef(
                        ref,
                        ref.getIdOffset(),
                        peeledIdOffset == RawRef.NO_PEELED_ID ? "" : " peeled:",
                        peeledIdOffset);
                return true;
            });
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
        block.put(packet);
    }

    /** Appends the ID at {@code idOffset}, the name, {@code suffix}, and the ID at {@code suffixIdOffset} if there is one. */
    private void appendRef(RawRef ref, int idOffset, String suffix, int suffixIdOffset) throws IOException {
        int length = PacketWriter.HEADER_BYTES
                + ID_LENGTH
                + ref.getNameLength()
                + suffix.length()
                + (suffixIdOffset == RawRef.NO_PEELED_ID ? 0 : ID_LENGTH)
                + 2;
        reserveLine(length);
        block.putInt(PacketWriter.encodeLength(length));
        appendId(ref.getArray(), idOffset);
        block.put((byte) ' ').put(ref.getArray(), ref.getNameOffset(), ref.getNameLength());
        if (!suffix.isEmpty()) {
            block.put(suffix.getBytes(ISO_8859_1));
        }
        if (suffixIdOffset != RawRef.NO_PEELED_ID) {
            appendId(ref.getArray(), suffixIdOffset);
        }
        block.put((byte) '\n');
    }

    private void reserveLine(int length) throws IOException {
        if (block.remaining() < length) {
            emitBlock();
            block = block.capacity() < MAX_BLOCK_BYTES ? ByteBuffer.allocate(MAX_BLOCK_BYTES) : block.clear();
        }
        pendingCapabilities = "";
    }

    private void appendId(byte[] array, int offset) {
        for (int i = offset; i < offset + Constants.OBJECT_ID_LENGTH; i += 2) {
            block.putInt(HEX_DIGIT_PAIRS[array[i] & 0xff] << 16 | HEX_DIGIT_PAIRS[array[i + 1] & 0xff]);
        }
    }

    private void emitBlock() throws IOException {
        byte[] bytes = new byte[block.position()];
        block.get(0, bytes);
        consumer.accept(bytes);
    }
}
