package dev.packtable.cli.demo;

import static org.eclipse.jgit.lib.Constants.R_HEADS;
import static org.eclipse.jgit.lib.Constants.R_TAGS;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.client.Endpoint;
import dev.packtable.cli.client.Git;
import dev.packtable.cli.config.ByteSize;
import dev.packtable.cli.launcher.ClusterManifest;
import dev.packtable.cli.launcher.LocalCluster;
import dev.packtable.cli.launcher.LocalNode;
import dev.packtable.cli.support.CommandException;
import dev.packtable.cli.support.Subprocess;
import dev.packtable.frontend.request.Latin1Strings;
import dev.packtable.store.RepositoryName;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The steps of the demo. Each prints its time, and throws if its result is wrong. */
final class DemoScenario {
    private static final RepositoryName UPSTREAM = new RepositoryName("demo/project");
    private static final RepositoryName FORK = new RepositoryName("contributor/project");
    private static final String FORK_BRANCH = "refs/heads/packtable-demo";

    private final LocalCluster cluster;
    private final Path directory;
    private final Endpoint writeEndpoint;
    private final Endpoint readEndpoint;
    private final ApiClient api;

    private interface Step {
        /** Returns a summary of the result. */
        String run() throws IOException, InterruptedException;
    }

    DemoScenario(LocalCluster cluster, Path directory) throws IOException {
        ClusterManifest manifest = cluster.readManifest();
        this.cluster = cluster;
        this.directory = directory;
        this.writeEndpoint = Endpoint.ofLocalNode(manifest, manifest.getNodeOrThrow("frontend-0"));
        this.readEndpoint = Endpoint.ofLocalNode(manifest, manifest.getNodeOrThrow("frontend-1"));
        this.api = new ApiClient(writeEndpoint);
    }

    void run(@Nullable Path sourceGitDirectory) throws IOException, InterruptedException {
        Git source = sourceGitDirectory == null ? generateSource() : new Git(sourceGitDirectory, writeEndpoint);
        Git contributor = new Git(directory.resolve("contributor.git"), writeEndpoint);
        Git forkClone = new Git(directory.resolve("fork.git"), readEndpoint);
        Git upstreamClone = new Git(directory.resolve("upstream.git"), readEndpoint);
        Map<String, String> upstreamRefs = source.listLocalRefs(R_HEADS, R_TAGS);

        runStep("Start 3 storage nodes and 2 front ends", this::startCluster);
        runStep("Push " + UPSTREAM + " through frontend-0", () -> pushUpstream(source));
        runStep("Fork it as " + FORK, () -> describePool(api.createRepository(FORK, UPSTREAM)));
        runStep("Push a commit to the fork from a depth-1 clone", () -> pushToFork(contributor));
        runStep("Kill storage-0 with SIGKILL", this::killStorageNode);

        Map<String, String> forkRefs = new HashMap<>(upstreamRefs);
        forkRefs.putAll(contributor.listLocalRefs(FORK_BRANCH));
        runStep("Clone the fork through frontend-1", () -> cloneAndVerify(forkClone, FORK, forkRefs));
        runStep(
                "Clone " + UPSTREAM + " through frontend-1",
                () -> cloneAndVerify(upstreamClone, UPSTREAM, upstreamRefs));
        runStep(
                "Ask " + UPSTREAM + " for the fork's commit",
                () -> checkIsolation(upstreamClone, contributor.run("rev-parse", FORK_BRANCH)));
    }

    private static void runStep(String title, Step step) throws IOException, InterruptedException {
        System.out.println(title);
        long startNanos = System.nanoTime();
        String summary = step.run();
        System.out.printf(Locale.ROOT, "  ok, %.2f s: %s%n", (System.nanoTime() - startNanos) / 1e9, summary);
    }

    private Git generateSource() throws IOException, InterruptedException {
        Git source = new Git(directory.resolve("source.git"), writeEndpoint);
        source.run("init", "--bare", "--initial-branch=main", "--object-format=sha1");
        source.runWithInput(SampleHistory.generateHistory(), "fast-import");
        return source;
    }

    private String startCluster() throws IOException, InterruptedException {
        cluster.start();
        return "front ends at " + writeEndpoint + " and " + readEndpoint;
    }

    private String pushUpstream(Git source) throws IOException, InterruptedException {
        // The branch that HEAD names sorts first. If HEAD is detached or unborn, any branch will do.
        String defaultBranch =
                source.run("for-each-ref", "--count=1", "--sort=-HEAD", "--format=%(refname:lstrip=2)", R_HEADS);
        api.createRepository(UPSTREAM, null);
        source.run("push", writeEndpoint.getGitUrl(UPSTREAM), "refs/heads/*:refs/heads/*", "refs/tags/*:refs/tags/*");
        return describePool(
                api.updateRepository(UPSTREAM, Map.of("default_branch", Latin1Strings.toText(defaultBranch))));
    }

    private String pushToFork(Git contributor) throws IOException, InterruptedException {
        String url = writeEndpoint.getGitUrl(FORK);
        contributor.run(
                "clone", "--bare", "--depth=1", url, contributor.gitDirectory().toString());
        contributor.runWithInput(SampleHistory.generateForkCommit(FORK_BRANCH), "fast-import");
        contributor.run("push", url, FORK_BRANCH);
        return describePool(api.getRepository(FORK));
    }

    private String killStorageNode() throws IOException, InterruptedException {
        LocalNode node = cluster.readManifest().getNodeOrThrow("storage-0");
        cluster.killNode(node);
        return "process " + node.pid() + " has exited";
    }

    /** Git hashes every object that it receives, so equal refs and full connectivity mean equal content. */
    private String cloneAndVerify(Git clone, RepositoryName name, Map<String, String> expectedRefs)
            throws IOException, InterruptedException {
        clone.run(
                "clone",
                "--bare",
                readEndpoint.getGitUrl(name),
                clone.gitDirectory().toString());
        if (!clone.listLocalRefs().equals(expectedRefs)) {
            throw new CommandException("the refs of the clone of " + name + " differ from those that were pushed");
        }
        clone.run("fsck", "--connectivity-only");
        return "all " + expectedRefs.size() + " refs match, and git fsck finds every object";
    }

    private String checkIsolation(Git upstreamClone, String forkCommitId) throws IOException, InterruptedException {
        Subprocess.Result result = upstreamClone.runUnchecked("fetch", readEndpoint.getGitUrl(UPSTREAM), forkCommitId);
        if (result.exitCode() == 0 || !result.errorOutput().contains(forkCommitId)) {
            throw new CommandException(UPSTREAM + " did not refuse commit " + forkCommitId
                    + ", which only its fork reaches: " + result.errorOutput());
        }
        return "refused, although both repositories share one pool";
    }

    private static String describePool(JsonNode repository) {
        JsonNode pool = repository.path("pool");
        return "pool %s holds %d objects in %s"
                .formatted(
                        pool.path("id").asText(),
                        pool.path("object_count").asLong(),
                        new ByteSize(pool.path("stored_bytes").asLong()));
    }
}
