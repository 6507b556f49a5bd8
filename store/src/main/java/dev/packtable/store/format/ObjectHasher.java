package dev.packtable.store.format;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.ScratchSpace;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.util.sha1.SHA1;
import org.eclipse.jgit.util.sha1.Sha1CollisionException;

/** Computes object IDs. Thread-safe. */
@FunctionalInterface
public interface ObjectHasher {
    /** Uses the processor's SHA-1 instructions, and does not detect collision attacks. */
    ObjectHasher SHA_1 = ObjectHasher::computeSha1;

    ObjectId computeId(int type, ByteBuffer content);

    private static ObjectId computeSha1(int type, ByteBuffer content) {
        MessageDigest digest = Codecs.createDigest("SHA-1");
        digest.update(encodeHeader(type, content));
        digest.update(content.duplicate());
        return ObjectId.fromRaw(digest.digest());
    }

    /** Refuses content that shows a SHA-1 collision attack. This takes about 7 times as long as {@link #SHA_1}. */
    static void checkForCollisionAttack(int type, ByteBuffer content) {
        SHA1 digest = SHA1.newInstance();
        digest.update(encodeHeader(type, content));
        for (int offset = content.position(); offset < content.limit(); offset += ScratchSpace.MAX_HEAP_BUFFER_BYTES) {
            int length = Math.min(ScratchSpace.MAX_HEAP_BUFFER_BYTES, content.limit() - offset);
            digest.update(ScratchSpace.toArray(content.slice(offset, length)));
        }
        try {
            digest.digest();
        } catch (Sha1CollisionException e) {
            throw new InvalidRequestException("an object is part of a SHA-1 collision attack", e);
        }
    }

    private static byte[] encodeHeader(int type, ByteBuffer content) {
        return (Constants.typeString(type) + ' ' + content.remaining() + '\0').getBytes(US_ASCII);
    }
}
