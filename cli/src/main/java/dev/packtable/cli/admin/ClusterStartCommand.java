package dev.packtable.cli.admin;

import dev.packtable.cli.launcher.ClusterManifest;
import dev.packtable.cli.launcher.LaunchOptions;
import dev.packtable.cli.launcher.LocalCluster;
import dev.packtable.cli.launcher.LocalNode;
import dev.packtable.cli.launcher.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.eclipse.jgit.util.QuotedString;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code packtable cluster start}. */
@Command(name = "start", description = "Start a cluster on this machine, or restart the one in DIR with its data.")
final class ClusterStartCommand implements Callable<Integer> {
    @Option(names = "--dir", paramLabel = "DIR", description = "Default: ${DEFAULT-VALUE}.")
    private Path directory = Path.of("local", "cluster");

    @Option(names = "--detach", description = "Return when the cluster is ready, and leave it running.")
    private boolean isDetached;

    @Mixin
    private LaunchOptions options;

    @Override
    public Integer call() throws IOException, InterruptedException {
        LocalCluster cluster = LocalCluster.prepare(directory, options);
        if (!isDetached) {
            cluster.stopOnExit(() -> System.out.println("The cluster is stopped."));
        }
        cluster.start();
        printInstructions(cluster);
        if (!isDetached) {
            cluster.waitUntilStopped();
        }
        return 0;
    }

    private void printInstructions(LocalCluster cluster) throws IOException {
        ClusterManifest manifest = cluster.readManifest();
        List<LocalNode> frontends = manifest.listNodes(Role.FRONTEND);
        System.out.printf(
                "The cluster is ready (storage nodes: %d, front ends: %d). In a Git repository, try:%n%n",
                manifest.listNodes(Role.STORAGE).size(), frontends.size());
        Path caFile = manifest.findCaFile();
        if (caFile != null) {
            System.out.printf("  export GIT_SSL_CAINFO=%1$s CURL_CA_BUNDLE=%1$s%n", quotePath(caFile));
        }
        System.out.printf(
                """
                  TOKEN=$(cat %s)
                  curl -H "Authorization: Bearer $TOKEN" -H 'Content-Type: application/json' \\
                    -d '{"name": "demo/project"}' %s/api/v1/repositories
                  git push %s HEAD:refs/heads/main
                  git clone %s

                To stop it: %s
                """,
                quotePath(cluster.getAdminTokenFile()),
                frontends.getFirst().url(),
                formatGitUrl(frontends.getFirst()),
                formatGitUrl(frontends.getLast()),
                isDetached ? "packtable cluster stop --dir " + quotePath(directory) : "Ctrl-C");
    }

    private static String formatGitUrl(LocalNode frontend) {
        return frontend.url().getScheme() + "://git:$TOKEN@" + frontend.url().getAuthority() + "/demo/project.git";
    }

    private static String quotePath(Path path) {
        return QuotedString.BOURNE.quote(path.toAbsolutePath().toString());
    }
}
