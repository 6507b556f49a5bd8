package dev.packtable.chaos.workload;

import static dev.packtable.chaos.workload.WorkloadState.MAIN;

import dev.packtable.chaos.record.Invariant;
import dev.packtable.chaos.record.Outcome;
import dev.packtable.chaos.record.RefChange;
import dev.packtable.chaos.record.Request;
import dev.packtable.chaos.record.Response;
import dev.packtable.testkit.pack.ObjectId;
import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * Force-pushes a fork and deletes it, and undoes each after automatic GC has had time to run. Its parent has the cluster's short
 * retention period, so the pool has garbage and purges meanwhile. A round ends at its first failure, since the state is then
 * unknown. Not thread-safe.
 */
final class UndoRound {
    /** No run is that long, even with a wrong clock. */
    private static final Duration RETENTION_PERIOD = Duration.ofDays(3650);

    /** About two grace periods. */
    private static final Duration MAX_UNDO_DELAY = Duration.ofSeconds(12);

    private final List<RecordingClient> clients;
    private final RandomGenerator random;
    private final HeavyTenantRound.StopSignal stopSignal;
    private final String parent;
    private final String fork;
    private final GeneratedCommit root;
    private final GeneratedCommit lost;

    UndoRound(List<RecordingClient> clients, RandomGenerator random, HeavyTenantRound.StopSignal stopSignal) {
        this.clients = clients;
        this.random = random;
        this.stopSignal = stopSignal;
        String prefix = WorkloadState.FORCE_OWNER + "undo-" + HexFormat.of().toHexDigits(random.nextLong());
        parent = prefix + "-parent";
        fork = prefix + "-fork";
        root = new GeneratedCommit(GeneratedCommit.NONE, random);
        lost = new GeneratedCommit(new GeneratedCommit(root, random), random);
    }

    /** Returns whether every request has succeeded. */
    boolean runRound() throws IOException {
        GeneratedCommit replacement = new GeneratedCommit(root, random);
        Map<String, String> refs = Map.of(MAIN, replacement.id);
        if (!(createFork()
                && send(client -> client.sendPush(fork, Push.ofCommits(MAIN, root.id, lost, root)))
                && send(client -> client.sendPush(fork, Push.ofCommits(MAIN, lost.id, replacement, root))))) {
            return false;
        }
        Response lookup = selectClient().readRepositoryId(fork);
        String id = lookup.detail();
        return lookup.hasSucceeded()
                && (random.nextBoolean() || runMaintenance("detach"))
                && send(client -> client.deleteRepository(fork))
                && send(client -> client.deleteRepository(parent))
                && awaitUndo()
                && send(client -> client.restoreRepository(fork, id, refs))
                && send(client -> client.cloneRepository(fork, refs))
                && runMaintenance("compact")
                && awaitUndo()
                && probeLostCommit()
                && send(client -> client.restoreRef(fork, new RefChange(MAIN, replacement.id, lost.id)))
                && send(client -> client.cloneRepository(fork, Map.of(MAIN, lost.id)))
                && send(client -> client.readRefLog(fork))
                && send(client -> client.deleteRepository(fork))
                && purgeFork(id);
    }

    private boolean createFork() {
        Push firstPush = Push.ofCommits(MAIN, RefChange.ZERO_ID, root, GeneratedCommit.NONE);
        return send(client -> client.createRepository(parent))
                && send(client -> client.sendPush(parent, firstPush))
                && send(client -> client.forkRepository(parent, fork))
                && send(client -> client.listRefs(fork, RecordingClient.Listing.LS_REFS))
                && send(client ->
                        client.updateSettings(fork, Map.of("retention_seconds", RETENTION_PERIOD.toSeconds())));
    }

    /** The history checker reports a fetch that succeeds. */
    private boolean probeLostCommit() {
        Request.ReadObjects read = new Request.ReadObjects(fork, Set.of(lost.id), false);
        return selectClient()
                        .fetchPack(read, List.of(ObjectId.fromString(lost.id)), GeneratedCommit.NONE, false)
                        .outcome()
                == Outcome.UNREACHABLE;
    }

    private boolean purgeFork(String id) {
        Expectation notRetained = Expectation.expectDenial(Invariant.DELETIONS_RESTORABLE, "no deleted repository");
        return send(client -> client.purgeRepository(id))
                && send(client -> client.withExpectation(notRetained).restoreRepository(fork, id, Map.of()));
    }

    private boolean runMaintenance(String task) {
        return send(client -> client.runMaintenance(fork, List.of(task), _ -> {}));
    }

    /** A run that is stopping ends the wait, and not the round. */
    private boolean awaitUndo() throws IOException {
        stopSignal.awaitStop(random.nextLong(MAX_UNDO_DELAY.toMillis()));
        return true;
    }

    private boolean send(Function<RecordingClient, Response> request) {
        return request.apply(selectClient()).hasSucceeded();
    }

    private RecordingClient selectClient() {
        return ClientRound.selectElement(clients, random);
    }
}
