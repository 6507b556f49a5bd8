package dev.packtable.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.RepositoryName;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random histories and random requests, with the newest git's server as the oracle; {@link ClientPair} has the assertions.
 * For a longer run, pass {@code -Ddifferential.firstSeed=N -Ddifferential.seedCount=M}. A failed seed leaves its
 * repositories and packet traces in its temporary directory.
 */
@Tag("long")
class DifferentialTest {
    private static final int ROUND_COUNT = 4;
    private static final int CLIENT_COUNT = 8;
    private static final int SHALLOW_ROUND_COUNT = 8;
    private static final int SHALLOW_CLIENT_COUNT = 3;
    private static final int STEPS_PER_ROUND = 20;
    private static final List<String> FILTERS =
            List.of("blob:none", "blob:limit=150", "blob:limit=400", "tree:0", "tree:1", "tree:2", "tree:3");

    static IntStream listSeeds() {
        int firstSeed = Integer.getInteger("differential.firstSeed", 1);
        return IntStream.range(firstSeed, firstSeed + Integer.getInteger("differential.seedCount", 6));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void clientsEndAsWithStockGit(int seed, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws Exception {
        Random random = Random.from(new SplittableRandom(seed));
        List<Frontend> frontends = List.of(
                TestCluster.getShared().getFrontend(0), TestCluster.getShared().getFrontend(1));
        Frontend writer = frontends.getFirst();
        RepositoryName sibling = writer.createRepository();
        RepositoryName repository = writer.createFork(sibling);
        writer.getApi().updateRepository(repository, Map.of("allow_force_push", true, "default_branch", "main"));
        GitClient oracle = GitClient.initBare(directory.resolve("oracle.git"), Protocol.V2);
        GitClient siblingSource = GitClient.initBare(directory.resolve("sibling.git"), Protocol.V2);
        RandomHistory history = new RandomHistory(random);
        history.grow(STEPS_PER_ROUND);
        List<ClientPair> clients = new ArrayList<>();
        int comparisonCount = 0;

        for (int round = 0; round < ROUND_COUNT; round++) {
            oracle.setRefs(history.getRefs());
            // Stock git would acknowledge and serve what a force push made unreachable, which packtable must not.
            oracle.run("repack", "-a", "-d", "--window=0", "--no-write-bitmap-index");
            oracle.run("push", "--force", writer.getGitUrl(repository), history.pickBranch());
            oracle.run("push", "--mirror", writer.getGitUrl(repository));
            while (clients.size() < CLIENT_COUNT) {
                GitClient server = pickProtocol(oracle, random);
                clients.add(
                        new ClientPair(server, frontends.get(random.nextInt(2)).getGitUrl(repository)));
            }
            Map<ClientPair, List<String>> requests = new LinkedHashMap<>();
            clients.forEach(pair -> requests.put(
                    pair,
                    pair.isCloned() ? pickFetchOptions(random, history, pair) : pickCloneOptions(random, history)));

            // The sibling is one round ahead: the pool holds objects that must not be sent, and that are pushed again.
            history.grow(STEPS_PER_ROUND);
            siblingSource.setRefs(history.getRefs());
            siblingSource.run("push", writer.getGitUrl(sibling), history.pickBranch() + ":refs/heads/round-" + round);
            if (random.nextBoolean()) {
                writer.runMaintenance(repository, random.nextBoolean() ? MaintenanceTask.COMPACT : MaintenanceTask.GC);
            }

            // A request that fails against stock git may have changed its client, so that pair is replaced.
            clients.removeIf(pair -> !pair.tryTransferAndCompare(requests.get(pair)));
            comparisonCount += clients.size();
        }
        assertThat(comparisonCount).isGreaterThan(ROUND_COUNT * CLIENT_COUNT / 2);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void shallowBoundariesMoveAsWithStockGit(int seed, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws Exception {
        Random random = Random.from(new SplittableRandom(-seed));
        GitClient oracle = TestClients.useNewestGit(GitClient.initBare(directory.resolve("oracle.git"), Protocol.V2));
        Frontend frontend = TestCluster.getShared().getFrontend(0);
        RepositoryName repository = frontend.createRepository();
        frontend.getApi().updateRepository(repository, Map.of("allow_force_push", true, "default_branch", "main"));
        RandomHistory history = new RandomHistory(random);
        history.grow(2 * STEPS_PER_ROUND);
        List<ClientPair> clients = new ArrayList<>();
        int comparisonCount = 0;
        for (int round = 0; round < SHALLOW_ROUND_COUNT; round++) {
            if (round % 2 == 0) {
                history.grow(STEPS_PER_ROUND / 2);
                oracle.setRefs(history.getRefs());
                oracle.run("repack", "-a", "-d", "--window=0", "--no-write-bitmap-index");
                oracle.run("push", "--mirror", frontend.getGitUrl(repository));
            }
            while (clients.size() < SHALLOW_CLIENT_COUNT) {
                clients.add(new ClientPair(pickProtocol(oracle, random), frontend.getGitUrl(repository)));
            }
            clients.removeIf(pair -> !pair.tryTransferAndCompare(pickBoundaryChange(random, history, pair)));
            comparisonCount += clients.size();
        }
        assertThat(comparisonCount).isGreaterThan(SHALLOW_ROUND_COUNT * SHALLOW_CLIENT_COUNT / 2);
    }

    private static GitClient pickProtocol(GitClient oracle, Random random) {
        return TestClients.useNewestGit(
                new GitClient(oracle.directory(), random.nextBoolean() ? Protocol.V0 : Protocol.V2, Map.of()));
    }

    private static List<String> pickBoundaryChange(Random random, RandomHistory history, ClientPair pair) {
        if (!pair.isCloned()) {
            return List.of(
                    pickShallowOption(random, history),
                    random.nextBoolean() ? "--single-branch" : "--no-single-branch");
        }
        return switch (pair.isShallow() ? random.nextInt(8) : -1) {
            case 0, 1, 2 -> List.of("--deepen=" + random.nextInt(1, 4));
            case 3 -> List.of("--unshallow");
            case 4, 5 -> List.of();
            default -> List.of(pickShallowOption(random, history));
        };
    }

    private static List<String> pickCloneOptions(Random random, RandomHistory history) {
        List<String> options = new ArrayList<>(List.of(
                "--branch=" + history.pickBranch(), random.nextBoolean() ? "--single-branch" : "--no-single-branch"));
        if (random.nextBoolean()) {
            options.add(pickShallowOption(random, history));
        }
        if (random.nextInt(3) == 0) {
            options.add("--filter=" + FILTERS.get(random.nextInt(FILTERS.size())));
        }
        if (random.nextInt(4) == 0) {
            options.add("--no-tags");
        }
        return options;
    }

    private static List<String> pickFetchOptions(Random random, RandomHistory history, ClientPair pair) {
        return switch (random.nextInt(8)) {
            case 0 -> List.of(pickShallowOption(random, history));
            case 1 -> pair.isShallow() ? List.of("--deepen=" + random.nextInt(1, 4)) : List.of();
            case 2 -> pair.isShallow() ? List.of("--unshallow") : List.of();
            case 3 -> List.of("--tags");
            case 4 -> List.of("+" + history.pickBranch() + ":refs/remotes/extra/branch");
            default -> List.of();
        };
    }

    private static String pickShallowOption(Random random, RandomHistory history) {
        return switch (random.nextInt(4)) {
            case 0 -> "--shallow-since=" + history.pickTime();
            case 1 -> "--shallow-exclude=" + history.pickBranch();
            default -> "--depth=" + random.nextInt(1, 7);
        };
    }
}
