package dev.packtable.cli.transfer;

/** What an import does with a repository that the cluster already has. */
public enum ConflictPolicy {
    /** Skip it if it has the ID of the source, and otherwise fail. */
    SKIP,
    /** Fail if its refs differ. */
    FAIL,
    /** Give it the source's refs, unless it has taken pushes other than imports. */
    UPDATE,
    /** Give it the source's refs even then. */
    OVERWRITE,
    /** Like {@link #UPDATE}, but also if it has no record of an import from the source. */
    ADOPT;

    boolean isUpdate() {
        return this != SKIP && this != FAIL;
    }
}
