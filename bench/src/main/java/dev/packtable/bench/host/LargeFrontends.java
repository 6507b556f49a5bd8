package dev.packtable.bench.host;

import dev.packtable.testkit.client.Endpoint;
import dev.packtable.testkit.cluster.RestClient;
import java.io.IOException;
import java.util.List;

/** A packtable cluster whose Git requests all go to its large front ends. */
record LargeFrontends(PacktableHost host) implements GitHost {
    @Override
    public String getName() {
        return host.getName();
    }

    @Override
    public List<Endpoint> getEndpoints() {
        return host.getEndpoints().subList(0, host.cluster().getLargeFrontendCount());
    }

    @Override
    public List<Long> getProcessIds() {
        return host.getProcessIds();
    }

    @Override
    public void createRepository(String name, String defaultRefName) throws IOException {
        host.createRepository(name, defaultRefName);
    }

    @Override
    public void forkRepository(String parent, String name) throws IOException {
        new RestClient(pickEndpoint()).forkRepository(parent, name);
    }

    @Override
    public void deleteRepository(String name) throws IOException {
        host.deleteRepository(name);
    }
}
