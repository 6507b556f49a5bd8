package dev.packtable.cli.demo;

import dev.packtable.cli.launcher.LaunchOptions;
import dev.packtable.cli.launcher.LocalCluster;
import dev.packtable.cli.support.CommandException;
import dev.packtable.cli.support.Subprocess;
import dev.packtable.frontend.request.Latin1Strings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.eclipse.jgit.util.FileUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code packtable demo}. */
@Command(name = "demo", description = "Start a temporary cluster; push, fork, kill a node, clone and verify with git.")
public final class DemoCommand implements Callable<Integer> {
    @Option(
            names = "--source",
            paramLabel = "GIT_DIR",
            description = "Push the branches and tags of this repository. Default: a generated history.")
    private @Nullable Path source;

    @Option(names = "--base-port", paramLabel = "P", description = LaunchOptions.BASE_PORT_DESCRIPTION)
    private @Nullable Integer basePort;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Path sourceGitDirectory = source == null ? null : resolveGitDirectory(source);
        Path directory = Files.createTempDirectory("packtable-demo-");
        LocalCluster cluster;
        try {
            cluster = LocalCluster.prepare(directory.resolve("cluster"), LaunchOptions.withBasePort(basePort));
        } catch (CommandException e) {
            FileUtils.delete(directory.toFile(), FileUtils.RECURSIVE);
            throw e;
        }
        cluster.stopOnExit(() -> FileUtils.delete(directory.toFile(), FileUtils.RECURSIVE));
        new DemoScenario(cluster, directory).run(sourceGitDirectory);
        System.out.println("The demo passed. To keep a cluster running: packtable cluster start");
        return 0;
    }

    private static Path resolveGitDirectory(Path repository) throws IOException, InterruptedException {
        if (runRevParse(repository, "--is-shallow-repository").equals("true")) {
            throw new CommandException(
                    "--source " + repository + " is a shallow clone; complete it with 'git fetch --unshallow'");
        }
        if (runRevParse(repository, "--branches").isEmpty()) {
            throw new CommandException("--source " + repository + " has no branch");
        }
        return repository.resolve(runRevParse(repository, "--git-dir"));
    }

    private static String runRevParse(Path repository, String option) throws IOException, InterruptedException {
        ProcessBuilder builder = new ProcessBuilder("git", "-C", repository.toString(), "rev-parse", option);
        return Latin1Strings.toText(Subprocess.run(builder, "").getOutputOrThrow("git rev-parse in " + repository));
    }
}
