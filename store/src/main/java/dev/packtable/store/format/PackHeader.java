package dev.packtable.store.format;

import dev.packtable.store.InvalidRequestException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.eclipse.jgit.lib.Constants;

/** The first 12 bytes of a pack. */
public record PackHeader(int version, long objectCount) {
    public static final int BYTES = 12;

    public static PackHeader of(int objectCount) {
        return new PackHeader(2, objectCount);
    }

    public static PackHeader read(InputStream input) throws IOException {
        ByteBuffer fields = ByteBuffer.wrap(input.readNBytes(BYTES));
        if (fields.remaining() < BYTES) {
            throw new InvalidRequestException("the pack is truncated: its header is incomplete");
        }
        if (fields.getInt() != ByteBuffer.wrap(Constants.PACK_SIGNATURE).getInt()) {
            throw new InvalidRequestException("the pack does not start with the signature PACK");
        }
        int version = fields.getInt();
        if (version != 2 && version != 3) {
            throw new InvalidRequestException(
                    "the pack has the unsupported version " + Integer.toUnsignedString(version));
        }
        return new PackHeader(version, Integer.toUnsignedLong(fields.getInt()));
    }

    public byte[] encode() {
        byte[] bytes = new byte[BYTES];
        ByteBuffer.wrap(bytes).put(Constants.PACK_SIGNATURE).putInt(version).putInt((int) objectCount);
        return bytes;
    }
}
