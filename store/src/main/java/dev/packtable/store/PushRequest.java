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
 * @param parts the pushes that this one stands for in the ref log, or none if it has one entry of its own
 */
public record PushRequest(
        List<RefCommand> commands,
        boolean isAtomic,
        boolean isAdmin,
        PushPolicy policy,
        String subject,
        Set<String> forcedRefNames,
        boolean isImport,
        List<PushRequest> parts) {
    public PushRequest(
            List<RefCommand> commands,
            boolean isAtomic,
            boolean isAdmin,
            PushPolicy policy,
            String subject,
            Set<String> forcedRefNames,
            boolean isImport) {
        this(commands, isAtomic, isAdmin, policy, subject, forcedRefNames, isImport, List.of());
    }

    public PushRequest(
            List<RefCommand> commands, boolean isAtomic, boolean isAdmin, PushPolicy policy, String subject) {
        this(commands, isAtomic, isAdmin, policy, subject, Set.of(), false);
    }

    /**
     * Returns one push with the effect of all {@code parts}, each of which fast-forwards the same ref from the new ID of the previous
     * one. Each keeps its entry in the ref log, and each policy sees the whole push. Several parts need cluster version 4.
     */
    public static PushRequest concatenate(List<PushRequest> parts) {
        if (parts.size() == 1) {
            return parts.getFirst();
        }
        RefCommand first = parts.getFirst().commands().getFirst();
        RefCommand last = parts.getLast().commands().getFirst();
        return new PushRequest(
                List.of(new RefCommand(first.name(), first.oldId(), last.newId())),
                /* isAtomic= */ true,
                parts.stream().allMatch(PushRequest::isAdmin),
                new ConcatenatedPolicy(parts.stream().map(PushRequest::policy).toList()),
                parts.getFirst().subject(),
                Set.of(),
                /* isImport= */ false,
                parts);
    }
}
