package dev.packtable.store.support;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.ObjectId;
import dev.packtable.store.proto.ObjectFormatCode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/** Conversions between values and the bytes of stored records. */
public final class Codecs {
    private Codecs() {}

    public static <T> T parseRecord(Parser<T> parser, ByteString bytes) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("a stored record of " + bytes.size() + " bytes is malformed", e);
        }
    }

    /** Serializes a copy of {@code bitmap} in its smallest form. */
    public static ByteString encodeBitmap(RoaringBitmap bitmap) {
        RoaringBitmap optimized = bitmap.clone();
        optimized.runOptimize();
        byte[] bytes = new byte[optimized.serializedSizeInBytes()];
        optimized.serialize(ByteBuffer.wrap(bytes));
        return UnsafeByteOperations.unsafeWrap(bytes);
    }

    /** Returns a bitmap of {@code values}, without an intermediate array. */
    public static RoaringBitmap collectBitmap(IntStream values) {
        RoaringBitmap bitmap = new RoaringBitmap();
        values.forEach(bitmap::add);
        return bitmap;
    }

    /** Deserializes a bitmap. No bytes mean the empty bitmap. */
    public static RoaringBitmap decodeBitmap(ByteString bytes) {
        RoaringBitmap bitmap = new RoaringBitmap();
        if (!bytes.isEmpty()) {
            try {
                bitmap.deserialize(bytes.asReadOnlyByteBuffer());
            } catch (IOException e) {
                throw new IllegalStateException("a stored bitmap of " + bytes.size() + " bytes is malformed", e);
            }
        }
        return bitmap;
    }

    public static ByteString encodeId(ObjectId id) {
        return UnsafeByteOperations.unsafeWrap(id.toByteArray());
    }

    public static ObjectId decodeId(ByteString bytes) {
        return ObjectId.fromRaw(bytes.toByteArray());
    }

    public static ObjectFormatCode encodeFormat(ObjectFormat format) {
        return format == ObjectFormat.SHA_1 ? ObjectFormatCode.SHA_1 : ObjectFormatCode.SHA_256;
    }

    public static ObjectFormat decodeFormat(ObjectFormatCode code) {
        return switch (code) {
            case SHA_1 -> ObjectFormat.SHA_1;
            case SHA_256 -> ObjectFormat.SHA_256;
            case UNRECOGNIZED -> throw new IllegalStateException("a stored record has an unknown object format");
        };
    }

    public static ByteString encodeRefName(String name) {
        return ByteString.copyFrom(name, ISO_8859_1);
    }

    public static String decodeRefName(ByteString bytes) {
        return bytes.toString(ISO_8859_1);
    }

    public static ByteString encodeLongs(long... values) {
        byte[] bytes = new byte[values.length * Long.BYTES];
        ByteBuffer.wrap(bytes).asLongBuffer().put(values);
        return UnsafeByteOperations.unsafeWrap(bytes);
    }

    /** Returns the digest of the bytes so far, and leaves {@code digest} ready for more. */
    public static byte[] peekDigest(MessageDigest digest) {
        try {
            return ((MessageDigest) digest.clone()).digest();
        } catch (CloneNotSupportedException e) {
            throw new IllegalStateException("the JDK cannot clone a " + digest.getAlgorithm() + " digest", e);
        }
    }

    public static MessageDigest createDigest(String algorithm) {
        try {
            return MessageDigest.getInstance(algorithm);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JDK lacks " + algorithm, e);
        }
    }
}
