package dev.packtable.frontend.admission;

/** The request rates that an operator has set. Thread-safe, and no method blocks. */
public interface RateLimits {
    /** What a limit applies to. */
    enum Scope {
        SUBJECT,
        /** The key is the repository's ID. */
        REPOSITORY
    }

    /**
     * Counts one request against the limit of {@code key}, if it has one.
     *
     * @param isContinuation whether an earlier request began the same git command, which a refusal now would waste
     * @throws dev.packtable.frontend.request.ProblemException with status 429, if the request exceeds the limit
     */
    void chargeRequest(Scope scope, String key, boolean isContinuation);

    boolean isLimited(Scope scope, String key);

    /** Returns whether the limit of {@code key} is 0. */
    boolean isBlocked(Scope scope, String key);

    boolean hasRepositoryLimits();
}
