package dev.packtable.bench.api;

import static dev.packtable.bench.api.ApiTestbed.SOURCE_NAME;
import static dev.packtable.bench.api.ApiTestbed.createGit;
import static dev.packtable.bench.api.TimingTable.EMPTY;
import static dev.packtable.bench.api.TimingTable.printHeader;
import static dev.packtable.bench.api.TimingTable.printRow;
import static dev.packtable.bench.api.TimingTable.timeCommand;
import static dev.packtable.bench.api.TimingTable.timeCommands;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.packtable.testkit.process.Parallel;
import dev.packtable.testkit.process.Subprocess;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Times the read endpoints. Front ends 1 to 3, which took no part in the import, each answer once cold and once warm. */
record ReadTimings(ApiTestbed testbed) {
    static final int COLD_FRONTEND_COUNT = 3;

    private static final String SOURCE_PATH = "/repositories/" + SOURCE_NAME;
    private static final int WARM_UP_COMMIT_STRIDE = 20;

    void printTable() throws IOException {
        Parallel.forEachIndex(COLD_FRONTEND_COUNT, COLD_FRONTEND_COUNT, index -> warmUpFrontend(index + 1));
        Subprocess git = testbed.createSourceGit();
        String deepestPath = Stream.of(
                        git.run("ls-tree", "-rz", "--name-only", "HEAD").split("\0"))
                .max(Comparator.comparingInt(path -> path.split("/", -1).length))
                .orElseThrow();
        String baseId = git.run("rev-parse", "HEAD~50").strip();
        long changedFileCount =
                git.run("diff", "--name-only", baseId, "HEAD").lines().count();

        printHeader("Read, in ms", "Cold", "Warm", "git");
        printRow(
                "curl alone (/healthz)",
                COLD_FRONTEND_COUNT,
                EMPTY,
                timeCommand(Subprocess.of(
                        "curl", "--silent", "--fail", testbed.getFrontend(1).url() + "/healthz")));
        timeRead("Repository", "", "count-objects", "-v");
        timeRead("Refs", "/-/refs", "for-each-ref", "--count=100");
        timeRead("Commit", "/-/commit", "cat-file", "commit", "HEAD");
        timeRead("Log", "/-/log", "log", "-100");
        timeRead("Root tree", "/-/tree", "ls-tree", "HEAD");
        timeRead(
                "Deepest file",
                "/-/raw?path=" + URLEncoder.encode(deepestPath, UTF_8).replace("+", "%20"),
                "cat-file",
                "blob",
                "HEAD:" + deepestPath);
        timeRead("Diff of 1 commit", "/-/diff", "diff", "HEAD~", "HEAD");
        timeRead("Diff of " + changedFileCount + " files", "/-/diff?base=" + baseId, "diff", baseId, "HEAD");
        timeRead("tar", "/-/archive?format=tar", "archive", "--format=tar", "HEAD");
        for (String format : List.of("tar.gz", "zip")) {
            printRow(
                    format,
                    1,
                    EMPTY,
                    timeCommand(testbed.createRequest(1, SOURCE_PATH + "/-/archive?format=" + format)),
                    timeCommand(testbed.createSourceGit("archive", "--format=" + format, "HEAD")));
        }
    }

    private void timeRead(String label, String resource, Object... gitArguments) throws IOException {
        TimingTable.Cell requests =
                timeCommands(frontendIndex -> testbed.createRequest(frontendIndex, SOURCE_PATH + resource));
        printRow(label, COLD_FRONTEND_COUNT, requests, requests, timeCommand(testbed.createSourceGit(gitArguments)));
    }

    /** Compiles a front end's code without caching anything of the timed repository. curl expands the braces. */
    private void warmUpFrontend(int frontendIndex) throws IOException {
        List<String> commitIds = createGit(testbed.getWarmUpDirectory())
                .run("rev-list", "--first-parent", "--max-count=600", "HEAD")
                .lines()
                .toList();
        List<String> resources = new ArrayList<>();
        for (int index = WARM_UP_COMMIT_STRIDE - 1; index < commitIds.size(); index += WARM_UP_COMMIT_STRIDE) {
            resources.add("/-/{commit,log,tree,diff}?revision=" + commitIds.get(index));
            resources.add("{,/-/refs,/-/diff?base=" + commitIds.get(index) + "}");
        }
        resources.add("/-/archive?format={tar,tar,tar,tar.gz,zip}");
        for (String resource : resources) {
            testbed.createRequest(frontendIndex, "/repositories/" + ApiTestbed.WARM_UP_NAME + resource)
                    .run();
        }
    }
}
