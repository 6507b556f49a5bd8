package dev.packtable.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.client.EndpointOptions;
import dev.packtable.cli.support.CommandException;
import dev.packtable.cli.support.Json;
import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.RepositoryName;
import java.io.IOException;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code packtable repository}. Each subcommand prints the API's JSON. */
@Command(name = "repository", description = "Create, fork, list, change, maintain, delete and undelete repositories.")
public final class RepositoryCommand {
    static final class Target {
        @Parameters(index = "0", paramLabel = "OWNER/NAME")
        private RepositoryName name;

        @Mixin
        private EndpointOptions endpoint;

        ApiClient createClient() throws IOException {
            return new ApiClient(endpoint.resolveEndpoint());
        }
    }

    @Command(name = "create", description = "Create an empty private repository.")
    void createRepository(
            @Mixin Target target,
            @Option(
                            names = "--object-format",
                            paramLabel = "sha1|sha256",
                            defaultValue = "sha1",
                            description = "The hash function of its object IDs. Default: ${DEFAULT-VALUE}.")
                    ObjectFormat format,
            @Mixin LifetimeOptions lifetime)
            throws IOException, InterruptedException {
        Map<String, Object> fields = lifetime.toFields();
        fields.putAll(ApiClient.formatCreationFields(format));
        printJson(target.createClient().createRepository(target.name, null, fields));
    }

    @Command(name = "fork", description = "Create FORK in the pool of PARENT, with its branches and tags.")
    void forkRepository(
            @Parameters(index = "0", paramLabel = "PARENT") RepositoryName parent,
            @Parameters(index = "1", paramLabel = "FORK") RepositoryName fork,
            @Mixin LifetimeOptions lifetime,
            @Mixin EndpointOptions endpoint)
            throws IOException, InterruptedException {
        printJson(new ApiClient(endpoint.resolveEndpoint()).createRepository(fork, parent, lifetime.toFields()));
    }

    @Command(name = "list", description = "Print the names that start with PREFIX, one per line.")
    void listRepositories(
            @Parameters(paramLabel = "PREFIX", defaultValue = "", arity = "0..1") String prefix,
            @Mixin EndpointOptions endpoint)
            throws IOException, InterruptedException {
        new ApiClient(endpoint.resolveEndpoint()).listRepositories(prefix).forEach(System.out::println);
    }

    @Command(name = "show", description = "Print a repository's settings and the size of its pool.")
    void showRepository(@Mixin Target target) throws IOException, InterruptedException {
        printJson(target.createClient().getRepository(target.name));
    }

    @Command(name = "update", description = "Rename a repository or change its settings.")
    void updateRepository(
            @Mixin Target target,
            @Option(names = "--name", paramLabel = "OWNER/NAME", description = "The new name.")
                    Optional<RepositoryName> newName,
            @Option(names = "--default-branch", paramLabel = "BRANCH", description = "The branch that HEAD names.")
                    Optional<String> defaultBranch,
            @Option(names = "--public", arity = "1", paramLabel = "true|false", description = "Allow anonymous reads.")
                    Optional<Boolean> isPublic,
            @Option(
                            names = "--allow-force-push",
                            arity = "1",
                            paramLabel = "true|false",
                            description = "Allow non-fast-forward updates.")
                    Optional<Boolean> allowForcePush,
            @Option(names = "--confirm-settings", description = "Serve the repository again after recover-tablet.")
                    boolean confirmsSettings,
            @Mixin LifetimeOptions lifetime)
            throws IOException, InterruptedException {
        Map<String, Object> changes = new HashMap<>(lifetime.toFields());
        newName.ifPresent(name -> changes.put("name", name.value()));
        defaultBranch.ifPresent(branch -> changes.put("default_branch", branch));
        isPublic.ifPresent(value -> changes.put("public", value));
        allowForcePush.ifPresent(value -> changes.put("allow_force_push", value));
        if (confirmsSettings) {
            changes.put("confirm_settings", true);
        }
        printJson(target.createClient().updateRepository(target.name, changes));
    }

    @Command(name = "delete", description = "Delete a repository. Its forks are not affected.")
    void deleteRepository(@Mixin Target target) throws IOException, InterruptedException {
        target.createClient().deleteRepository(target.name);
    }

    @Command(name = "undelete", description = "Restore the last deleted repository that had this name.")
    void undeleteRepository(
            @Mixin Target target,
            @Option(names = "--name", paramLabel = "OWNER/NAME", description = "Restore it under another name.")
                    Optional<RepositoryName> newName)
            throws IOException, InterruptedException {
        ApiClient client = target.createClient();
        JsonNode last = listDeleted(client, target.name).stream()
                .max(Comparator.comparing(
                        entry -> Instant.parse(entry.path("deleted_at").asText())))
                .orElseThrow();
        printJson(client.restoreRepository(last.path("id").asText(), newName.orElse(target.name)));
    }

    @Command(
            name = "list-deleted",
            description = "Print the ID, time and name of each deleted repository that can be restored.")
    void listDeletedRepositories(
            @Parameters(paramLabel = "PREFIX", defaultValue = "", arity = "0..1") String prefix,
            @Mixin EndpointOptions endpoint)
            throws IOException, InterruptedException {
        for (JsonNode entry : new ApiClient(endpoint.resolveEndpoint()).listDeletedRepositories(prefix)) {
            System.out.println(
                    entry.path("id").asText() + " " + entry.path("deleted_at").asText() + " "
                            + entry.path("name").asText());
        }
    }

    @Command(name = "purge", description = "End the retention of every deleted repository that had this name.")
    void purgeRepositories(@Mixin Target target) throws IOException, InterruptedException {
        ApiClient client = target.createClient();
        for (JsonNode entry : listDeleted(client, target.name)) {
            client.purgeRepository(entry.path("id").asText());
        }
    }

    /** Throws if there is none. */
    private static List<JsonNode> listDeleted(ApiClient client, RepositoryName name)
            throws IOException, InterruptedException {
        List<JsonNode> entries = client.listDeletedRepositories(name.value()).stream()
                .filter(entry -> entry.path("name").asText().equals(name.value()))
                .toList();
        if (entries.isEmpty()) {
            throw new CommandException("no deleted repository with the name " + name + " is retained");
        }
        return entries;
    }

    @Command(name = "maintain", description = "Run maintenance on a repository's pool now, and wait for it.")
    int maintainRepository(
            @Mixin Target target,
            @Option(
                            names = "--tasks",
                            split = ",",
                            paramLabel = "TASK",
                            defaultValue = "gc,compact",
                            description = "Any of gc, compact and verify. Default: ${DEFAULT-VALUE}.")
                    List<MaintenanceTask> tasks)
            throws IOException, InterruptedException {
        JsonNode report = target.createClient().runMaintenance(target.name, tasks, new ProgressPrinter());
        printJson(report);
        return VerifyCommand.hasDataLoss(report) ? 1 : 0;
    }

    @Command(name = "detach", description = "Move a fork into a pool of its own.")
    void detachRepository(@Mixin Target target) throws IOException, InterruptedException {
        ApiClient client = target.createClient();
        client.runMaintenance(target.name, List.of(MaintenanceTask.DETACH), new ProgressPrinter());
        printJson(client.getRepository(target.name));
    }

    private static void printJson(JsonNode value) throws IOException {
        System.out.println(Json.format(value));
    }
}
