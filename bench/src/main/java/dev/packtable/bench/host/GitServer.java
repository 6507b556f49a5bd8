package dev.packtable.bench.host;

import dev.packtable.testkit.client.Endpoint;
import dev.packtable.testkit.client.GitClient;
import dev.packtable.testkit.client.RefUpdate;
import dev.packtable.testkit.client.RefusedException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/** Server processes that answer smart HTTP for the same repositories. Thread-safe. */
public interface GitServer {
    String getName();

    List<Endpoint> getEndpoints();

    /** Returns the processes whose CPU time, with that of their descendants, is the cost of this server. */
    List<Long> getProcessIds();

    /** Reports an acknowledged push, for a server whose maintenance is driven from outside. */
    default void onPush(String repository) throws IOException {}

    /** Picks a front end at random, as a load balancer would. */
    default Endpoint pickEndpoint() {
        List<Endpoint> endpoints = getEndpoints();
        return endpoints.get(ThreadLocalRandom.current().nextInt(endpoints.size()));
    }

    default GitClient connect(String repository) throws IOException {
        return new GitClient(pickEndpoint(), repository);
    }

    /** Pushes a pack, and throws {@link RefusedException} unless every update is acknowledged. */
    default void pushPackFile(String repository, List<RefUpdate> updates, Path packFile) throws IOException {
        try (GitClient client = connect(repository)) {
            client.listRefsForPush();
            Map<String, String> rejections = client.pushPack(updates, packFile);
            if (!rejections.isEmpty()) {
                throw new RefusedException(
                        200,
                        repository + ": " + rejections.entrySet().iterator().next());
            }
        }
    }
}
