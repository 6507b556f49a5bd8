package dev.packtable.chaos.workload;

import static org.eclipse.jgit.lib.Constants.R_HEADS;

import dev.packtable.chaos.record.Outcome;
import dev.packtable.chaos.record.RefChange;
import dev.packtable.chaos.record.Response;
import dev.packtable.testkit.process.Parallel;
import dev.packtable.testkit.process.Timing;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Requests that must succeed on a cluster with a quorum. Each is retried while it is refused or unanswered, and throws
 * {@link IOException} on any other failure or after {@link #TIMEOUT}. Not thread-safe, except for the clones.
 */
public final class Probes {
    /** The limit on each step of a recovery. */
    public static final Duration TIMEOUT = Duration.ofMinutes(2);

    /** A blob of this size is stored in a chunk of the content table, not inline. */
    public static final int LARGE_BLOB_BYTES = 200 << 10;

    private static final int INITIAL_COMMIT_COUNT = 100;
    private static final int BURST_PUSH_COUNT = 500;

    private final List<RecordingClient> clients;
    private final WorkloadState state;
    private final Transfers transfers;
    private final RandomGenerator random;
    private final AtomicInteger nextClientIndex = new AtomicInteger();

    Probes(List<RecordingClient> clients, WorkloadState state, Transfers transfers, RandomGenerator random) {
        this.clients = clients;
        this.state = state;
        this.transfers = transfers;
        this.random = random;
    }

    /** Creates the repositories that the clients start from. */
    public void createRepositories() throws IOException {
        for (String name : WorkloadState.PERMANENT_NAMES) {
            if (sendUntilAnswered(client -> client.listRefs(name, RecordingClient.Listing.REST), Outcome.NOT_FOUND)
                    .hasSucceeded()) {
                throw new IOException(name + " already exists; a cluster can be used for only one run");
            }
            GeneratedCommit tip = GeneratedCommit.NONE;
            for (int index = 0; index < INITIAL_COMMIT_COUNT; index++) {
                tip = state.createCommit(tip, random);
            }
            importRepository(name, Push.ofCommits(WorkloadState.MAIN, RefChange.ZERO_ID, tip, GeneratedCommit.NONE));
        }
        CurrentTipBranch.createBranch(this);
    }

    /** Requires that a call with {@code on_current_tip} succeeds, and then records all commits of its branch. */
    public void readCurrentTipBranch() throws IOException {
        sendUntilAnswered(CurrentTipBranch::sendCommit);
        sendUntilAnswered(CurrentTipBranch::readCommits);
    }

    /** Creates a repository that the clients do not use, with {@code blobCount} incompressible blobs. */
    public void importBlobs(String name, int blobCount, int blobBytes) throws IOException {
        importRepository(name, Push.ofBlobs(WorkloadState.MAIN, blobCount, blobBytes, random));
    }

    /** Creates an empty repository in a new pool, and returns a single attempt to push a large blob to it. */
    public Supplier<Response> prepareImport(String name) throws IOException {
        sendUntilAnswered(client -> client.createRepository(name), Outcome.CONFLICT);
        RecordingClient client = clients.getFirst();
        client.listRefs(name, RecordingClient.Listing.RECEIVE_PACK);
        Push push = Push.ofBlobs(WorkloadState.MAIN, 1, LARGE_BLOB_BYTES, random);
        return () -> client.sendPush(name, push);
    }

    public void pushThroughEachFrontend() throws IOException {
        Parallel.forEach(Workload.groupFrontends(clients), group -> {
            for (RecordingClient client : group) {
                Function<RecordingClient, Response> push =
                        _ -> preparePush(client, R_HEADS + group.getFirst().getFrontendId())
                                .get();
                // A client can delete the branch, and with it the push's parent. The history checker requires that
                // cause.
                if (sendUntilAnswered(push, Outcome.CONFLICT, Outcome.UNREACHABLE)
                                .outcome()
                        == Outcome.UNREACHABLE) {
                    sendUntilAnswered(push, Outcome.CONFLICT);
                }
            }
        });
    }

    /** Creates a repository, and returns more racing pushes and listings than the first front end can queue. */
    public List<Supplier<Response>> prepareBurst(String name) throws IOException {
        GeneratedCommit base = importCommits(name, 1);
        RecordingClient client = clients.getFirst();
        List<Supplier<Response>> requests = new ArrayList<>();
        for (int index = 0; index < BURST_PUSH_COUNT; index++) {
            Push push = Push.ofCommits(WorkloadState.MAIN, base.id, new GeneratedCommit(base, random), base);
            requests.add(() -> client.sendPush(name, push));
            for (RecordingClient.Listing listing : RecordingClient.Listing.values()) {
                requests.add(() -> client.listRefs(name, listing));
            }
        }
        return requests;
    }

    /** Records the requests of a {@link StaleReadProbe} on a new repository. */
    public void probeStaleReads() throws IOException {
        String name = "bulk/stale-read-" + HexFormat.of().toHexDigits(random.nextInt());
        new StaleReadProbe(clients, name, random).runTrials(importCommits(name, StaleReadProbe.TRIAL_COUNT));
    }

    /** Exports and imports a new fork network. It uses the first front end, which has the default request timeout. */
    public void transferNetwork() throws IOException {
        if (!new ForkNetworkRound(List.of(clients.getFirst()), transfers, random).runTransferRound()) {
            throw new IOException("a request or command failed without a fault; the history has its error");
        }
    }

    /** Takes a pull request through the first front end, which has the default request timeout. */
    public void mergePullRequest() throws IOException {
        if (!new PullRequestRound(List.of(clients.getFirst()), random).runRound()) {
            throw new IOException("a request failed without a fault; the history has its error");
        }
    }

    /** Restores a repository and a ref through the first front end, which has the default request timeout. */
    public void undoChanges() throws IOException {
        if (!new UndoRound(List.of(clients.getFirst()), random, _ -> true).runRound()) {
            throw new IOException("a request failed without a fault; the history has its error");
        }
    }

    /** Lists refs now, and returns a single attempt to push a new commit through the front end. */
    public Supplier<Response> preparePush(String frontendId) {
        RecordingClient client = clients.stream()
                .filter(candidate -> candidate.getFrontendId().equals(frontendId))
                .findFirst()
                .orElseThrow();
        return preparePush(client, R_HEADS + frontendId);
    }

    private Supplier<Response> preparePush(RecordingClient client, String branch) {
        String name = WorkloadState.PERMANENT_NAMES.getLast();
        Response listing = client.listRefs(name, RecordingClient.Listing.RECEIVE_PACK);
        if (!listing.hasSucceeded()) {
            return () -> listing;
        }
        String oldId = listing.refs().getOrDefault(branch, RefChange.ZERO_ID);
        GeneratedCommit base = state.getCommit(oldId);
        Push push = Push.ofCommits(branch, oldId, state.createCommit(base, random), base);
        return () -> client.sendPush(name, push);
    }

    /** Clones the repository and reads its ref log. Returns false if it does not exist. No client may be changing it. */
    public boolean cloneRepository(String name) throws IOException {
        Response listing =
                sendUntilAnswered(client -> client.listRefs(name, RecordingClient.Listing.LS_REFS), Outcome.NOT_FOUND);
        if (!listing.refs().isEmpty()) {
            sendUntilAnswered(client -> client.cloneRepository(name, listing.refs()));
            sendUntilAnswered(client -> client.readRefLog(name));
        }
        return listing.hasSucceeded();
    }

    /**
     * Runs {@code verify} on the repository's pool, and returns the number of copies that were missing or corrupt. It is
     * not retried, because an unanswered attempt could repair copies without reporting them.
     */
    public long verifyPool(String name) throws IOException {
        AtomicLong repairedCount = new AtomicLong();
        Response response = clients.getFirst()
                .runMaintenance(
                        name,
                        List.of("verify"),
                        report -> repairedCount.set(
                                report.required("repaired_copy_count").asLong()));
        if (!response.hasSucceeded()) {
            throw createFailure(response);
        }
        return repairedCount.get();
    }

    /** Runs {@code verify} on the last front end, which has the smallest cache. */
    public void verifyPoolWithSmallCache(String name) throws IOException {
        sendUntilAnswered(_ -> clients.getLast().runMaintenance(name, List.of("verify"), _ -> {}));
    }

    /** Returns the tip of a new repository whose commits the clients do not know. */
    private GeneratedCommit importCommits(String name, int commitCount) throws IOException {
        GeneratedCommit tip = GeneratedCommit.NONE;
        for (int index = 0; index < commitCount; index++) {
            tip = new GeneratedCommit(tip, random);
        }
        importRepository(name, Push.ofCommits(WorkloadState.MAIN, RefChange.ZERO_ID, tip, GeneratedCommit.NONE));
        return tip;
    }

    static IOException createFailure(Response response) {
        return new IOException(
                "a request that must succeed ended with " + response.outcome() + ": " + response.detail());
    }

    private void importRepository(String name, Push push) throws IOException {
        sendUntilAnswered(client -> client.createRepository(name), Outcome.CONFLICT);
        sendUntilAnswered(client -> client.sendPush(name, push), Outcome.CONFLICT);
    }

    Response sendUntilAnswered(Function<RecordingClient, Response> request, Outcome... toleratedOutcomes)
            throws IOException {
        long startNanos = System.nanoTime();
        while (true) {
            Response response = request.apply(clients.get(nextClientIndex.getAndIncrement() % clients.size()));
            Outcome outcome = response.outcome();
            if (outcome == Outcome.OK || List.of(toleratedOutcomes).contains(outcome)) {
                return response;
            }
            if ((!outcome.isUnavailable() && outcome != Outcome.PREEMPTED)
                    || System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
                throw createFailure(response);
            }
            Timing.sleep(Duration.ofMillis(200));
        }
    }
}
