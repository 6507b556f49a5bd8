package dev.packtable.chaos.check;

import dev.packtable.chaos.record.Operation;
import dev.packtable.chaos.record.Request;
import java.util.List;

/** Derives the pool of a repository from the creations, forks, renames and detaches of a history. */
record PoolLineage(List<Operation> history) {
    private static final int UNKNOWN_POOL_ID = -1;

    /** Returns the index of the operation that created the pool which {@code name} was in at {@code timeNanos}. */
    int findPoolId(String name, long timeNanos) {
        for (Operation operation : history.reversed()) {
            if (operation.endNanos() >= timeNanos
                    || !operation.response().outcome().mayHaveEffect()
                    || !(operation.request() instanceof Request.OnRepository request
                            && request.repository().equals(name))) {
                continue;
            }
            if (request instanceof Request.CopyRepository copy) {
                return findPoolId(copy.source(), operation.startNanos());
            }
            boolean hasDetached = request instanceof Request.RunMaintenance maintenance
                    && maintenance.tasks().contains("detach")
                    && operation.response().hasSucceeded();
            if (hasDetached || request instanceof Request.CreateRepository) {
                return operation.index();
            }
        }
        return UNKNOWN_POOL_ID;
    }
}
