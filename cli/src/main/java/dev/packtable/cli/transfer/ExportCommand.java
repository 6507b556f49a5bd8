package dev.packtable.cli.transfer;

import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.client.Endpoint;
import dev.packtable.cli.client.EndpointOptions;
import dev.packtable.cli.support.CommandException;
import dev.packtable.store.RepositoryName;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code packtable export}. */
@Command(
        name = "export",
        description = {
            "Export repositories as self-contained bare repositories.",
            "A later export to the same directory transfers only the changes."
        })
public final class ExportCommand implements Callable<Integer> {
    @Parameters(paramLabel = "OUTPUT_DIR", description = "Receives OWNER/NAME.git directories.")
    private Path outputDirectory;

    @Option(
            names = "--prefix",
            paramLabel = "PREFIX",
            defaultValue = "",
            description = "Export only the names that start with PREFIX.")
    private String prefix;

    @Mixin
    private TransferOptions transferOptions;

    @Mixin
    private EndpointOptions endpointOptions;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Jobs jobs = transferOptions.createJobs();
        Endpoint endpoint = endpointOptions.resolveEndpoint();
        ApiClient api = new ApiClient(endpoint);
        LiveRepositories live = LiveRepositories.read(api, prefix);
        try (ExportDirectory output = ExportDirectory.open(outputDirectory);
                TransferBatch batch = new TransferBatch(live.idByName().size())) {
            Map<RepositoryName, ExportMetadata> copies = output.scanCopies();
            if (live.idByName().isEmpty()
                    && copies.keySet().stream().noneMatch(name -> name.value().startsWith(prefix))) {
                throw new CommandException("no repository has a name that starts with '" + prefix + "'");
            }
            RepositoryExporter exporter = new RepositoryExporter(output, endpoint, api);
            exporter.retireStaleCopies(copies, live, prefix);
            jobs.forEach(
                    live.idByName().entrySet(),
                    entry -> batch.runTransfer(
                            entry.getKey().value(),
                            () -> jobs.runJob(() -> exporter.exportRepository(entry.getKey(), entry.getValue()))));
            batch.throwIfAnyFailed("run the command again to retry them");
        }
        return 0;
    }
}
