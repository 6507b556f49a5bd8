package dev.packtable.frontend.request;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandleProxies;
import java.time.Duration;
import java.util.Map;

/**
 * Sets the time slices that the kernel gives a thread and the threads that it starts later. Since Linux 6.12, a thread that
 * wakes preempts one with longer slices. Otherwise a poll, which wakes ten threads, waits for the slice of a clone each time.
 * Unlike a priority, the length changes no thread's share of the CPU time. See journal/stream-scheduling.md.
 */
public final class KernelSlices {
    private static final Duration SHORT_SLICE = Duration.ofNanos(200_000);

    /** The first version of {@code struct sched_attr}. */
    private static final int ATTRIBUTE_BYTES = 48;

    private static final int RUNTIME_OFFSET = 24;
    private static final long CALLING_THREAD = 0;

    /** The C library has no functions for these calls before glibc 2.41. */
    private record CallNumbers(long setAttributes, long getAttributes) {}

    private static final Map<String, CallNumbers> CALL_NUMBERS =
            Map.of("Linux amd64", new CallNumbers(314, 315), "Linux aarch64", new CallNumbers(274, 275));

    /** {@link MethodHandleProxies} needs a public interface. */
    public interface SystemCall {
        long call(long number, long threadId, MemorySegment attributes, long third, long fourth);
    }

    private static final SystemCall SYSTEM_CALL = linkSystemCall();

    private KernelSlices() {}

    /** For threads that compute only briefly between waits. Returns whether the kernel accepted the call. */
    public static boolean useShortSlices() {
        return setSlice(SHORT_SLICE);
    }

    /** For threads that compute for long. Returns whether the kernel accepted the call. */
    static boolean useDefaultSlices() {
        return setSlice(Duration.ZERO);
    }

    /** Keeps the thread's policy and nice value. */
    private static boolean setSlice(Duration slice) {
        CallNumbers numbers = CALL_NUMBERS.get(System.getProperty("os.name") + " " + System.getProperty("os.arch"));
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTE_BYTES, Long.BYTES);
            if (numbers == null
                    || SYSTEM_CALL.call(numbers.getAttributes(), CALLING_THREAD, attributes, ATTRIBUTE_BYTES, 0) != 0) {
                return false;
            }
            attributes.set(JAVA_LONG, RUNTIME_OFFSET, slice.toNanos());
            return SYSTEM_CALL.call(numbers.setAttributes(), CALLING_THREAD, attributes, 0, 0) == 0;
        }
    }

    @SuppressWarnings("restricted")
    private static SystemCall linkSystemCall() {
        Linker linker = Linker.nativeLinker();
        return MethodHandleProxies.asInterfaceInstance(
                SystemCall.class,
                linker.downcallHandle(
                        linker.defaultLookup().findOrThrow("syscall"),
                        FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
                        Linker.Option.firstVariadicArg(1)));
    }
}
