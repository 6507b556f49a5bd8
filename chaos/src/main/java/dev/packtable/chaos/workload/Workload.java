package dev.packtable.chaos.workload;

import dev.packtable.chaos.record.HistoryFile;
import dev.packtable.testkit.cluster.LocalCluster;
import dev.packtable.testkit.cluster.SshIdentity;
import dev.packtable.testkit.process.Parallel;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;

/**
 * Closed-loop clients. Each is bound to a group of front ends, so a front end that hangs does not stop the load on the
 * other groups. In a small cluster, each front end is a group.
 */
public final class Workload implements AutoCloseable {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration MAX_THINK_TIME = Duration.ofMillis(300);
    private static final Duration MAX_PULL_REQUEST_INTERVAL = Duration.ofSeconds(3);
    private static final Duration MAX_UNDO_INTERVAL = Duration.ofSeconds(3);
    private static final Duration MAX_CURRENT_TIP_INTERVAL = Duration.ofSeconds(2);
    private static final Duration MAX_BUSY_REPOSITORY_INTERVAL = Duration.ofSeconds(20);
    private static final Duration MAX_BACKUP_INTERVAL = Duration.ofSeconds(90);
    private static final int MAX_CONCURRENT_REQUEST_COUNT = 8;

    /** The cost of checking a history is exponential in the number of concurrent writes. */
    private static final int MAX_GROUP_COUNT = 8;

    private interface Round {
        void runRound(RecordingClient client, RandomGenerator random) throws IOException;
    }

    private final TargetCluster cluster;
    private final FeedConsumer feedConsumer = new FeedConsumer();
    private final WorkloadState state;
    private final List<RecordingClient> clients;
    private final SplittableRandom seeds;
    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final Map<RecordingClient, Semaphore> concurrentRequests = new ConcurrentHashMap<>();
    private final Queue<Exception> failures = new ConcurrentLinkedQueue<>();
    private final CountDownLatch stopSignal = new CountDownLatch(1);

    public Workload(TargetCluster cluster, HistoryFile history, SplittableRandom seeds, int textBlobBytes) {
        this.cluster = cluster;
        state = new WorkloadState(textBlobBytes);
        this.seeds = seeds;
        clients = cluster.frontends().entrySet().stream()
                .map(frontend -> new RecordingClient(
                        frontend.getKey(), frontend.getValue().withTimeout(REQUEST_TIMEOUT), history))
                .toList();
    }

    /** Returns requests for the thread that injects faults. */
    public Probes createProbes() {
        return new Probes(clients, state, new Transfers(cluster), seeds.split());
    }

    /** Requires {@link Probes#createRepositories}. */
    public void startClients(int clientsPerGroup) {
        startClients(clientsPerGroup, (client, random) -> ClientRound.runRound(this, client, random));
    }

    private void startClients(int clientsPerGroup, Round round) {
        for (List<RecordingClient> group : groupFrontends(clients)) {
            for (int index = 0; index < clientsPerGroup; index++) {
                startClient(group, MAX_THINK_TIME, round);
            }
        }
    }

    private void startClient(List<RecordingClient> group, Duration maxThinkTime, Round round) {
        SplittableRandom random = seeds.split();
        startTask(() -> {
            for (int roundIndex = 0; !awaitStop(random.nextLong(maxThinkTime.toMillis())); roundIndex++) {
                round.runRound(group.get(roundIndex % group.size()), random);
            }
        });
    }

    /** Returns whether the clients were stopped within {@code timeoutMillis}. */
    private boolean awaitStop(long timeoutMillis) throws InterruptedIOException {
        try {
            return stopSignal.await(timeoutMillis, TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("a client was interrupted between its rounds");
        }
    }

    /** Adds one client each for fork networks, pull requests, restores, static packs and the event feed. They use all front ends. */
    public void startForgeClients() {
        startClient(
                clients,
                MAX_THINK_TIME,
                (_, random) -> new ForkNetworkRound(clients, new Transfers(cluster), random).runRound());
        startClient(
                clients, MAX_PULL_REQUEST_INTERVAL, (_, random) -> new PullRequestRound(clients, random).runRound());
        startClient(
                clients, MAX_UNDO_INTERVAL, (_, random) -> new UndoRound(clients, random, this::awaitStop).runRound());
        startClient(clients, MAX_THINK_TIME, this::cloneWithStaticPack);
        // Page sizes are log-uniform, so that many pages end between the events of one repository.
        startClient(
                clients,
                MAX_THINK_TIME,
                (client, random) ->
                        feedConsumer.readPage(client, (int) Math.pow(FeedConsumer.MAX_PAGE_SIZE, random.nextDouble())));
    }

    /** Only a full clone over HTTP in protocol v2 gets a static pack, and the other clients make few of those. */
    private void cloneWithStaticPack(RecordingClient client, RandomGenerator random) throws IOException {
        try (StockGitClient git = new StockGitClient(client, state, state.selectName(random), 2, null)) {
            git.cloneRepository(CloneFilter.NONE);
        }
    }

    /** Adds one client per group that commits with {@code on_current_tip}. Requires {@link Probes#createRepositories}. */
    public void startCurrentTipClients() {
        for (List<RecordingClient> group : groupFrontends(clients)) {
            startClient(group, MAX_CURRENT_TIP_INTERVAL, (client, _) -> CurrentTipBranch.sendCommits(client));
        }
    }

    /** Adds the clients of one heavy tenant, whose repository an operator limits. */
    public void startHeavyTenant() {
        startClient(
                clients,
                MAX_THINK_TIME,
                (client, random) -> new HeavyTenantRound(clients, random, this::awaitStop).runRound(client));
    }

    /** Adds one client that keeps one repository after another busy. */
    public void startBusyRepositoryClient() {
        startClient(
                clients,
                MAX_BUSY_REPOSITORY_INTERVAL,
                (_, random) -> new BusyRepositoryRound(clients, random, this::awaitStop).runRound());
    }

    /** Adds one client that takes snapshots. Nothing else may use {@code backups} until {@link #stopClients}. */
    public void startBackupClient(Backups backups) {
        startClient(clients, MAX_BACKUP_INTERVAL, (_, _) -> backups.createSnapshot());
    }

    /** Reads the event feed to its end. Requires {@link #stopClients}. */
    public void drainFeed() throws IOException {
        feedConsumer.drainFeed(createProbes());
    }

    /** Adds one client per group that uses only stock git. Requires {@link Probes#createRepositories} and SSH. */
    public void startStockGitClients(Path privateKeyFile) throws IOException {
        SshIdentity identity = SshIdentity.generateKey(privateKeyFile);
        identity.registerKey(clients.getFirst().getEndpoint());
        startClients(1, new StockGitRound(state, identity)::runRound);
    }

    /** Adds three clients per group that check access control. Requires SSH, and a {@link PreReceiveServer} as the callback. */
    public void startAccessClients(LocalCluster nodes) throws IOException {
        AccessTokens tokens = AccessTokens.createTokens(nodes);
        Path keyDirectory = Files.createDirectory(nodes.getDirectory().resolve("ssh-client-keys"));
        startClients(2, (client, random) -> new AccessRound(clients, tokens, random).runRound(client));
        startClients(1, new KeyRevocationRound(state, clients, keyDirectory)::runRound);
    }

    static List<List<RecordingClient>> groupFrontends(List<RecordingClient> clients) {
        return clients.stream()
                .gather(Gatherers.windowFixed(Math.ceilDiv(clients.size(), MAX_GROUP_COUNT)))
                .toList();
    }

    /** Waits for the requests in progress. Throws if a client has crashed, which invalidates the run. */
    public void stopClients() {
        stopSignal.countDown();
        executor.close();
        Exception failure = failures.poll();
        if (failure != null) {
            throw new IllegalStateException("a client failed", failure);
        }
    }

    @Override
    public void close() {
        stopClients();
    }

    WorkloadState getState() {
        return state;
    }

    /** Starts a request on a random front end, unless too many are waiting for that one. */
    void sendConcurrently(RandomGenerator random, Consumer<RecordingClient> request) {
        RecordingClient client = clients.get(random.nextInt(clients.size()));
        Semaphore permits =
                concurrentRequests.computeIfAbsent(client, _ -> new Semaphore(MAX_CONCURRENT_REQUEST_COUNT));
        if (permits.tryAcquire()) {
            startTask(() -> {
                request.accept(client);
                permits.release();
            });
        }
    }

    /** Lists a fork or renamed repository before any client can change it, so that the history has its first refs. */
    void publishCopy(String name, RecordingClient client) {
        if (client.listRefs(name, RecordingClient.Listing.LS_REFS).hasSucceeded()) {
            state.addName(name);
        }
    }

    private void startTask(Parallel.Task task) {
        try {
            executor.execute(() -> {
                try {
                    task.run();
                } catch (IOException | RuntimeException e) {
                    failures.add(e);
                }
            });
        } catch (RejectedExecutionException e) {
            // The clients are stopping, so the task is not needed.
        }
    }
}
