package dev.packtable.cli.transfer;

import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.client.Endpoint;
import dev.packtable.cli.client.EndpointOptions;
import java.io.IOException;
import java.nio.file.Path;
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
        RepositoryLister lister = jobs.runJob(() -> RepositoryLister.open(api));
        try (ExportDirectory output = ExportDirectory.open(outputDirectory)) {
            new ClusterExporter(new RepositoryExporter(output, endpoint, api), lister, jobs, prefix)
                    .exportRepositories();
        }
        return 0;
    }
}
