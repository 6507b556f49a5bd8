package dev.packtable.store;

/** The outcome of one {@link RefCommand}. */
public sealed interface RefResult {
    /** The ref no longer has the command's old ID. */
    Rejected OUTDATED = new Rejected("failed to update ref: it has changed, fetch first");

    record Updated() implements RefResult {}

    /** The ref is unchanged. {@code reason} is one line, fit for an {@code ng} report. */
    record Rejected(String reason) implements RefResult {}
}
