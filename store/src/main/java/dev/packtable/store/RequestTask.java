package dev.packtable.store;

import org.jspecify.annotations.Nullable;

/** What one task of a request holds until it ends. Bound to the thread that runs the task. */
final class RequestTask {
    private static final ScopedValue<RequestTask> CURRENT = ScopedValue.newInstance();

    final RequestContext context;
    final MemoryPool.Reservation buffers;
    final MemoryPool.Reservation deltaBases;
    RequestCpu.@Nullable CpuPermit cpuPermit;

    RequestTask(RequestContext context) {
        this.context = context;
        buffers = context.memory.createReservation(MemoryUse.BUFFERS);
        deltaBases = context.memory.createReservation(MemoryUse.DELTA_BASES);
    }

    static boolean isBound() {
        return CURRENT.isBound();
    }

    static RequestTask getCurrent() {
        return CURRENT.get();
    }

    /** Runs {@code body} as this task, and releases the task's memory. */
    void run(Runnable body) {
        try (buffers;
                deltaBases) {
            ScopedValue.where(CURRENT, this).run(body);
        }
    }

    /** Continues this task on the calling thread, while its own thread waits. */
    <T, E extends Exception> T call(ScopedValue.CallableOp<T, E> body) throws E {
        return ScopedValue.where(CURRENT, this).call(body);
    }
}
