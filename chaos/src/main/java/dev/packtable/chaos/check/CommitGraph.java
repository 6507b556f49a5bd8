package dev.packtable.chaos.check;

import dev.packtable.chaos.record.Operation;
import dev.packtable.chaos.record.RefChange;
import dev.packtable.chaos.record.Request;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The ancestry of the commits that a history pushed.  */
final class CommitGraph {
    private final Map<String, List<String>> parentIds = new HashMap<>();

    CommitGraph(List<Operation> history) {
        for (Operation operation : history) {
            if (operation.request() instanceof Request.UpdateRefs update) {
                parentIds.putAll(update.parentIds());
            }
        }
    }

    boolean isFastForward(RefChange change) {
        return change.oldId().equals(RefChange.ZERO_ID)
                || change.newId().equals(RefChange.ZERO_ID)
                || reachesAll(List.of(change.newId()), Set.of(change.oldId()));
    }

    boolean reachesAll(Collection<String> tipIds, Set<String> commitIds) {
        Set<String> remainingIds = new HashSet<>(commitIds);
        Set<String> visitedIds = new HashSet<>(tipIds);
        Deque<String> queue = new ArrayDeque<>(visitedIds);
        while (!queue.isEmpty() && !remainingIds.isEmpty()) {
            String id = queue.remove();
            remainingIds.remove(id);
            for (String parentId : parentIds.getOrDefault(id, List.of())) {
                if (visitedIds.add(parentId)) {
                    queue.add(parentId);
                }
            }
        }
        return remainingIds.isEmpty();
    }
}
