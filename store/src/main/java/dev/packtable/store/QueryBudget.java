package dev.packtable.store;

/** The limits of one query of history. Each method throws to end the query. */
public interface QueryBudget {
    /** Accounts for {@code byteCount} more bytes that stay on the heap until the query ends. */
    void reserveMemory(long byteCount);

    /** Throws if nobody waits for the result any more. Cheap enough to call for each commit. */
    void checkCancelled();
}
