package dev.packtable.chaos;

import dev.packtable.chaos.record.HistoryFile;
import dev.packtable.chaos.record.Invariant;
import dev.packtable.chaos.record.Outcome;
import dev.packtable.chaos.record.Request;
import dev.packtable.chaos.record.Response;
import dev.packtable.chaos.workload.Backups;
import dev.packtable.chaos.workload.Probes;
import dev.packtable.chaos.workload.Workload;
import dev.packtable.testkit.process.Parallel;
import dev.packtable.testkit.process.Progress;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The checks that follow the last fault and need only a client's view of the cluster. Each is recorded in the history. */
final class Audit {
    private static final int FRONTENDS_PER_THREAD = 10;

    private final long seed;
    private final Path historyPath;
    private final HistoryFile history;
    private final Workload workload;
    private final Probes probes;

    Audit(long seed, Path historyPath, HistoryFile history, Workload workload, Probes probes) {
        this.seed = seed;
        this.historyPath = historyPath;
        this.history = history;
        this.workload = workload;
        this.probes = probes;
    }

    /** Clones every name that the history mentions, and returns those that exist. */
    Set<String> cloneRepositories(int frontendCount) {
        Set<String> existingNames = new ConcurrentSkipListSet<>();
        assertStep(Invariant.REACHABLE_HISTORY_READABLE, "every repository can be cloned", () -> {
            List<String> names = listRecordedNames();
            Parallel.forEachIndex(Math.ceilDiv(frontendCount, FRONTENDS_PER_THREAD), names.size(), index -> {
                if (probes.cloneRepository(names.get(index))) {
                    existingNames.add(names.get(index));
                }
            });
        });
        return existingNames;
    }

    /** Requires a success of each kind of request whose failures a fault excuses. */
    void checkRequests() {
        assertStep(Invariant.CLUSTER_RECOVERS, "refs can be read right after each update", probes::probeStaleReads);
        assertStep(Invariant.TRANSFERS_COMPLETE, "an export and an import succeed", probes::transferNetwork);
        assertStep(Invariant.CLUSTER_RECOVERS, "a pull request can be merged", probes::mergePullRequest);
        assertStep(Invariant.DELETIONS_RESTORABLE, "a repository and a ref can be restored", probes::undoChanges);
        assertStep(
                Invariant.COMMITS_APPLY_ONCE,
                "the shared branch accepts a commit and can be read",
                probes::readCurrentTipBranch);
        assertStep(
                Invariant.EVENTS_COMPLETE,
                "the event feed can be read to its end",
                () -> recordInterval(new Request.DrainEvents(), workload::drainFeed));
    }

    void checkBackups(Backups backups, RandomGenerator random) {
        assertStep(Invariant.BACKUPS_COMPLETE, "backups can be taken, verified and restored", () -> {
            for (String snapshotId : backups.finishBackup(random)) {
                recordInterval(new Request.RestoreBackup(snapshotId), () -> backups.restoreSnapshot(snapshotId));
            }
        });
    }

    /** Runs {@code step}, records its failure as a violation of {@code invariant}, and returns whether it succeeded. */
    boolean assertStep(Invariant invariant, String description, Parallel.Task step) {
        Progress.log("seed %d: checking that %s", seed, description);
        return recordStep(new Request.Assertion(invariant, description), Outcome.UNEXPECTED_ERROR, step)
                .hasSucceeded();
    }

    /** The enclosing assertion reports a failure of {@code step}. */
    private void recordInterval(Request request, Parallel.Task step) throws IOException {
        Response response = recordStep(request, Outcome.UNKNOWN, step);
        if (!response.hasSucceeded()) {
            throw new IOException(response.detail());
        }
    }

    private Response recordStep(Request request, Outcome failureOutcome, Parallel.Task step) {
        return history.recordOperation("test", request, () -> {
            try {
                step.run();
                return Response.OK;
            } catch (IOException e) {
                return Response.of(failureOutcome, e.toString());
            }
        });
    }

    private List<String> listRecordedNames() throws IOException {
        return HistoryFile.readOperations(historyPath).stream()
                .flatMap(operation -> operation.request() instanceof Request.OnRepository request
                        ? Stream.of(request.repository())
                        : Stream.empty())
                .distinct()
                .toList();
    }
}
