package dev.packtable.store.pack;

import com.google.protobuf.ByteString;
import dev.packtable.store.ObjectFormat;
import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A SHA-1 or SHA-256 whose state another process can resume. Not thread-safe. It is the JDK's own, since only that has the intrinsic,
 * and the JDK has no API for its state. See journal/pack-checkpoints.md.
 */
final class ResumableDigest {
    private static final String PACKAGE_PREFIX = "sun.security.provider.";
    private static final int BLOCK_BYTES = 64;
    private static final Engine SHA_1 = findEngine("SHA", "SHA");
    private static final Engine SHA_256 = findEngine("SHA2$SHA256", "SHA2");

    /** {@link MethodHandleProxies} needs a public interface. */
    public interface Updater {
        void update(Object digest, byte[] bytes, int offset, int length);
    }

    private record Engine(
            Supplier<?> constructor,
            Updater updater,
            Function<Object, byte[]> finisher,
            VarHandle chainingValue,
            VarHandle partialBlock,
            VarHandle byteCount) {}

    private final Engine engine;
    private final Object digest;
    private final int chainingValueBytes;

    ResumableDigest(ObjectFormat format) {
        engine = format == ObjectFormat.SHA_1 ? SHA_1 : SHA_256;
        digest = engine.constructor().get();
        chainingValueBytes = format.getIdLength();
    }

    /** {@code state} is the result of {@link #saveState} after {@code byteCount} bytes. */
    static ResumableDigest resume(ObjectFormat format, ByteString state, long byteCount) {
        ResumableDigest resumed = new ResumableDigest(format);
        state.asReadOnlyByteBuffer().asIntBuffer().get(resumed.getChainingValue());
        resumed.engine.byteCount().set(resumed.digest, byteCount - byteCount % BLOCK_BYTES);
        resumed.update(state.toByteArray(), resumed.chainingValueBytes, (int) (byteCount % BLOCK_BYTES));
        return resumed;
    }

    void update(byte[] bytes, int offset, int length) {
        engine.updater().update(digest, bytes, offset, length);
    }

    /** Returns the big-endian words of the chaining value, and then the bytes of the incomplete block. */
    ByteString saveState() {
        int partialBytes = (int) ((long) engine.byteCount().get(digest) % BLOCK_BYTES);
        ByteBuffer state = ByteBuffer.allocate(chainingValueBytes + partialBytes);
        state.asIntBuffer().put(getChainingValue());
        state.put(chainingValueBytes, (byte[]) engine.partialBlock().get(digest), 0, partialBytes);
        return ByteString.copyFrom(state);
    }

    /** Must be the last call. */
    byte[] finishDigest() {
        return engine.finisher().apply(digest);
    }

    private int[] getChainingValue() {
        return (int[]) engine.chainingValue().get(digest);
    }

    @SuppressWarnings("unchecked") // engineDigest returns a byte[]
    private static Engine findEngine(String className, String stateClassName) {
        try {
            Class<?> type = Class.forName(PACKAGE_PREFIX + className);
            Class<?> base = Class.forName(PACKAGE_PREFIX + "DigestBase");
            Class<?> stateType = Class.forName(PACKAGE_PREFIX + stateClassName);
            MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(stateType, MethodHandles.lookup());
            MethodType updateType = MethodType.methodType(void.class, byte[].class, int.class, int.class);
            return new Engine(
                    MethodHandleProxies.asInterfaceInstance(
                            Supplier.class, lookup.findConstructor(type, MethodType.methodType(void.class))),
                    MethodHandleProxies.asInterfaceInstance(
                            Updater.class, lookup.findVirtual(base, "engineUpdate", updateType)),
                    MethodHandleProxies.asInterfaceInstance(
                            Function.class,
                            lookup.findVirtual(base, "engineDigest", MethodType.methodType(byte[].class))),
                    lookup.findVarHandle(stateType, "state", int[].class),
                    lookup.findVarHandle(base, "buffer", byte[].class),
                    lookup.findVarHandle(base, "bytesProcessed", long.class));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(
                    "a front end needs JDK 25 with --add-opens=java.base/sun.security.provider=ALL-UNNAMED", e);
        }
    }
}
