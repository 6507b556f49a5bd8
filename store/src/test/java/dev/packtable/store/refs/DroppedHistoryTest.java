package dev.packtable.store.refs;

import static dev.packtable.store.StoreFixture.FORK;
import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPDATED;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.ObjectId;
import dev.packtable.store.RefCommand;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositoryStore;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.Tables;
import dev.packtable.store.TestHistory;
import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.chunk.ChunkWriter;
import dev.packtable.store.format.ObjectHasher;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.RefSnapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Deletions and force pushes in a repository with enough refs for reference counts. */
class DroppedHistoryTest {
    private static final int BRANCH_COUNT = 1100;

    private final List<ObjectId> tips = new ArrayList<>();
    private StoreFixture fixture;
    private TestHistory history;
    private ObjectId base;

    @BeforeEach
    void pushBase(@TempDir Path directory) throws IOException {
        fixture = new StoreFixture(directory);
        history = fixture.history;
        base = history.createCommit(Map.of("a", "a"));
        fixture.push(UPSTREAM, MAIN, base);
    }

    @Test
    void coldDeletionReadsOnlyTheGraphPageOfItsCommit() throws IOException {
        pushBranches(fixture.store, 6000);
        fixture.push(UPSTREAM, getBranch(3000), ObjectId.zeroId());
        RepositoryState counted = readState(UPSTREAM);
        RepositoryState walked = readState(UPSTREAM);
        // Both read these.
        List.of(counted, walked).forEach(state -> {
            state.getRefs();
            state.getLoader().listLiveNumbers();
        });

        double countedBytes = measureReadBytes(counted::getReachable);
        double walkedBytes = measureReadBytes(walked::hasWrongReferenceCounts);

        assertThat(countedBytes).isLessThan(walkedBytes / 5);
        assertReachableIsExact(UPSTREAM, history.listReachable(tips));
    }

    @Test
    void onlyAncestorsAreTakenForFastForwards() throws IOException {
        List<ObjectId> line = new ArrayList<>(List.of(base));
        while (line.size() < 20) {
            line.add(history.createCommit(Map.of("a", "version " + line.size()), line.getLast()));
        }
        ObjectId sibling = history.createCommit(Map.of("b", "b"), line.get(9));
        fixture.push(UPSTREAM, "refs/heads/sibling", sibling);
        fixture.push(UPSTREAM, MAIN, line.getLast());
        RepositoryState state = readState(UPSTREAM);
        Map<ObjectId, NumberedObject> numbers = new HashMap<>(state.findReachable(line));
        numbers.putAll(state.findReachable(List.of(sibling)));

        for (ObjectId newId : numbers.keySet()) {
            RefEntry change = new RefEntry(MAIN, RefEntry.createRecord(newId, numbers.get(newId), state.getLoader()));
            Set<ObjectId> ancestors = history.listReachable(List.of(newId));
            numbers.forEach((oldId, oldTarget) -> assertThat(Replacement.areFastForwards(
                            new Graph(state.getLoader()), List.of(new Replacement(oldTarget, change))))
                    .isEqualTo(ancestors.contains(oldId)));
        }
    }

    @Test
    void randomChangesKeepReachabilityExact() throws IOException {
        pushBranches(fixture.store, BRANCH_COUNT);
        Random random = new Random(1);
        List<ObjectId> commits = new ArrayList<>(tips.subList(0, 6));
        Set<ObjectId> pushed = new HashSet<>();
        for (int step = 0; step < 120; step++) {
            ObjectId commit = commits.get(random.nextInt(commits.size()));
            ObjectId other = commits.get(random.nextInt(commits.size()));
            String tag = "refs/tags/t" + random.nextInt(3);
            String branch = getBranch(random.nextInt(6));
            switch (random.nextInt(8)) {
                case 0 ->
                    fixture.push(UPSTREAM, tag, history.createTag(history.createTag(commit, OBJ_COMMIT), OBJ_TAG));
                case 1 -> fixture.push(UPSTREAM, tag, history.createTag(history.getTree(commit), OBJ_TREE));
                case 2 ->
                    fixture.push(
                            UPSTREAM,
                            tag,
                            random.nextBoolean() ? history.getTree(commit) : history.createBlob("shared 0"));
                case 3 -> fixture.push(UPSTREAM, random.nextBoolean() ? tag : branch, ObjectId.zeroId());
                case 4 -> mergeOverlay(UPSTREAM);
                default -> {
                    // Unrelated commits introduce the same few blobs.
                    Map<String, String> files = Map.of("f" + random.nextInt(2), "shared " + random.nextInt(4));
                    commits.add(
                            commit.equals(other) || random.nextBoolean()
                                    ? history.createCommit(files, commit)
                                    : history.createCommit(files, commit, other));
                    fixture.push(UPSTREAM, branch, commits.getLast());
                }
            }
            pushed.addAll(history.listReachable(StoreFixture.listTips(fixture.store.open(UPSTREAM))));
            assertReachableIsExact(UPSTREAM, pushed);
        }
        assertThat(readState(UPSTREAM).hasReferenceCounts()).isTrue();
        assertThat(SnapshotInspector.hasExactCounts(readState(UPSTREAM))).isTrue();
    }

    @Test
    void deletionStaysExactAfterGcHasRemovedItsCommit() throws IOException {
        pushBranches(fixture.store, BRANCH_COUNT);
        fixture.push(UPSTREAM, getBranch(0), ObjectId.zeroId());

        assertThat(fixture.runMaintenance(UPSTREAM, MaintenanceTask.GC).removedObjectCount())
                .isEqualTo(3);

        assertReachableIsExact(UPSTREAM, history.listReachable(tips));
        mergeOverlay(UPSTREAM);
        assertThat(readState(UPSTREAM).hasReferenceCounts()).isTrue();
        assertThat(SnapshotInspector.hasExactCounts(readState(UPSTREAM))).isTrue();
        assertReachableIsExact(UPSTREAM, history.listReachable(tips));
    }

    @Test
    void forkSharesTheCountsAndDetachRebuildsThem() throws IOException {
        pushBranches(fixture.store, BRANCH_COUNT);
        fixture.store.fork(UPSTREAM, FORK);
        fixture.push(FORK, getBranch(0), ObjectId.zeroId());
        mergeOverlay(FORK);

        assertThat(getSnapshot(FORK).getCountBits())
                .isEqualTo(getSnapshot(UPSTREAM).getCountBits());
        assertReachableIsExact(UPSTREAM, history.listReachable(tips));
        assertReachableIsExact(FORK, history.listReachable(tips));

        fixture.runMaintenance(FORK, MaintenanceTask.DETACH);
        fixture.push(FORK, getBranch(1), ObjectId.zeroId());

        assertThat(readState(FORK).hasReferenceCounts()).isTrue();
        assertReachableIsExact(FORK, history.listReachable(tips));
    }

    @Test
    void snapshotOfClusterVersion3GetsCountsAtItsNextMerge() throws IOException {
        Tables tables = new Tables(
                fixture.chunks, fixture.objectIndex, StoreFixture.withClusterVersion(fixture.tables.metadata(), 3));
        try (RepositoryStore store = fixture.createStore(tables, false, ObjectHasher.DEFAULT)) {
            pushBranches(store, BRANCH_COUNT);
        }
        fixture.push(UPSTREAM, getBranch(0), ObjectId.zeroId());
        assertThat(readState(UPSTREAM).hasReferenceCounts()).isFalse();
        assertReachableIsExact(UPSTREAM, history.listReachable(tips));

        mergeOverlay(UPSTREAM);

        assertThat(readState(UPSTREAM).hasReferenceCounts()).isTrue();
        assertReachableIsExact(UPSTREAM, history.listReachable(tips));
    }

    @Test
    void lostCountsFailNoRequestAndTheNextMergeReplacesThem() throws IOException {
        pushBranches(fixture.store, BRANCH_COUNT);
        fixture.push(UPSTREAM, getBranch(0), ObjectId.zeroId());
        ChunkAddress.listKeys(ChunkAddress.listParts(getSnapshot(UPSTREAM).getCountBits()))
                .forEach(fixture.chunks.getValues()::remove);

        assertReachableIsExact(UPSTREAM, history.listReachable(tips));
        assertThat(fixture.runMaintenance(UPSTREAM, MaintenanceTask.VERIFY).affectedRepositories())
                .containsExactly(UPSTREAM);

        mergeOverlay(UPSTREAM);
        assertThat(SnapshotInspector.hasExactCounts(readState(UPSTREAM))).isTrue();
        assertThat(fixture.runMaintenance(UPSTREAM, MaintenanceTask.VERIFY).affectedRepositories())
                .isEmpty();
    }

    @Test
    void wrongCountLosesNoObjectAndVerifyRepairsIt() throws IOException {
        tips.add(history.createCommit(Map.of("b", "b"), base));
        fixture.push(UPSTREAM, "refs/heads/copy", tips.getFirst());
        pushBranches(fixture.store, BRANCH_COUNT);
        decrementCount(getBranch(0));
        fixture.push(UPSTREAM, getBranch(0), ObjectId.zeroId());
        assertThat(readState(UPSTREAM).hasWrongReferenceCounts()).isTrue();

        assertThat(fixture.runMaintenance(UPSTREAM, MaintenanceTask.GC).removedObjectCount())
                .isZero();
        assertThat(fixture.runMaintenance(UPSTREAM, MaintenanceTask.VERIFY).repairedRepositories())
                .containsExactly(UPSTREAM);

        assertReachableIsExact(UPSTREAM, history.listReachable(tips));
        fixture.assertCloneIsExact(UPSTREAM);
    }

    /** Pushes one branch for each of {@code branchCount} {@link #tips}, and creates those that are missing. */
    private void pushBranches(RepositoryStore store, int branchCount) throws IOException {
        while (tips.size() < branchCount) {
            tips.add(history.createCommit(Map.of("b", "branch " + tips.size()), base));
        }
        List<RefCommand> commands = IntStream.range(0, branchCount)
                .mapToObj(i -> new RefCommand(getBranch(i), ObjectId.zeroId(), tips.get(i)))
                .toList();
        assertThat(StoreFixture.pushCommands(
                        store.open(UPSTREAM), commands, history.createThinPack(tips, List.of(base))))
                .containsOnly(UPDATED);
    }

    private void mergeOverlay(RepositoryName name) {
        RepositoryState state = readState(name);
        assertThat(StagedRefs.writeOverlay(fixture.createServices(), state)
                        .addTo(state.startWrite())
                        .tryCommit())
                .isTrue();
    }

    private void decrementCount(String refName) {
        StoreServices services = fixture.createServices();
        RepositoryState state = readState(UPSTREAM);
        RefSnapshot.Builder snapshot = state.getRecord().getSharedRefs().toBuilder();
        ReferenceCounts counts = ReferenceCounts.read(state.getLoader(), snapshot.build());
        counts.addToCount(state.getRefs().find(refName).orElseThrow().record().getNumber(), -1);
        ChunkWriter writer = services.createChunkWriter(state.getLoader().getSnapshot());
        counts.writeTo(snapshot, writer);
        writer.flush();
        assertThat(state.replaceRecord(
                                state.startWrite(),
                                state.getRecord().toBuilder()
                                        .setSharedRefs(snapshot)
                                        .build())
                        .tryCommit())
                .isTrue();
    }

    /** Expects that a cold store knows, of {@code candidates}, exactly those that the refs reach. */
    private void assertReachableIsExact(RepositoryName name, Set<ObjectId> candidates) throws IOException {
        try (RepositoryStore store = fixture.createColdStore()) {
            Repository repository = store.open(name);
            Set<ObjectId> expected = history.listReachable(StoreFixture.listTips(repository));
            assertThat(Set.copyOf(repository.findReachable(List.copyOf(candidates))))
                    .isEqualTo(expected);
        }
    }

    private double measureReadBytes(Runnable reader) {
        double startBytes =
                fixture.metrics.counter("packtable.chunk.read.bytes").count();
        reader.run();
        return fixture.metrics.counter("packtable.chunk.read.bytes").count() - startBytes;
    }

    private RefSnapshot getSnapshot(RepositoryName name) {
        return readState(name).getRecord().getSharedRefs();
    }

    /** Reads through empty caches. */
    private RepositoryState readState(RepositoryName name) {
        return RepositoryState.read(fixture.createServices(), fixture.getMemberId(name))
                .orElseThrow();
    }

    private static String getBranch(int index) {
        return "refs/heads/b" + index;
    }
}
