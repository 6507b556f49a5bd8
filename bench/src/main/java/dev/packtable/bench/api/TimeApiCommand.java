package dev.packtable.bench.api;

import dev.packtable.testkit.cluster.LocalCluster;
import dev.packtable.testkit.process.Directories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code packtable-bench time-api}. */
@Command(
        name = "time-api",
        description =
                "Times the REST API, SSH and the transfer commands on a temporary local cluster, beside stock git. It needs curl and ssh.")
public final class TimeApiCommand implements Callable<Integer> {
    enum Table {
        READS,
        WRITES,
        TRANSFERS
    }

    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec spec;

    @Parameters(paramLabel = "GIT_DIR", description = "A repository whose HEAD has a history of over 50 commits.")
    @SuppressWarnings("NullAway.Init")
    private Path gitDirectory;

    @Option(names = "--tables", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
    private Set<Table> tables = EnumSet.allOf(Table.class);

    @Option(names = "--base-port", description = "The cluster uses the next 28 loopback ports.")
    private int basePort = 20000;

    @Override
    public Integer call() throws IOException {
        if (ApiTestbed.createGit(gitDirectory, "rev-parse", "--verify", "HEAD~50")
                        .runUnchecked(new byte[0])
                        .exitCode()
                != 0) {
            throw new ParameterException(
                    spec.commandLine(), "GIT_DIR must be a repository in which HEAD~50 exists: " + gitDirectory);
        }
        Path directory = Files.createTempDirectory("packtable-time-api-");
        LocalCluster cluster = new LocalCluster(directory.resolve("cluster"), "");
        // The nodes are detached, so they would outlive an interrupt of this process.
        Runtime.getRuntime().addShutdownHook(new Thread(() -> deleteCluster(cluster, directory)));
        cluster.startCluster("--frontends", 1 + ReadTimings.COLD_FRONTEND_COUNT, "--ssh", "--base-port", basePort);
        printTables(new ApiTestbed(cluster, directory));
        return 0;
    }

    private static void deleteCluster(LocalCluster cluster, Path directory) {
        try {
            cluster.close();
            Directories.deleteRecursively(directory);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void printTables(ApiTestbed testbed) throws IOException {
        testbed.prepareRepositories(gitDirectory);
        String importMillis =
                TimingTable.timeCommand(testbed.createSourceImport()).measureRuns(1);
        for (Table table : tables) {
            switch (table) {
                case READS -> new ReadTimings(testbed).printTable();
                case WRITES -> new WriteTimings(testbed).printTable();
                case TRANSFERS -> new TransferTimings(testbed).printTable(importMillis);
            }
        }
    }
}
