package dev.packtable.chaos.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.packtable.chaos.record.RefChange;
import dev.packtable.chaos.record.Request;
import dev.packtable.chaos.record.Response;
import dev.packtable.testkit.process.Parallel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One pull request in a pool of its own: commits through REST to an upstream and its fork, and a merge beside a change
 * of settings. Both sides edit one file, so the server has to merge its lines. A round ends at its first failed write,
 * which leaves at most one commit of unknown ID. Not thread-safe.
 */
final class PullRequestRound {
    private static final List<String> MERGE_METHODS = List.of("merge", "squash", "rebase");
    private static final String SHARED_PATH = "directory-0/file-shared";
    private static final String BASE_LINE = "base";

    private record Tip(String id, GeneratedTree tree) {}

    private final List<RecordingClient> clients;
    private final RandomGenerator random;
    private final String upstream;
    private final String fork;

    PullRequestRound(List<RecordingClient> clients, RandomGenerator random) {
        this.clients = clients;
        this.random = random;
        String owner = "pull-" + HexFormat.of().toHexDigits(random.nextLong());
        upstream = owner + "/upstream";
        fork = owner + "/fork";
    }

    /** Returns whether the pull request was merged. */
    boolean runRound() throws IOException {
        if (!selectClient().createRepository(upstream).hasSucceeded()) {
            return false;
        }
        boolean isMerged = runPullRequest();
        cloneAndDelete(fork);
        // The merged objects must outlive the fork that they came from.
        selectClient().runMaintenance(upstream, List.of("gc"), _ -> {});
        cloneAndDelete(upstream);
        return isMerged;
    }

    private boolean runPullRequest() throws IOException {
        GeneratedCommit root = new GeneratedCommit(GeneratedCommit.NONE, random);
        Push push = Push.ofCommits(WorkloadState.MAIN, RefChange.ZERO_ID, root, GeneratedCommit.NONE);
        if (!selectClient().sendPush(upstream, push).hasSucceeded()) {
            return false;
        }
        Tip base = commitFiles(upstream, new Tip(root.id, root.tree), createUpstreamFiles(BASE_LINE));
        if (base == null
                || !selectClient().forkRepository(upstream, fork).hasSucceeded()
                || !listRefs(fork).hasSucceeded()) {
            return false;
        }
        Tip upstreamTip = commitFiles(upstream, base, createUpstreamFiles(upstream));
        if (upstreamTip == null) {
            return false;
        }
        Tip forkTip = commitFiles(fork, base, createForkFiles(BASE_LINE));
        if (forkTip == null || !mergeFork(upstreamTip, forkTip)) {
            return false;
        }
        // This old_id is stale, so the checker reports the commit unless it is rejected.
        commitFiles(upstream, upstreamTip, createUpstreamFiles("stale"));
        return true;
    }

    private @Nullable Tip commitFiles(String name, Tip parent, Map<String, byte[]> files) {
        List<Map<String, Object>> changes = new ArrayList<>();
        files.forEach((path, content) -> changes.add(Map.of("path", path, "content_base64", content)));
        return createCommit(
                name,
                "commits",
                Map.of("message", "Edit files", "changes", changes),
                List.of(parent.id()),
                applyFiles(parent.tree(), files));
    }

    private boolean mergeFork(Tip upstreamTip, Tip forkTip) throws IOException {
        String method = ClientRound.selectElement(MERGE_METHODS, random);
        Map<String, Object> fields = new HashMap<>(Map.of("method", method, "revision", forkTip.id(), "source", fork));
        if (!method.equals("rebase")) {
            fields.put("message", "Merge the fork");
        }
        List<String> parentIds =
                method.equals("merge") ? List.of(upstreamTip.id(), forkTip.id()) : List.of(upstreamTip.id());
        GeneratedTree expectedTree = applyFiles(upstreamTip.tree(), createForkFiles(upstream));
        RecordingClient settingsClient = selectClient();
        AtomicBoolean isMerged = new AtomicBoolean();
        Parallel.runAll(
                () -> isMerged.set(createCommit(upstream, "merge", fields, parentIds, expectedTree) != null),
                () -> settingsClient.updateSettings(upstream, Map.of("allow_force_push", true)));
        return isMerged.get();
    }

    /** Creates a commit on the main branch, and reads it back through any front end. Returns null if it failed. */
    private @Nullable Tip createCommit(
            String name,
            String resource,
            Map<String, Object> fields,
            List<String> parentIds,
            GeneratedTree expectedTree) {
        Request.CreateCommit request = new Request.CreateCommit(name, WorkloadState.MAIN, parentIds);
        String id = selectClient()
                .createCommit(request, resource, fields, expectedTree)
                .refs()
                .get(WorkloadState.MAIN);
        if (id == null) {
            return null;
        }
        selectClient().browseCommit(name, id, BrowseQuery.ofCommit(id, expectedTree, parentIds));
        return new Tip(id, expectedTree);
    }

    private void cloneAndDelete(String name) {
        Response listing = listRefs(name);
        if (!listing.refs().isEmpty()) {
            selectClient().cloneRepository(name, listing.refs());
            selectClient().readRefLog(name);
        }
        if (listing.hasSucceeded()) {
            selectClient().deleteRepository(name);
        }
    }

    private static Map<String, byte[]> createUpstreamFiles(String firstLine) {
        return Map.of(SHARED_PATH, encodeSharedFile(firstLine, BASE_LINE));
    }

    private Map<String, byte[]> createForkFiles(String firstLine) {
        return Map.of(SHARED_PATH, encodeSharedFile(firstLine, fork), "directory-1/file-added", fork.getBytes(UTF_8));
    }

    private static byte[] encodeSharedFile(String firstLine, String lastLine) {
        return (firstLine + "\n1\n2\n3\n4\n5\n" + lastLine + "\n").getBytes(UTF_8);
    }

    private static GeneratedTree applyFiles(GeneratedTree base, Map<String, byte[]> files) {
        GeneratedTree tree = base;
        for (var file : files.entrySet()) {
            tree = tree.withFiles(List.of(file.getKey()), _ -> file.getValue(), new ArrayList<>());
        }
        return tree;
    }

    private Response listRefs(String name) {
        return selectClient().listRefs(name, RecordingClient.Listing.LS_REFS);
    }

    private RecordingClient selectClient() {
        return ClientRound.selectElement(clients, random);
    }
}
