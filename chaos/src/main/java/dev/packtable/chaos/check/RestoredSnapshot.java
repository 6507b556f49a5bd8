package dev.packtable.chaos.check;

import dev.packtable.chaos.record.Invariant;
import dev.packtable.chaos.record.Operation;
import dev.packtable.chaos.record.Request;
import dev.packtable.chaos.record.Response;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What a restore of one snapshot produced.
 *
 * @param backup the run of {@code backup create} that wrote the snapshot
 */
record RestoredSnapshot(Operation backup, Map<String, RepositoryState> statesByName) {
    static List<RestoredSnapshot> listSnapshots(List<Operation> history) {
        Map<String, RestoredSnapshot> snapshotsById = new TreeMap<>();
        Set<String> restoredIds = new HashSet<>();
        for (Operation operation : history) {
            Response response = operation.response();
            if (response.hasSucceeded()) {
                switch (operation.request()) {
                    case Request.CreateBackup _ ->
                        snapshotsById.put(response.detail(), new RestoredSnapshot(operation, new HashMap<>()));
                    case Request.RestoreBackup(String snapshotId) -> restoredIds.add(snapshotId);
                    case Request.CloneRestored(String snapshotId, String name) ->
                        Objects.requireNonNull(snapshotsById.get(snapshotId), snapshotId)
                                .statesByName
                                .put(name, new RepositoryState(true, response.refs()));
                    default -> {}
                }
            }
        }
        snapshotsById.keySet().retainAll(restoredIds);
        return List.copyOf(snapshotsById.values());
    }

    RepositoryState getState(String name) {
        return statesByName.getOrDefault(name, RepositoryState.ABSENT);
    }

    /**
     * Finds the repositories that existed throughout the backup, and were restored under none of their names. The check
     * of each name misses one that was renamed meanwhile, because each of its names was absent at some instant.
     */
    List<Violation> findOmittedRepositories(List<Operation> history) {
        Renames renames = new Renames(history);
        Set<String> omittedNames = new TreeSet<>();
        Set<String> deletedNames = new HashSet<>();
        for (Operation operation : history) {
            if (operation.request() instanceof Request.ListRefs(String name)
                    && operation.response().hasSucceeded()
                    && operation.endNanos() < backup.startNanos()) {
                omittedNames.add(renames.getOriginalName(name));
            } else if (operation.request() instanceof Request.DeleteRepository(String name)
                    && operation.response().outcome().mayHaveEffect()
                    && operation.startNanos() < backup.endNanos()) {
                deletedNames.add(renames.getOriginalName(name));
            }
        }
        omittedNames.removeAll(deletedNames);
        statesByName.keySet().forEach(name -> omittedNames.remove(renames.getOriginalName(name)));
        return omittedNames.stream()
                .map(name -> new Violation(
                        Invariant.BACKUPS_COMPLETE, "the snapshot lacks the repository created as " + name, backup))
                .toList();
    }
}
