package dev.packtable.testkit.pack;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.zip.Deflater;
import org.eclipse.jgit.internal.storage.pack.DeltaIndex;
import org.eclipse.jgit.lib.Constants;

/**
 * An object, hashed and deflated for a pack. The factories are thread-safe.
 *
 * @param type the object's type, also when the entry is a delta
 * @param inflatedSize the size of the delta if {@code isDelta}, otherwise of the object
 */
public record PackEntry(ObjectId id, int type, boolean isDelta, int inflatedSize, byte[] deflated) {
    /** Pooled instead of thread-local, because callers run on short-lived virtual threads. */
    private static final Queue<Deflater> DEFLATERS = new ConcurrentLinkedQueue<>();

    private static final Queue<Deflater> STORING_DEFLATERS = new ConcurrentLinkedQueue<>();

    public static PackEntry encodeWhole(int type, byte[] content) {
        return new PackEntry(hashObject(type, content), type, false, content.length, deflateBytes(content));
    }

    /** Encodes {@code content} in stored blocks, which is what deflate makes of random bytes at ten times the cost. */
    public static PackEntry encodeUncompressed(int type, byte[] content) {
        byte[] stored = deflateBytes(content, STORING_DEFLATERS, Deflater.NO_COMPRESSION);
        return new PackEntry(hashObject(type, content), type, false, content.length, stored);
    }

    /** Encodes a delta against {@code base} if that saves half of the size, which is the rule of git pack-objects. */
    public static PackEntry encodeAgainst(int type, byte[] content, byte[] base) {
        int maxDeltaSize = content.length / 2 - ObjectFormat.ID_LENGTH;
        ByteArrayOutputStream delta = new ByteArrayOutputStream();
        try {
            if (maxDeltaSize <= 0 || !new DeltaIndex(base).encode(delta, content, maxDeltaSize)) {
                return encodeWhole(type, content);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new PackEntry(hashObject(type, content), type, true, delta.size(), deflateBytes(delta.toByteArray()));
    }

    public static ObjectId hashObject(int type, byte[] content) {
        MessageDigest digest = ObjectFormat.createDigest();
        digest.update((Constants.typeString(type) + " " + content.length + "\0").getBytes(US_ASCII));
        return ObjectId.fromRaw(digest.digest(content));
    }

    public static byte[] deflateBytes(byte[] data) {
        return deflateBytes(data, DEFLATERS, Deflater.DEFAULT_COMPRESSION);
    }

    private static byte[] deflateBytes(byte[] data, Queue<Deflater> pool, int level) {
        Deflater deflater = Objects.requireNonNullElseGet(pool.poll(), () -> new Deflater(level));
        deflater.setInput(data);
        deflater.finish();
        byte[] buffer = new byte[data.length + data.length / 8 + 64];
        int length = 0;
        while (!deflater.finished()) {
            length += deflater.deflate(buffer, length, buffer.length - length);
        }
        deflater.reset();
        pool.add(deflater);
        return Arrays.copyOf(buffer, length);
    }
}
