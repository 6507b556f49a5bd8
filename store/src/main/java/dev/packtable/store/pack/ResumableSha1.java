package dev.packtable.store.pack;

import com.google.protobuf.ByteString;
import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A SHA-1 whose state another process can resume. Not thread-safe. It is the JDK's own, since only that has the intrinsic,
 * and the JDK has no API for its state. See journal/pack-checkpoints.md.
 */
final class ResumableSha1 {
    private static final int BLOCK_BYTES = 64;
    private static final int CHAINING_VALUE_BYTES = 20;
    private static final Engine ENGINE = findEngine();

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

    private final Object digest = ENGINE.constructor().get();

    /** {@code state} is the result of {@link #saveState} after {@code byteCount} bytes. */
    static ResumableSha1 resume(ByteString state, long byteCount) {
        ResumableSha1 resumed = new ResumableSha1();
        state.asReadOnlyByteBuffer().asIntBuffer().get(resumed.getChainingValue());
        ENGINE.byteCount().set(resumed.digest, byteCount - byteCount % BLOCK_BYTES);
        resumed.update(state.toByteArray(), CHAINING_VALUE_BYTES, (int) (byteCount % BLOCK_BYTES));
        return resumed;
    }

    void update(byte[] bytes, int offset, int length) {
        ENGINE.updater().update(digest, bytes, offset, length);
    }

    /** Returns the five big-endian words of the chaining value, and then the bytes of the incomplete block. */
    ByteString saveState() {
        int partialBytes = (int) ((long) ENGINE.byteCount().get(digest) % BLOCK_BYTES);
        ByteBuffer state = ByteBuffer.allocate(CHAINING_VALUE_BYTES + partialBytes);
        state.asIntBuffer().put(getChainingValue());
        state.put(CHAINING_VALUE_BYTES, (byte[]) ENGINE.partialBlock().get(digest), 0, partialBytes);
        return ByteString.copyFrom(state);
    }

    /** Must be the last call. */
    byte[] finishDigest() {
        return ENGINE.finisher().apply(digest);
    }

    private int[] getChainingValue() {
        return (int[]) ENGINE.chainingValue().get(digest);
    }

    @SuppressWarnings("unchecked") // engineDigest returns a byte[]
    private static Engine findEngine() {
        try {
            Class<?> type = Class.forName("sun.security.provider.SHA");
            Class<?> base = type.getSuperclass();
            MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
            MethodType updateType = MethodType.methodType(void.class, byte[].class, int.class, int.class);
            return new Engine(
                    MethodHandleProxies.asInterfaceInstance(
                            Supplier.class, lookup.findConstructor(type, MethodType.methodType(void.class))),
                    MethodHandleProxies.asInterfaceInstance(
                            Updater.class, lookup.findVirtual(base, "engineUpdate", updateType)),
                    MethodHandleProxies.asInterfaceInstance(
                            Function.class,
                            lookup.findVirtual(base, "engineDigest", MethodType.methodType(byte[].class))),
                    lookup.findVarHandle(type, "state", int[].class),
                    lookup.findVarHandle(base, "buffer", byte[].class),
                    lookup.findVarHandle(base, "bytesProcessed", long.class));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(
                    "a front end needs JDK 25 with --add-opens=java.base/sun.security.provider=ALL-UNNAMED", e);
        }
    }
}
