package dev.packtable.cli.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.cli.client.ApiClient;
import dev.packtable.store.RepositoryName;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;

/** The names and IDs in one listing of a cluster, without unfinished imports. */
public record LiveRepositories(Map<String, RepositoryName> nameById) {
    public static LiveRepositories read(ApiClient api, String prefix) throws IOException, InterruptedException {
        LiveRepositories live = new LiveRepositories(new LinkedHashMap<>());
        for (JsonNode repository : api.describeRepositories(prefix)) {
            RepositoryName name = ApiClient.getName(repository);
            if (!name.isStaging()) {
                live.nameById.put(ApiClient.getId(repository), name);
            }
        }
        return live;
    }
}
