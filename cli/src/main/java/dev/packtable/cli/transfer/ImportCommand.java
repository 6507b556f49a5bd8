package dev.packtable.cli.transfer;

import dev.packtable.cli.client.EndpointOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code packtable import}. */
@Command(
        name = "import",
        description = {
            "Import a directory of bare repositories.",
            "Repositories that share objects through alternates share a pool. Run it again to resume."
        })
public final class ImportCommand implements Callable<Integer> {
    @Parameters(paramLabel = "SOURCE_DIR", description = "Holds OWNER/NAME.git directories.")
    private Path sourceDirectory;

    @Option(names = "--owner", paramLabel = "OWNER", description = "The owner of repositories directly in SOURCE_DIR.")
    private @Nullable String defaultOwner;

    @Option(
            names = "--jobs",
            paramLabel = "N",
            defaultValue = "4",
            description = "Concurrent pushes. Default: ${DEFAULT-VALUE}.")
    private int jobCount;

    @Mixin
    private EndpointOptions endpointOptions;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ImportPlan plan = ImportPlan.scan(sourceDirectory, defaultOwner);
        RepositoryImporter importer = new RepositoryImporter(endpointOptions.resolveEndpoint());
        TransferBatch batch = new TransferBatch(plan.directoryByName().size(), jobCount);
        batch.runTransfers(
                plan.listUpstreams(), name -> importer.importRepository(name, plan.getDirectory(name), null));
        batch.runTransfers(
                plan.parentByFork().keySet(),
                name -> importer.importRepository(
                        name, plan.getDirectory(name), plan.parentByFork().get(name)));
        batch.throwIfAnyFailed();
        return 0;
    }
}
