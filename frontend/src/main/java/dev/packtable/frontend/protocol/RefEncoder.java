package dev.packtable.frontend.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.packtable.frontend.access.VisibleRefs;
import dev.packtable.store.Ref;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/** Encodes one ref listing as blocks of pkt-lines, in bounded memory. Not thread-safe. */
final class RefEncoder {
    private static final int MAX_BLOCK_BYTES = 64 << 10;
    private static final int ID_LENGTH = Constants.OBJECT_ID_STRING_LENGTH;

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
                    Constants.HEAD,
                    pendingCapabilities + " symref=HEAD:" + head.get().name(),
                    null);
        }
        for (Iterable<Ref> range : refs.listAdvertisedRanges()) {
            for (Ref ref : range) {
                appendLine(ref.id(), ref.name(), pendingCapabilities, null);
                if (isFetch && ref.peeledId() != null) {
                    appendLine(ref.peeledId(), ref.name(), "^{}", null);
                }
            }
        }
        if (!pendingCapabilities.isEmpty()) {
            appendLine(ObjectId.zeroId(), "capabilities^{}", pendingCapabilities, null);
        }
    }

    private void encodeVersion2(RefFormat.Version2 format) throws IOException {
        if (format.prefixes().stream().anyMatch(Constants.HEAD::startsWith)) {
            encodeHead(format);
        }
        for (String prefix : format.prefixes()) {
            for (Ref ref : refs.listRefs(prefix, "")) {
                ObjectId peeledId = format.showPeeled() ? ref.peeledId() : null;
                appendLine(ref.id(), ref.name(), peeledId == null ? "" : " peeled:", peeledId);
            }
        }
    }

    private void encodeHead(RefFormat.Version2 format) throws IOException {
        String target = refs.getHeadTarget();
        String attribute = format.showSymrefs() ? " symref-target:" + target : "";
        Optional<Ref> head = refs.findRef(target);
        if (head.isPresent()) {
            appendLine(head.get().id(), Constants.HEAD, attribute, null);
        } else if (format.showUnborn() && format.showSymrefs() && refs.isVisible(target)) {
            consumer.accept(PacketWriter.encodePacket("unborn HEAD" + attribute + "\n"));
        }
    }

    private void appendLine(ObjectId id, String name, String suffix, @Nullable ObjectId suffixId) throws IOException {
        int length = PacketWriter.HEADER_BYTES
                + ID_LENGTH
                + name.length()
                + suffix.length()
                + (suffixId == null ? 0 : ID_LENGTH)
                + 2;
        if (block.remaining() < length) {
            emitBlock();
            block = block.capacity() < MAX_BLOCK_BYTES ? ByteBuffer.allocate(MAX_BLOCK_BYTES) : block.clear();
        }
        block.putInt(PacketWriter.encodeLength(length));
        appendId(id);
        block.put((byte) ' ').put(name.getBytes(ISO_8859_1)).put(suffix.getBytes(ISO_8859_1));
        if (suffixId != null) {
            appendId(suffixId);
        }
        block.put((byte) '\n');
        pendingCapabilities = "";
    }

    private void appendId(ObjectId id) {
        id.copyTo(block.array(), block.arrayOffset() + block.position());
        block.position(block.position() + ID_LENGTH);
    }

    private void emitBlock() throws IOException {
        byte[] bytes = new byte[block.position()];
        block.get(0, bytes);
        consumer.accept(bytes);
    }
}
