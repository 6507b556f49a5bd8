package dev.packtable.store.simulation;

import static dev.packtable.store.simulation.Violation.checkInvariant;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;

import dev.packtable.store.ObjectId;
import dev.packtable.store.Ref;
import dev.packtable.store.RefLogEntry;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositorySettings;
import dev.packtable.store.chunk.PoolId;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/** All that a client can observe of one repository at one instant. */
record ModelRepository(
        String id,
        PoolId pool,
        RepositorySettings settings,
        SortedMap<String, ModelObject> refs,
        List<RefLogEntry> refLog) {
    /** Reads the refs of {@code repository}, and checks their order and peeled IDs. */
    static SortedMap<String, ModelObject> readRefs(Repository repository, ObjectGraph graph) {
        SortedMap<String, ModelObject> refs = new TreeMap<>();
        for (Ref ref : repository.listRefs("", "")) {
            ModelObject target = graph.getObject(ref.id());
            checkInvariant(
                    refs.isEmpty() || refs.lastKey().compareTo(ref.name()) < 0, "%s is listed out of order", ref);
            checkInvariant(
                    Objects.equals(ref.peeledId(), target.type == OBJ_TAG ? target.peelTags().id : null),
                    "%s has a wrong peeled ID",
                    ref);
            refs.put(ref.name(), target);
        }
        return refs;
    }

    RepositoryName getName() {
        return settings.name();
    }

    ObjectSet computeReachable() {
        return ObjectSet.ofClosure(refs.values());
    }

    /** Returns the targets that the ref log shows a ref losing. */
    List<ModelObject> listOldTargets(ObjectGraph graph) {
        return refLog.stream()
                .flatMap(entry -> entry.commands().stream())
                .filter(command -> !command.isCreate())
                .map(command -> graph.getObject(command.oldId()))
                .toList();
    }

    ObjectId getIdOrZero(String refName) {
        return refs.containsKey(refName) ? refs.get(refName).id : ObjectId.zeroId();
    }

    @Override
    public String toString() {
        return "%s in pool %s with %s, %s and %d ref log entries".formatted(id, pool, refs, settings, refLog.size());
    }
}
