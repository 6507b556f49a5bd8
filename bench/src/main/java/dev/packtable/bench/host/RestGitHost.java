package dev.packtable.bench.host;

import static org.eclipse.jgit.lib.Constants.R_HEADS;

import dev.packtable.testkit.cluster.RestClient;
import java.io.IOException;
import java.util.Map;

/** A host whose repositories are managed through packtable's REST API. */
public interface RestGitHost extends GitHost {
    default RestClient getRestClient() {
        return new RestClient(pickEndpoint());
    }

    @Override
    default void createRepository(String name, String defaultRefName) throws IOException {
        getRestClient().createRepository(name);
        getRestClient().updateRepository(name, Map.of("default_branch", defaultRefName.substring(R_HEADS.length())));
    }

    @Override
    default void forkRepository(String parent, String name) throws IOException {
        getRestClient().forkRepository(parent, name);
    }

    @Override
    default void deleteRepository(String name) throws IOException {
        getRestClient().deleteRepository(name);
    }
}
