package dev.packtable.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.client.EndpointOptions;
import dev.packtable.cli.support.Json;
import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.RepositoryName;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code packtable repository}. Each subcommand prints the API's JSON. */
@Command(name = "repository", description = "Create, fork, list, change, maintain and delete repositories.")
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
                    ObjectFormat format)
            throws IOException, InterruptedException {
        printJson(target.createClient().createRepository(target.name, null, ApiClient.formatCreationFields(format)));
    }

    @Command(name = "fork", description = "Create FORK in the pool of PARENT, with its branches and tags.")
    void forkRepository(
            @Parameters(index = "0", paramLabel = "PARENT") RepositoryName parent,
            @Parameters(index = "1", paramLabel = "FORK") RepositoryName fork,
            @Mixin EndpointOptions endpoint)
            throws IOException, InterruptedException {
        printJson(new ApiClient(endpoint.resolveEndpoint()).createRepository(fork, parent));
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
                    boolean confirmsSettings)
            throws IOException, InterruptedException {
        Map<String, Object> changes = new HashMap<>();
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
