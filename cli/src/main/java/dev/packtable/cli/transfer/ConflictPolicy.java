package dev.packtable.cli.transfer;

/** What an import does with a repository that the cluster already has. */
public enum ConflictPolicy {
    /** Report it, without a comparison. */
    SKIP,
    /** Fail if its refs differ. */
    FAIL,
    /** Give it the source's refs, unless it has taken pushes other than imports. */
    UPDATE,
    /** Give it the source's refs in any case. */
    OVERWRITE
}
