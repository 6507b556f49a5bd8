package dev.packtable.frontend.api;

import dev.packtable.frontend.browse.CommitWriter;
import dev.packtable.store.Repository;
import java.util.List;
import java.util.function.Consumer;

/**
 * A parsed request for a commit or a merge.
 *
 * @param permissionCheck throws unless the caller may write the given repository
 * @param edits those of a commit; empty for a merge
 */
record CommitCall(
        ApiCall api,
        Consumer<Repository> permissionCheck,
        CommitRequests.Body body,
        List<CommitWriter.FileEdit> edits) {
    /** Returns whether both can be in one {@link CommitChain}. A rebase reads the stored history of its target, so it cannot. */
    boolean isChainableWith(CommitCall other) {
        return !body.isRebase()
                && !other.body.isRebase()
                && body.getSourceName().equals(other.body.getSourceName());
    }
}
