package dev.packtable.bench.load;

import dev.packtable.bench.host.GitServer;
import dev.packtable.bench.workload.HostedRepository;
import dev.packtable.bench.workload.Population;
import dev.packtable.bench.workload.Request;
import dev.packtable.bench.workload.RequestKind;
import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;

/** A server and the model of its repositories. */
public record Target(GitServer server, Population population) {
    public String getName() {
        return server.getName();
    }

    public Request prepareRequest(RequestKind kind, HostedRepository repository) throws IOException {
        return repository.prepareRequest(kind, server, ThreadLocalRandom.current());
    }

    /** Prepares a request to a repository picked by popularity. */
    public Request prepareRequest(RequestKind kind) throws IOException {
        return prepareRequest(kind, population.pickRepository(ThreadLocalRandom.current()));
    }
}
