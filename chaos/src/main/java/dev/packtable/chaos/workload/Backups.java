package dev.packtable.chaos.workload;

import dev.packtable.chaos.record.HistoryFile;
import dev.packtable.chaos.record.Request;
import dev.packtable.chaos.record.Response;
import dev.packtable.testkit.client.Endpoint;
import dev.packtable.testkit.client.GitClient;
import dev.packtable.testkit.cluster.LocalCluster;
import dev.packtable.testkit.pack.ObjectId;
import dev.packtable.testkit.process.Subprocess;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** Takes snapshots of a cluster into one backup directory, and restores them into new clusters. Not thread-safe. */
public final class Backups {
    private static final int LISTING_PAGE_SIZE = 100;

    private final TargetCluster cluster;
    private final HistoryFile history;
    private final Path directory;
    private final List<String> launcherOptions;
    private final List<String> snapshotIds = new ArrayList<>();

    /** The cluster of each restore is created beside {@code directory}, with {@code launcherOptions}. */
    public Backups(TargetCluster cluster, HistoryFile history, Path directory, List<String> launcherOptions) {
        this.cluster = cluster;
        this.history = history;
        this.directory = directory;
        this.launcherOptions = launcherOptions;
    }

    Response createSnapshot() {
        Response response = history.recordOperation(
                "test backup",
                new Request.CreateBackup(),
                () -> RecordingClient.runCall(() -> cluster.runCommand("backup", "create", directory)));
        if (response.hasSucceeded()) {
            snapshotIds.add(response.detail());
        }
        return response;
    }

    /** Takes a last snapshot, verifies all, and returns the IDs to restore: the last, and one of the earlier ones. */
    public List<String> finishBackup(RandomGenerator random) throws IOException {
        List<String> selectedIds = new ArrayList<>();
        if (!snapshotIds.isEmpty()) {
            selectedIds.add(ClientRound.selectElement(snapshotIds, random));
        }
        selectedIds.add(requireSuccess(createSnapshot()).detail());
        Subprocess.of(cluster.executable()).run("backup", "verify", directory);
        return selectedIds;
    }

    /** Restores a snapshot into a new cluster, and records a clone of each repository there. */
    public void restoreSnapshot(String snapshotId) throws IOException {
        try (LocalCluster restored =
                new LocalCluster(cluster.executable(), directory.resolveSibling("restored-" + snapshotId), "")) {
            restored.startCluster(launcherOptions.toArray());
            requireSuccess(TargetCluster.ofLocal(restored)
                    .runCommand("backup", "restore", directory, "--snapshot", snapshotId));
            RecordingClient client = new RecordingClient(
                    "restored", restored.getFrontends().getFirst().endpoint(), history);
            for (String name : client.readRepositoryNames("", LISTING_PAGE_SIZE)) {
                if (WorkloadState.isRecorded(name)) {
                    requireSuccess(client.recordCall(
                            "fetch",
                            new Request.CloneRestored(snapshotId, name),
                            () -> cloneRepository(client.getEndpoint(), name)));
                }
            }
        }
    }

    private static Response cloneRepository(Endpoint endpoint, String name) throws IOException {
        try (GitClient git = new GitClient(endpoint, name)) {
            Map<String, String> refs = new TreeMap<>();
            git.listRefs("refs/").forEach((refName, id) -> refs.put(refName, id.name()));
            if (refs.isEmpty()) {
                return Response.ofRefs(refs);
            }
            List<ObjectId> wants =
                    refs.values().stream().distinct().map(ObjectId::fromString).toList();
            ByteArrayOutputStream pack = new ByteArrayOutputStream();
            git.fetchPack(wants, List.of(), List.of(), Channels.newChannel(pack));
            Response inspection = PackInspector.inspectPack(pack.toByteArray(), wants, GeneratedCommit.NONE, false);
            return inspection.hasSucceeded() ? Response.ofRefs(refs) : inspection;
        }
    }

    private static Response requireSuccess(Response response) throws IOException {
        if (!response.hasSucceeded()) {
            throw Probes.createFailure(response);
        }
        return response;
    }
}
