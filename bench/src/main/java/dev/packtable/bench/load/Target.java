package dev.packtable.bench.load;

import dev.packtable.bench.host.GitServer;
import dev.packtable.bench.workload.HostedRepository;
import dev.packtable.bench.workload.Population;
import dev.packtable.bench.workload.Request;
import dev.packtable.bench.workload.RequestKind;
import dev.packtable.testkit.process.Parallel;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** A server and the model of its repositories. */
public record Target(GitServer server, Population population) {
    public String getName() {
        return server.getName();
    }

    public Request prepareRequest(RequestKind kind, HostedRepository repository) throws IOException {
        return repository.prepareRequest(kind, server, ThreadLocalRandom.current());
    }

    /** Sends each repository one small push, so that no server has the next clone's response cached. */
    public void moveDefaultBranches(List<HostedRepository> repositories) throws IOException {
        Parallel.forEach(
                repositories.stream().distinct().toList(),
                repository -> repository.prepareSmallPushes(server, 0, 1).execute());
    }

    /** Prepares a request to a repository picked by popularity. */
    public Request prepareRequest(RequestKind kind) throws IOException {
        return prepareRequest(kind, population.pickRepository(ThreadLocalRandom.current()));
    }
}
