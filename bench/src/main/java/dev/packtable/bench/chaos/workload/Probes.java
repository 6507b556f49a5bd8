package dev.packtable.bench.chaos.workload;

import static org.eclipse.jgit.lib.Constants.R_HEADS;

import dev.packtable.bench.chaos.record.Outcome;
import dev.packtable.bench.chaos.record.RefChange;
import dev.packtable.bench.chaos.record.Response;
import dev.packtable.bench.process.Timing;
import java.io.IOException;
import java.time.Duration;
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

    private static final int INITIAL_COMMIT_COUNT = 100;

    private final List<RecordingClient> clients;
    private final Catalog catalog;
    private final RandomGenerator random;
    private final AtomicInteger nextClientIndex = new AtomicInteger();

    Probes(List<RecordingClient> clients, Catalog catalog, RandomGenerator random) {
        this.clients = clients;
        this.catalog = catalog;
        this.random = random;
    }

    /** Creates the repositories that the clients start from. */
    public void createRepositories() throws IOException {
        for (String name : Catalog.PERMANENT_NAMES) {
            GeneratedCommit tip = GeneratedCommit.NONE;
            for (int index = 0; index < INITIAL_COMMIT_COUNT; index++) {
                tip = catalog.createCommit(tip, random);
            }
            importRepository(name, Push.ofCommits(Catalog.MAIN, RefChange.ZERO_ID, tip, GeneratedCommit.NONE));
        }
    }

    /** Creates a repository that the clients do not use, with {@code blobCount} incompressible blobs. */
    public void importBlobs(String name, int blobCount, int blobBytes) throws IOException {
        importRepository(name, Push.ofBlobs(Catalog.MAIN, blobCount, blobBytes, random));
    }

    public void pushThroughEachFrontend() throws IOException {
        for (RecordingClient client : clients) {
            sendUntilAnswered(_ -> preparePush(client.getFrontendId()).get(), Outcome.CONFLICT);
        }
    }

    /** Lists refs now, and returns a single attempt to push a new commit through the front end. */
    public Supplier<Response> preparePush(String frontendId) {
        RecordingClient client = clients.stream()
                .filter(candidate -> candidate.getFrontendId().equals(frontendId))
                .findFirst()
                .orElseThrow();
        String name = Catalog.PERMANENT_NAMES.getLast();
        String branch = R_HEADS + frontendId;
        Response listing = client.listRefs(name, RecordingClient.Listing.RECEIVE_PACK);
        if (!listing.hasSucceeded()) {
            return () -> listing;
        }
        String oldId = listing.refs().getOrDefault(branch, RefChange.ZERO_ID);
        GeneratedCommit base = catalog.getCommit(oldId);
        Push push = Push.ofCommits(branch, oldId, catalog.createCommit(base, random), base);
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

    /** Runs {@code verify} on the repository's pool, and returns the number of copies that were missing or corrupt. */
    public long verifyPool(String name) throws IOException {
        AtomicLong repairedCount = new AtomicLong();
        sendUntilAnswered(client -> client.runMaintenance(
                name,
                List.of("verify"),
                report ->
                        repairedCount.set(report.required("repaired_copy_count").asLong())));
        return repairedCount.get();
    }

    private void importRepository(String name, Push push) throws IOException {
        sendUntilAnswered(client -> client.createRepository(name), Outcome.CONFLICT);
        sendUntilAnswered(client -> client.sendPush(name, push), Outcome.CONFLICT);
    }

    private Response sendUntilAnswered(Function<RecordingClient, Response> request, Outcome... toleratedOutcomes)
            throws IOException {
        long startNanos = System.nanoTime();
        while (true) {
            Response response = request.apply(clients.get(nextClientIndex.getAndIncrement() % clients.size()));
            Outcome outcome = response.outcome();
            if (outcome == Outcome.OK || List.of(toleratedOutcomes).contains(outcome)) {
                return response;
            }
            if ((outcome != Outcome.REFUSED && outcome != Outcome.UNKNOWN)
                    || System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
                throw new IOException("a request that must succeed ended with " + outcome + ": " + response.detail());
            }
            Timing.sleep(Duration.ofMillis(200));
        }
    }
}
