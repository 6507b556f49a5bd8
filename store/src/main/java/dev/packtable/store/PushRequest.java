package dev.packtable.store;

import java.util.List;
import java.util.Set;

/**
 * What a client asks of receive-pack. The store checks ref names, old IDs, connectivity, fast-forwards and deletion of
 * the default branch. A shallow client needs no special handling: its history is either complete here or refused.
 *
 * @param isAtomic whether one rejected command rejects all
 * @param isAdmin whether the client may update hidden and protected refs
 * @param subject who pushes, for the ref log
 * @param forcedRefNames the refs that may move backward even if the repository allows no force push
 * @param isImport whether objects with defects that are not dangerous are accepted, and reported as warnings
 */
public record PushRequest(
        List<RefCommand> commands,
        boolean isAtomic,
        boolean isAdmin,
        PushPolicy policy,
        String subject,
        Set<String> forcedRefNames,
        boolean isImport) {
    public PushRequest(
            List<RefCommand> commands, boolean isAtomic, boolean isAdmin, PushPolicy policy, String subject) {
        this(commands, isAtomic, isAdmin, policy, subject, Set.of(), false);
    }
}
