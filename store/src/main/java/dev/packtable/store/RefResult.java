package dev.packtable.store;

/** The outcome of one {@link RefCommand}. */
public sealed interface RefResult {
    record Updated() implements RefResult {}

    /** The ref is unchanged. {@code reason} is one line, fit for an {@code ng} report. */
    record Rejected(String reason) implements RefResult {}
}
