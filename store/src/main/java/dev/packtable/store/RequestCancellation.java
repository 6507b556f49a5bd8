package dev.packtable.store;

import dev.packtable.table.UnavailableException;

/** Whether the calling thread's request is cancelled, or has committed. A thread without a request is never cancelled. */
public final class RequestCancellation {
    private RequestCancellation() {}

    /**
     * Throws {@link UnavailableException} if the request is cancelled, so it must not be called after a commit. It also
     * calls {@link RequestCpu#yieldCpu}, and is cheap enough to call for each object.
     */
    public static void checkCancelled() {
        RequestCpu.yieldCpu();
        throwIfCancelled();
    }

    /** Records that the request has changed a repository, so that no later failure is reported as a refusal. */
    public static void recordCommit() {
        if (RequestTask.isBound()) {
            RequestTask.getCurrent().context.hasCommitted = true;
        }
    }

    public static boolean hasCommitted() {
        return RequestTask.isBound() && RequestTask.getCurrent().context.hasCommitted;
    }

    public static boolean isCancelled() {
        return RequestTask.isBound()
                && RequestTask.getCurrent().context.isCancelled.getAsBoolean();
    }

    static void throwIfCancelled() {
        if (isCancelled()) {
            throw new UnavailableException("the request was cancelled");
        }
    }
}
