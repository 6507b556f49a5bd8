package dev.packtable.chaos.workload;

import static dev.packtable.chaos.workload.WorkloadState.MAIN;
import static org.eclipse.jgit.lib.Constants.R_HEADS;

import dev.packtable.chaos.record.Request;
import dev.packtable.chaos.record.Response;
import dev.packtable.testkit.pack.ObjectId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * Changes the refs of one new repository through all front ends, so often that its merges of the overlay overlap. The repository has
 * enough refs for reference counts, and a blob whose chunks its compactions reuse. Not thread-safe.
 */
final class BusyRepositoryRound {
    private static final int STEP_COUNT = 60;
    private static final int IDLE_REF_COUNT = 1100;
    private static final int TASK_COUNT = 8;

    /** Under the limit of refs that a push stores in the overlay. */
    private static final int REFS_PER_TASK = 24;

    private static final int BLOB_BYTES = 600_000;
    private static final long THINK_MILLIS = 100;
    private static final String TASK_PREFIX = R_HEADS + "task";

    private final List<RecordingClient> clients;
    private final RandomGenerator random;
    private final HeavyTenantRound.StopSignal stopSignal;
    private final String name;
    private final GeneratedCommit root;
    private final List<GeneratedCommit> commits = new ArrayList<>();

    BusyRepositoryRound(List<RecordingClient> clients, RandomGenerator random, HeavyTenantRound.StopSignal stopSignal) {
        this.clients = clients;
        this.random = random;
        this.stopSignal = stopSignal;
        name = "force/busy-" + HexFormat.of().toHexDigits(random.nextLong());
        root = new GeneratedCommit(GeneratedCommit.NONE, random);
    }

    void runRound() throws IOException {
        Map<String, GeneratedCommit> initialRefs = new TreeMap<>(Map.of(MAIN, root));
        for (int index = 0; index < IDLE_REF_COUNT; index++) {
            initialRefs.put(R_HEADS + "idle/" + index, root);
        }
        if (!selectClient().createRepository(name).hasSucceeded()
                || !selectClient()
                        .sendPush(name, Push.ofRefs(Map.of(), initialRefs, List.of()))
                        .hasSucceeded()) {
            return;
        }
        selectClient().sendPush(name, Push.ofBlobs(R_HEADS + "blob", 1, BLOB_BYTES, random));
        commits.add(root);
        for (int step = 0; step < STEP_COUNT && !stopSignal.awaitStop(THINK_MILLIS); step++) {
            Response listing = selectClient().listRefs(name, RecordingClient.Listing.LS_REFS);
            if (listing.hasSucceeded()) {
                changeTask(listing.refs());
                fetchCommit(ClientRound.selectElement(commits, random));
            }
        }
        // If this fails, the repository is left for the audit.
        Response listing = selectClient().listRefs(name, RecordingClient.Listing.LS_REFS);
        if (listing.hasSucceeded()
                && selectClient().cloneRepository(name, listing.refs()).hasSucceeded()) {
            selectClient().deleteRepository(name);
        }
    }

    /** Deletes the refs of one task, or moves them to a new commit, which often drops their history. */
    private void changeTask(Map<String, String> refs) {
        String prefix = TASK_PREFIX + random.nextInt(TASK_COUNT) + "/";
        Map<String, String> oldRefs = new HashMap<>(refs);
        oldRefs.keySet().removeIf(refName -> !refName.startsWith(prefix));
        if (!oldRefs.isEmpty() && random.nextInt(5) == 0) {
            selectClient().sendPush(name, Push.ofDeletions(oldRefs));
            return;
        }
        commits.add(new GeneratedCommit(ClientRound.selectElement(commits, random), random));
        Map<String, GeneratedCommit> tips = new TreeMap<>();
        for (int index = 0; index < REFS_PER_TASK; index++) {
            tips.put(prefix + index, commits.getLast());
        }
        selectClient().sendPush(name, Push.ofRefs(oldRefs, tips, List.of(root)));
    }

    /** The checker knows whether the repository reached {@code commit} at some instant of the request. */
    private void fetchCommit(GeneratedCommit commit) {
        selectClient()
                .fetchPack(
                        new Request.ReadObjects(name, Set.of(commit.id), false),
                        List.of(ObjectId.fromString(commit.id)),
                        GeneratedCommit.NONE,
                        false);
    }

    private RecordingClient selectClient() {
        return ClientRound.selectElement(clients, random);
    }
}
