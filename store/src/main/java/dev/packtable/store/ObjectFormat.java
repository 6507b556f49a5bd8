package dev.packtable.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Optional;
import org.eclipse.jgit.lib.Constants;

/** The hash function of a pool's object IDs and pack trailers. */
public enum ObjectFormat {
    SHA_1("sha1", "SHA-1", 20),
    SHA_256("sha256", "SHA-256", 32);

    private final String name;
    private final String algorithm;
    private final int idLength;

    ObjectFormat(String name, String algorithm, int idLength) {
        this.name = name;
        this.algorithm = algorithm;
        this.idLength = idLength;
    }

    public static Optional<ObjectFormat> findByName(String name) {
        return Arrays.stream(values())
                .filter(format -> format.name.equals(name))
                .findFirst();
    }

    /** Throws {@link IllegalArgumentException} if no format has IDs of {@code idLength} bytes. */
    public static ObjectFormat fromIdLength(int idLength) {
        if (idLength != SHA_1.idLength && idLength != SHA_256.idLength) {
            throw new IllegalArgumentException("an object ID cannot have " + idLength + " bytes");
        }
        return idLength == SHA_1.idLength ? SHA_1 : SHA_256;
    }

    /** Returns the bytes that precede an object's content in its hash. */
    public static byte[] encodeHeader(int type, long contentSize) {
        return (Constants.typeString(type) + ' ' + contentSize + '\0').getBytes(US_ASCII);
    }

    /** Returns Git's name for the format. */
    public String getName() {
        return name;
    }

    /** Returns the standard name of the hash function. */
    public String getAlgorithm() {
        return algorithm;
    }

    public int getIdLength() {
        return idLength;
    }

    public int getHexLength() {
        return 2 * idLength;
    }

    public MessageDigest createDigest() {
        try {
            return MessageDigest.getInstance(algorithm);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JDK lacks " + algorithm, e);
        }
    }

    /** Does not detect SHA-1 collision attacks, and leaves the position of {@code content} unchanged. */
    public ObjectId computeId(int type, ByteBuffer content) {
        MessageDigest digest = createDigest();
        digest.update(encodeHeader(type, content.remaining()));
        digest.update(content.duplicate());
        return ObjectId.fromRaw(digest.digest());
    }

    public ObjectId computeId(int type, byte[] content) {
        return computeId(type, ByteBuffer.wrap(content));
    }

    public ObjectId getEmptyTreeId() {
        return computeId(Constants.OBJ_TREE, new byte[0]);
    }

    public ObjectId getEmptyBlobId() {
        return computeId(Constants.OBJ_BLOB, new byte[0]);
    }

    /** Returns the zero ID with this format's length. It equals {@link ObjectId#zeroId}. */
    public ObjectId getZeroId() {
        return ObjectId.fromRaw(new byte[idLength]);
    }

    /** Returns {@code id}, or for a zero ID the one with this format's length. */
    public ObjectId normalizeId(ObjectId id) {
        return id.isZero() ? getZeroId() : id;
    }

    /** Returns the hexadecimal form of {@code id}, in which the zero ID has this format's length. */
    public String formatId(ObjectId id) {
        return normalizeId(id).name();
    }

    /** Returns whether {@code text} is a full hexadecimal ID of this format. */
    public boolean isId(String text) {
        return text.length() == getHexLength() && ObjectId.isId(text);
    }

    /** Reads a binary ID at {@code offset}. */
    public ObjectId readId(byte[] bytes, int offset) {
        return ObjectId.fromRaw(bytes, offset, this);
    }

    /** Reads a binary ID, and advances the position of {@code buffer}. */
    public ObjectId readId(ByteBuffer buffer) {
        byte[] bytes = new byte[idLength];
        buffer.get(bytes);
        return readId(bytes, 0);
    }

    /** Reads a hexadecimal ID at {@code offset}, or throws {@link IllegalArgumentException}. */
    public ObjectId parseId(byte[] text, int offset) {
        if (offset > text.length - getHexLength()) {
            throw new IllegalArgumentException("the " + name + " object ID at offset " + offset + " is truncated");
        }
        return ObjectId.fromString(new String(text, offset, getHexLength(), US_ASCII));
    }
}
