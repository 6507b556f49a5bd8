package dev.packtable.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.cli.client.EndpointOptions;
import dev.packtable.cli.client.UsageClient;
import dev.packtable.cli.support.Json;
import dev.packtable.cli.support.TextTable;
import dev.packtable.frontend.admission.RateLimits.Scope;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code packtable usage}. */
@Command(name = "usage", description = "Print the heaviest subjects or repositories of the last 5 minutes.")
public final class UsageCommand implements Callable<Integer> {
    @Option(
            names = "--by",
            paramLabel = "subject|repository",
            defaultValue = "subject",
            description = "Default: subject.")
    private Scope scope;

    @Option(names = "--json", description = "Print the API's JSON.")
    private boolean isJson;

    @Mixin
    private EndpointOptions endpoint;

    @Override
    public Integer call() throws IOException, InterruptedException {
        JsonNode usage = new UsageClient(endpoint.resolveEndpoint()).getUsage(scope);
        if (isJson) {
            System.out.println(Json.format(usage));
        } else {
            TextTable.print(
                    List.of(scope.name(), "CPU seconds", "requests", "refused", "sent bytes"),
                    usage.required("entries")
                            .valueStream()
                            .map(UsageCommand::formatEntry)
                            .toList());
        }
        return 0;
    }

    /** A token's subject can have any characters, and a terminal would interpret control characters. */
    static String formatKey(JsonNode entry) {
        return entry.required("key").asText().replaceAll("\\p{Cc}", "?");
    }

    private static List<String> formatEntry(JsonNode entry) {
        return List.of(
                formatKey(entry),
                String.format(Locale.ROOT, "%.2f", entry.required("cpu_seconds").asDouble()),
                entry.required("request_count").asText(),
                entry.required("refusal_count").asText(),
                entry.required("sent_bytes").asText());
    }
}
