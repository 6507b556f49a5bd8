package dev.packtable.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.client.EndpointOptions;
import dev.packtable.cli.client.UsageClient;
import dev.packtable.cli.support.TextTable;
import dev.packtable.frontend.admission.RateLimits.Scope;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositoryName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code packtable limit}. */
@Command(name = "limit", description = "Limit the request rate of a subject or a repository in the whole cluster.")
public final class LimitCommand {
    static final class Target {
        @Parameters(index = "0", paramLabel = "subject|repository", description = "What the limit applies to.")
        private Scope scope;

        @Parameters(index = "1", paramLabel = "KEY", description = "The subject, or the repository's name or ID.")
        private String key;

        @Mixin
        private EndpointOptions endpoint;

        UsageClient createClient() throws IOException {
            return new UsageClient(endpoint.resolveEndpoint());
        }

        String resolveKey() throws IOException, InterruptedException {
            return scope == Scope.SUBJECT || Repository.isValidId(key)
                    ? key
                    : ApiClient.getId(new ApiClient(endpoint.resolveEndpoint()).getRepository(new RepositoryName(key)));
        }
    }

    @Command(name = "set", description = "Set a limit. It holds within 15 seconds.")
    void setLimit(
            @Mixin Target target,
            @Parameters(index = "2", paramLabel = "RATE", description = "Requests per second. 0 blocks.") double rate)
            throws IOException, InterruptedException {
        target.createClient().setLimit(target.scope, target.resolveKey(), rate);
    }

    @Command(name = "delete", description = "Lift a limit.")
    void deleteLimit(@Mixin Target target) throws IOException, InterruptedException {
        target.createClient().deleteLimit(target.scope, target.resolveKey());
    }

    @Command(name = "list", description = "Print all limits.")
    void listLimits(@Mixin EndpointOptions endpoint) throws IOException, InterruptedException {
        UsageClient client = new UsageClient(endpoint.resolveEndpoint());
        List<List<String>> rows = new ArrayList<>();
        for (Scope scope : Scope.values()) {
            for (JsonNode limit : client.listLimits(scope)) {
                rows.add(List.of(
                        scope.name().toLowerCase(Locale.ROOT),
                        UsageCommand.formatKey(limit),
                        limit.required("requests_per_second").asText()));
            }
        }
        TextTable.print(List.of("applies to", "key", "requests per second"), rows);
    }
}
