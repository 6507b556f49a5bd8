package dev.packtable.store;

import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Random pushes, forks, deletes and maintenance. Every fetch must send exactly the difference that JGit computes. */
class RandomOperationsTest {
    private final List<ObjectId> commits = new ArrayList<>();
    private final List<RepositoryName> names = new ArrayList<>(List.of(UPSTREAM));
    private StoreFixture fixture;
    private Random random;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void fetchesAreExact(int seed, @TempDir Path directory) throws IOException {
        fixture = new StoreFixture(directory);
        random = new Random(seed);
        createHistory();
        for (int step = 0; step < 120; step++) {
            RepositoryName name = pickRandom(names);
            switch (random.nextInt(16)) {
                case 0 -> createFork(name, step);
                case 1 -> deleteRepository(name);
                case 2 -> fixture.runMaintenance(name, pickRandom(List.of(MaintenanceTask.values())));
                case 3 -> fixture.push(name, "refs/heads/b" + random.nextInt(3), ObjectId.zeroId());
                case 4 -> fixture.push(name, "refs/tags/t" + random.nextInt(4), createTagTarget());
                case 5 -> fixture.push(name, "refs/pull/" + random.nextInt(3), pickRandom(commits));
                default ->
                    fixture.push(
                            name,
                            random.nextBoolean() ? MAIN : "refs/heads/b" + random.nextInt(3),
                            commits.get(step + random.nextInt(20)));
            }
            checkRandomFetch(fixture.store.open(pickRandom(names)));
        }
        for (RepositoryName name : names) {
            assertThat(fixture.runMaintenance(name, MaintenanceTask.GC, MaintenanceTask.VERIFY)
                            .affectedRepositories())
                    .isEmpty();
            fixture.assertCloneIsExact(name);
            assertThat(fixture.getObjectCount(name))
                    .isEqualTo(listPoolObjects(name).size());
        }
    }

    private void createHistory() throws IOException {
        commits.add(fixture.history.createRandomCommit(random));
        while (commits.size() < 140) {
            List<ObjectId> recent = commits.subList(Math.max(0, commits.size() - 4), commits.size());
            ObjectId[] parents = Stream.generate(() -> pickRandom(recent))
                    .limit(pickRandom(List.of(1, 1, 1, 1, 1, 1, 2, 2, 3)))
                    .distinct()
                    .toArray(ObjectId[]::new);
            commits.add(
                    fixture.history.createRandomCommit(random, random.nextInt(40) == 0 ? new ObjectId[0] : parents));
        }
    }

    private void createFork(RepositoryName parent, int step) {
        RepositoryName name = new RepositoryName("test/fork" + step);
        fixture.store.fork(parent, name);
        fixture.store.updateSettings(
                name, _ -> new RepositorySettings(name, "main", false, true, List.of(), List.of()));
        names.add(name);
    }

    private void deleteRepository(RepositoryName name) {
        if (names.size() > 2) {
            fixture.store.delete(name);
            names.remove(name);
        }
    }

    private ObjectId createTagTarget() throws IOException {
        ObjectId commit = pickRandom(commits);
        int type = pickRandom(List.of(OBJ_COMMIT, OBJ_TREE, OBJ_BLOB));
        ObjectId target = switch (type) {
            case OBJ_COMMIT -> commit;
            case OBJ_TREE -> fixture.history.getTree(commit);
            default -> fixture.history.createBlob("blob " + random.nextInt(3));
        };
        for (int i = random.nextInt(3); i > 0; i--, type = OBJ_TAG) {
            target = fixture.history.createTag(target, type);
        }
        return target;
    }

    private void checkRandomFetch(Repository repository) throws IOException {
        Set<ObjectId> reachable = fixture.history.listReachable(StoreFixture.listTips(repository));
        List<ObjectId> known = commits.stream().filter(reachable::contains).toList();
        assertThat(repository.findReachable(commits)).isEqualTo(Set.copyOf(known));
        if (known.isEmpty()) {
            return;
        }
        List<ObjectId> wants = List.of(pickRandom(known), pickRandom(known));
        List<ObjectId> haves = Stream.generate(() -> pickRandom(commits))
                .limit(random.nextInt(3))
                .toList();
        Set<ObjectId> expected = fixture.history.listReachable(wants);
        expected.removeAll(fixture.history.listReachable(
                haves.stream().filter(reachable::contains).toList()));
        boolean isThin = random.nextBoolean();
        byte[] pack = StoreFixture.writePack(
                repository,
                new FetchRequest(
                        wants,
                        haves,
                        List.of(),
                        new Deepen.None(),
                        ObjectFilter.NONE,
                        isThin,
                        random.nextBoolean(),
                        false));
        assertThat(Set.copyOf(fixture.history.indexPack(pack, isThin ? haves : List.of())))
                .isEqualTo(expected);
    }

    private Set<ObjectId> listPoolObjects(RepositoryName member) throws IOException {
        String poolId = fixture.store.open(member).getPoolStatistics().id();
        return fixture.history.listReachable(names.stream()
                .map(fixture.store::open)
                .filter(repository -> repository.getPoolStatistics().id().equals(poolId))
                .flatMap(repository -> StoreFixture.listTips(repository).stream())
                .toList());
    }

    private <T> T pickRandom(List<T> items) {
        return items.get(random.nextInt(items.size()));
    }
}
