package dev.packtable.store.simulation;

import static dev.packtable.store.simulation.Violation.checkInvariant;

import dev.packtable.store.GitObject;
import dev.packtable.store.History;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.ObjectId;
import dev.packtable.store.RefLogEntry;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositoryStore;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** Reads objects, history, the size or the ref log of a repository. Some of the IDs are of other repositories. */
final class ReadOperation extends Operation {
    ReadOperation(ClientContext context, RepositoryName name) {
        super(context, name);
    }

    @Override
    void execute(RepositoryStore store) throws IOException {
        Snapshot snapshot = openSnapshot(store, name);
        switch (random.nextInt(4)) {
            case 0 -> checkObjects(snapshot);
            case 1 -> checkRefLog(snapshot);
            case 2 -> checkSize(snapshot);
            default -> checkHistory(snapshot);
        }
    }

    private void checkSize(Snapshot snapshot) {
        long expected = graph.sumSizes(snapshot.state().computeReachable());
        snapshot.repository()
                .findSizeBytes()
                .ifPresent(size ->
                        checkInvariant(size == expected, "%s has the size %d, expected %d", name, size, expected));
    }

    private void checkHistory(Snapshot snapshot) {
        History history = snapshot.repository().openHistory(snapshot.repository());
        ModelObject tip = random.selectRecent(graph.listCommits());
        ModelObject excluded = random.selectOne(graph.listCommits());
        ObjectSet arguments = ObjectSet.of(List.of(tip, excluded));
        ObjectSet reachable = snapshot.state().computeReachable();
        checkInvariant(
                reachable.contains(tip)
                        == history.findByPrefix(tip.id.abbreviate(12)).containsKey(tip.id),
                "P6: %s resolves the prefix of %s wrongly",
                name,
                tip);
        List<ObjectId> expected =
                ModelObject.listIds(graph.listObjects(tip.closure.subtract(excluded.closure)).reversed().stream()
                        .filter(ModelObject::isCommit)
                        .toList());
        checkRefsByDate(history, snapshot);
        try {
            history.prefetchVersions(tip.id, "");
            checkInvariant(
                    history.countCommits(tip.id, excluded.id) == expected.size()
                            && history.streamCommits(tip.id, excluded.id, "")
                                    .toList()
                                    .equals(expected),
                    "the log of %s..%s is wrong",
                    excluded,
                    tip);
            checkInvariant(reachable.containsAll(arguments), "P6: %s serves the log of %s..%s", name, excluded, tip);
        } catch (InvalidRequestException e) {
            if (reachable.containsAll(arguments)) {
                throw e;
            }
        }
    }

    /** A commit with a higher index has a later date. */
    private void checkRefsByDate(History history, Snapshot snapshot) {
        List<String> expected = snapshot.state().refs().entrySet().stream()
                .sorted(Comparator.comparingInt(ref ->
                        ref.getValue().peelTags().isCommit() ? -ref.getValue().peelTags().index : 1))
                .map(Map.Entry::getKey)
                .toList();
        List<String> actual = history.listRefsByDate("", /* includesHidden= */ true, null, expected.size() + 1).stream()
                .map(dated -> dated.ref().name())
                .toList();
        checkInvariant(actual.equals(expected), "%s sorts its refs as %s, expected %s", name, actual, expected);
    }

    private void checkObjects(Snapshot snapshot) throws IOException {
        List<ModelObject> requested = random.selectSubset(graph.listObjects(), 0.3);
        Map<ObjectId, GitObject> found = snapshot.repository().findObjects(ModelObject.listIds(requested));
        ObjectSet reachable = snapshot.state().computeReachable();
        for (ModelObject expected : requested) {
            GitObject actual = found.get(expected.id);
            checkInvariant(actual != null || !reachable.contains(expected), "P1: %s does not serve %s", name, expected);
            checkInvariant(
                    actual == null || reachable.contains(expected), "P6: %s serves the foreign %s", name, expected);
            if (actual != null && random.nextBoolean(0.3)) {
                checkInvariant(
                        actual.getType() == expected.type && actual.getSize() == expected.content.length,
                        "P3: %s has a wrong type or size",
                        expected);
                try (InputStream content = actual.openStream()) {
                    checkInvariant(
                            Arrays.equals(content.readAllBytes(), expected.content),
                            "P3: %s has wrong content",
                            expected);
                }
            }
        }
    }

    private void checkRefLog(Snapshot snapshot) {
        List<RefLogEntry> knownEntries = snapshot.state().refLog();
        long cursor = knownEntries.isEmpty() || random.nextBoolean()
                ? 0
                : random.selectOne(knownEntries).sequence();
        int limit = random.nextLogUniform(1, 50);
        List<RefLogEntry> page = snapshot.repository().readRefLog(cursor, limit, _ -> {});
        // The log is read after the snapshot, and the repository can have another name by then.
        checkInvariant(
                context.model().listNames().stream()
                        .flatMap(candidate -> listStates(candidate).stream())
                        .filter(state -> state.id().equals(snapshot.state().id()))
                        .anyMatch(state -> page.equals(state.refLog().stream()
                                .filter(entry -> entry.sequence() > cursor)
                                .limit(limit)
                                .toList())),
                "P5: the ref log of %s after %d never was %s",
                name,
                cursor,
                page);
    }
}
