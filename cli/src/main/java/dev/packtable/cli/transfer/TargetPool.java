package dev.packtable.cli.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.client.GitTransport;
import dev.packtable.cli.client.PoolClient;
import dev.packtable.cli.client.RequestException;
import dev.packtable.cli.support.CommandException;
import dev.packtable.frontend.request.Problem;
import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.RepositoryName;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The live pool that the members of a {@link SourcePool} join. Thread-safe. */
final class TargetPool {
    private static final int MAX_FORK_ATTEMPT_COUNT = 5;

    private final String id;

    /** Whether this command has created the pool, and so has read back all that a fork inherits. */
    private final boolean isNew;

    private volatile RepositoryName parentName;
    private volatile Set<String> verifiedTips = Set.of();
    private boolean isStorageVerified;

    TargetPool(String id, RepositoryName parentName, boolean isNew) {
        this.id = id;
        this.parentName = parentName;
        this.isNew = isNew;
    }

    /** Returns the IDs and settings of the members, oldest first and without unfinished imports. */
    static List<JsonNode> listMembers(ApiClient api, String poolId) throws IOException, InterruptedException {
        return new PoolClient(api, poolId)
                .listMembers().stream()
                        .map(PoolClient.Member::repository)
                        .filter(repository -> !ApiClient.getName(repository).isStaging())
                        .toList();
    }

    RepositoryName getParentName() {
        return parentName;
    }

    /** Creates a member. The API takes the parent by its name, which can have passed to a repository of another pool. */
    JsonNode createFork(ApiClient api, RepositoryName name, Map<String, ?> fields)
            throws IOException, InterruptedException {
        for (int attempt = 1; attempt <= MAX_FORK_ATTEMPT_COUNT; attempt++) {
            try {
                JsonNode fork = api.createRepository(name, parentName, fields);
                if (ApiClient.getPoolId(fork).equals(id)) {
                    return fork;
                }
                api.deleteRepositoryIfExists(name);
            } catch (RequestException e) {
                if (!e.isProblem(Problem.NOT_FOUND)) {
                    throw e;
                }
            }
            listMembers(api, id).stream().findFirst().ifPresent(member -> parentName = ApiClient.getName(member));
        }
        throw new CommandException("the members of pool " + id + " were renamed, detached or deleted meanwhile");
    }

    /** Reads back all that {@code tips} reach, except what was read for the previous member. */
    void verifyInheritedHistory(MirrorPush push, Set<String> tips) throws IOException, InterruptedException {
        if (isNew || tips.isEmpty()) {
            return;
        }
        try {
            push.verifyReadable(
                    tips, push.source().findObjectTypes(verifiedTips).keySet(), /* expectedObjectCount= */ 0);
        } catch (RequestException e) {
            throw new RequestException(
                    "its history cannot be read back from the pool of " + parentName + ": " + e.getMessage()
                            + "; check the pool with 'packtable verify " + parentName + "'",
                    e.getStatus());
        }
        verifyStorage(push.target());
        verifiedTips = tips;
    }

    /** A fetch can come from a front end's cache, whereas {@code verify} reads the replicas. */
    private synchronized void verifyStorage(GitTransport member) throws IOException, InterruptedException {
        if (isStorageVerified) {
            return;
        }
        JsonNode report =
                member.api().runMaintenance(member.name(), List.of(MaintenanceTask.VERIFY), ProgressListener.NONE);
        JsonNode affectedNames = report.required("affected_repositories");
        if (affectedNames
                .valueStream()
                .anyMatch(name -> name.asText().equals(member.name().value()))) {
            throw new CommandException("the pool of " + parentName
                    + " has lost objects of its history; check the pool with 'packtable verify " + parentName + "'");
        }
        isStorageVerified =
                affectedNames.isEmpty() && report.path("lost_object_count").asLong() == 0;
    }
}
