package dev.packtable.bench.api;

import dev.packtable.bench.history.HistoryGenerator;
import dev.packtable.testkit.client.Endpoint;
import dev.packtable.testkit.cluster.LocalCluster;
import dev.packtable.testkit.process.Subprocess;
import java.io.IOException;
import java.nio.file.Path;

/** A running cluster, and a work {@code directory} with the copy of the source repository that stock git uses. */
record ApiTestbed(LocalCluster cluster, Path directory) {
    static final String SOURCE_NAME = "timed/source";
    static final String WARM_UP_NAME = "warm/up";

    private static final int WARM_UP_OBJECT_COUNT = 60_000;
    private static final long WARM_UP_SEED = 2;

    /** Copies {@code gitDirectory}, and imports another repository so that the servers' code is compiled. */
    void prepareRepositories(Path gitDirectory) throws IOException {
        createGit(directory).run("clone", "--quiet", "--bare", gitDirectory.toAbsolutePath(), getSourceDirectory());
        createSourceGit("multi-pack-index", "write", "--bitmap").run();
        createSourceGit("commit-graph", "write", "--reachable").run();
        HistoryGenerator.generateRepository(getWarmUpDirectory(), WARM_UP_OBJECT_COUNT, WARM_UP_SEED);
        createPacktable("import", directory.resolve("warm-up")).run();
    }

    Path getSourceDirectory() {
        return directory.resolve("source", SOURCE_NAME + ".git");
    }

    Path getWarmUpDirectory() {
        return directory.resolve("warm-up", WARM_UP_NAME + ".git");
    }

    Endpoint getFrontend(int index) {
        return cluster.getFrontends().get(index).endpoint();
    }

    Subprocess createSourceImport() {
        return createPacktable("import", directory.resolve("source"));
    }

    Subprocess createPacktable(Object... arguments) {
        return Subprocess.of(cluster.getExecutable())
                .withVariable("PACKTABLE_URL", getFrontend(0).url())
                .withVariable("PACKTABLE_TOKEN", getFrontend(0).token())
                .withArguments(arguments);
    }

    /** Uses curl, so that a request's time includes starting a client, as git's does. */
    Subprocess createRequest(int frontendIndex, String path, Object... curlOptions) {
        Endpoint frontend = getFrontend(frontendIndex);
        return Subprocess.of("curl", "--silent", "--show-error", "--fail", "--fail-early")
                .withArguments("--header", "Authorization: Bearer " + frontend.token())
                .withArguments("--header", "Content-Type: application/json", frontend.url() + "/api/v1" + path)
                .withArguments(curlOptions);
    }

    Subprocess createSourceGit(Object... arguments) {
        return createGit(getSourceDirectory(), arguments);
    }

    static Subprocess createGit(Path workingDirectory, Object... arguments) {
        return Subprocess.forGit("git")
                .withArguments("-C", workingDirectory, "-c", "core.fsync=all")
                .withArguments(arguments);
    }
}
