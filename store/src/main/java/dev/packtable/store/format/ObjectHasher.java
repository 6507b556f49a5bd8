package dev.packtable.store.format;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.packtable.store.ObjectId;
import dev.packtable.store.RequestCpu;
import dev.packtable.store.support.Codecs;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import org.eclipse.jgit.lib.Constants;

/** Computes object IDs. Thread-safe. */
@FunctionalInterface
public interface ObjectHasher {
    /** Uses the processor's SHA-1 instructions, and does not detect collision attacks. */
    ObjectHasher SHA_1 = (type, content) -> RequestCpu.compute(content.remaining(), () -> computeSha1(type, content));

    ObjectId computeId(int type, ByteBuffer content);

    private static ObjectId computeSha1(int type, ByteBuffer content) {
        MessageDigest digest = Codecs.createDigest("SHA-1");
        digest.update(encodeHeader(type, content));
        digest.update(content.duplicate());
        return ObjectId.fromRaw(digest.digest());
    }

    /** Returns the bytes that precede an object's content in its hash. */
    static byte[] encodeHeader(int type, ByteBuffer content) {
        return (Constants.typeString(type) + ' ' + content.remaining() + '\0').getBytes(US_ASCII);
    }
}
