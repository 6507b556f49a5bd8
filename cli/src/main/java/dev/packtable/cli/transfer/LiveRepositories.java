package dev.packtable.cli.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.cli.client.ApiClient;
import dev.packtable.store.RepositoryName;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The names and IDs in one listing of a cluster, without unfinished imports.
 *
 * @param idByOmittedName the names whose ID the listing had again under a later name
 */
public record LiveRepositories(Map<String, RepositoryName> nameById, Map<RepositoryName, String> idByOmittedName) {
    public static LiveRepositories read(ApiClient api, String prefix) throws IOException, InterruptedException {
        LiveRepositories live = new LiveRepositories(new LinkedHashMap<>(), new LinkedHashMap<>());
        for (JsonNode repository : api.describeRepositories(prefix)) {
            RepositoryName name = ApiClient.getName(repository);
            if (!name.isStaging()) {
                String id = ApiClient.getId(repository);
                Optional.ofNullable(live.nameById.put(id, name))
                        .ifPresent(omitted -> live.idByOmittedName.put(omitted, id));
            }
        }
        return live;
    }
}
