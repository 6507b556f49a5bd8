package dev.packtable.chaos.check;

import static org.eclipse.jgit.lib.Constants.R_HEADS;
import static org.eclipse.jgit.lib.Constants.R_TAGS;

import dev.packtable.chaos.record.RefChange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What one repository name denotes at one instant. */
record RepositoryState(boolean exists, Map<String, String> refs) {
    static final RepositoryState ABSENT = new RepositoryState(false, Map.of());

    /** Returns the refs that a fork inherits. */
    Map<String, String> selectInheritedRefs() {
        Map<String, String> inherited = new HashMap<>(refs);
        inherited.keySet().removeIf(name -> !name.startsWith(R_HEADS) && !name.startsWith(R_TAGS));
        inherited.remove(RefChange.HIDDEN_BRANCH);
        return inherited;
    }

    boolean canApply(List<RefChange> changes) {
        return exists && changes.stream().allMatch(this::canApply);
    }

    RepositoryState applyChanges(List<RefChange> changes) {
        Map<String, String> changed = new HashMap<>(refs);
        changes.forEach(change -> change.applyTo(changed));
        return new RepositoryState(true, changed);
    }

    private boolean canApply(RefChange change) {
        return refs.getOrDefault(change.name(), RefChange.ZERO_ID).equals(change.oldId())
                && (refs.containsKey(change.name())
                        || refs.keySet().stream()
                                .noneMatch(name -> name.startsWith(change.name() + "/")
                                        || change.name().startsWith(name + "/")));
    }
}
