package dev.packtable.chaos.workload;

import static org.eclipse.jgit.lib.Constants.R_HEADS;
import static org.eclipse.jgit.lib.Constants.R_TAGS;

import dev.packtable.chaos.record.RefChange;
import dev.packtable.chaos.record.Response;
import dev.packtable.testkit.process.Parallel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;

/**
 * The life cycle of one {@link ForkNetwork} in a pool of its own, so that its large pushes do not slow the clones of the
 * other clients. A round ends early if a fault interrupts its set-up. Not thread-safe.
 */
final class ForkNetworkRound {
    private static final int TAGGING_CLIENT_COUNT = 2;
    private static final int BATCHES_PER_TAGGING_CLIENT = 2;
    private static final int BURST_PUSH_COUNT = 16;
    private static final int BURST_BRANCH_COUNT = 5;
    private static final int PUSHES_PER_SHARED_COMMIT = 4;
    private static final int MAX_LISTING_COUNT = 50;
    private static final int LISTING_PAGE_SIZE = 100;
    private static final int ROUNDS_PER_TRANSFER = 4;
    private static final int ROUNDS_PER_RETAINED_NETWORK = 8;

    private final List<RecordingClient> clients;
    private final Transfers transfers;
    private final RandomGenerator random;
    private final String prefix;
    private final ForkNetwork network;

    /** The repositories that exist and have been listed. The upstream is first. */
    private final List<String> names = new ArrayList<>();

    /** A push with an unknown outcome may change refs at any later time. */
    private volatile boolean hasFailedPush;

    ForkNetworkRound(List<RecordingClient> clients, Transfers transfers, RandomGenerator random) {
        this.clients = clients;
        this.transfers = transfers;
        this.random = random;
        prefix = "network-" + HexFormat.of().toHexDigits(random.nextLong()) + "/";
        network = ForkNetwork.generateNetwork(random);
    }

    void runRound() throws IOException {
        if (createRepositories()) {
            pushToAllForks();
            cloneRepositories();
            createAndDeleteTags(selectName());
            listDuringDetach(selectName());
            selectClient().runMaintenance(selectName(), List.of("gc", "compact"), _ -> {});
            cloneRepositories();
            selectClient().readRefLog(selectName());
            if (random.nextInt(ROUNDS_PER_TRANSFER) == 0) {
                transferRepositories();
            }
            pushBurst();
            cloneRepositories();
        }
        // The audit reads the retained networks after all faults.
        if (random.nextInt(ROUNDS_PER_RETAINED_NETWORK) > 0) {
            names.forEach(name -> selectClient().deleteRepository(name));
        }
    }

    /** Creates the network, and returns whether its export and its import both succeeded. */
    boolean runTransferRound() throws IOException {
        if (!createRepositories()) {
            return false;
        }
        pushToAllForks();
        return transferRepositories();
    }

    private boolean createRepositories() {
        String upstream = prefix + ForkNetwork.UPSTREAM_NAME;
        if (!selectClient().createRepository(upstream).hasSucceeded()) {
            return false;
        }
        names.add(upstream);
        if (!sendPush(selectClient(), upstream, network.createUpstreamPush())) {
            return false;
        }
        for (String forkName : network.forkRefs().keySet()) {
            String name = prefix + forkName;
            if (!selectClient().forkRepository(upstream, name).hasSucceeded()
                    || !listRefs(name).hasSucceeded()) {
                return false;
            }
            names.add(name);
        }
        return true;
    }

    private void pushToAllForks() throws IOException {
        List<Parallel.Task> tasks = new ArrayList<>();
        network.forkRefs().forEach((forkName, refs) -> {
            RecordingClient client = selectClient();
            Push push = network.createForkPush(refs);
            tasks.add(() -> sendPush(client, prefix + forkName, push));
        });
        Parallel.forEach(tasks, Parallel.Task::run);
    }

    /** Small pushes through one front end form batches. Some create the same branch, and some have the same new commit. */
    private void pushBurst() throws IOException {
        RecordingClient client = selectClient();
        GeneratedCommit sharedCommit = new GeneratedCommit(network.base(), random);
        List<Parallel.Task> tasks = new ArrayList<>();
        for (int index = 0; index < BURST_PUSH_COUNT; index++) {
            String name = selectName();
            Push push = Push.ofCommits(
                    R_HEADS + "burst-" + random.nextInt(BURST_BRANCH_COUNT),
                    RefChange.ZERO_ID,
                    random.nextInt(PUSHES_PER_SHARED_COMMIT) == 0
                            ? sharedCommit
                            : new GeneratedCommit(network.base(), random),
                    network.base());
            tasks.add(() -> sendPush(client, name, push));
        }
        Parallel.forEach(tasks, Parallel.Task::run);
    }

    private void cloneRepositories() {
        for (String name : names) {
            Map<String, String> refs = listRefs(name).refs();
            if (!refs.isEmpty()) {
                selectClient().cloneRepository(name, refs);
            }
        }
    }

    /** Concurrent clients each push batches of their own tags on a new commit, and delete them. */
    private void createAndDeleteTags(String name) throws IOException {
        List<Parallel.Task> tasks = new ArrayList<>();
        for (int clientIndex = 0; clientIndex < TAGGING_CLIENT_COUNT; clientIndex++) {
            List<Push> pushes = new ArrayList<>();
            for (int index = 0; index < BATCHES_PER_TAGGING_CLIENT; index++) {
                GeneratedCommit commit = new GeneratedCommit(network.base(), random);
                Map<String, GeneratedCommit> tags =
                        TagBatch.generateTags(R_TAGS + "client-" + clientIndex + "/", List.of(commit), random);
                pushes.add(Push.ofRefs(Map.of(), tags, commit.parents));
                pushes.add(Push.ofDeletions(TagBatch.toIds(tags)));
            }
            RecordingClient client = selectClient();
            tasks.add(() -> {
                for (Push push : pushes) {
                    if (!sendPush(client, name, push)) {
                        return;
                    }
                }
            });
        }
        Parallel.forEach(tasks, Parallel.Task::run);
    }

    private void listDuringDetach(String name) throws IOException {
        RecordingClient detachingClient = selectClient();
        AtomicBoolean isAnswered = new AtomicBoolean();
        Parallel.runAll(
                () -> {
                    detachingClient.runMaintenance(name, List.of("detach"), _ -> {});
                    isAnswered.set(true);
                },
                createListingTask(selectClient(), isAnswered),
                createListingTask(selectClient(), isAnswered));
    }

    private Parallel.Task createListingTask(RecordingClient client, AtomicBoolean isStopped) {
        return () -> {
            for (int count = 0; count < MAX_LISTING_COUNT && !isStopped.get(); count++) {
                if (!client.listRepositories(prefix, LISTING_PAGE_SIZE).hasSucceeded()) {
                    return;
                }
            }
        };
    }

    /** Exports the network, and imports a copy of it under another owner. Returns whether both succeeded. */
    private boolean transferRepositories() throws IOException {
        Map<String, Map<String, String>> refsByName = new TreeMap<>();
        for (String name : names) {
            Response listing = listRefs(name);
            if (hasFailedPush || !listing.hasSucceeded()) {
                return false;
            }
            refsByName.put(name, listing.refs());
        }
        return transfers.exportRepositories(selectClient(), prefix, refsByName)
                && transfers.importNetwork(selectClient(), "imported-" + prefix, network);
    }

    private boolean sendPush(RecordingClient client, String name, Push push) {
        boolean hasSucceeded = client.sendPush(name, push).hasSucceeded();
        if (!hasSucceeded) {
            hasFailedPush = true;
        }
        return hasSucceeded;
    }

    private Response listRefs(String name) {
        return selectClient().listRefs(name, RecordingClient.Listing.LS_REFS);
    }

    private String selectName() {
        return ClientRound.selectElement(names, random);
    }

    private RecordingClient selectClient() {
        return ClientRound.selectElement(clients, random);
    }
}
