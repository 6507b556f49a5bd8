package dev.packtable.cli.transfer;

import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.client.EndpointOptions;
import dev.packtable.cli.support.CommandException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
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
            names = "--manifest",
            paramLabel = "FILE",
            description =
                    "Import what FILE lists: one {\"path\", \"name\"} per line, with paths relative to SOURCE_DIR.")
    private @Nullable Path manifestFile;

    @Option(names = "--only", paramLabel = "OWNER/NAME", description = "Import only this repository. Can be repeated.")
    private Set<String> requestedNames = new HashSet<>();

    @Option(
            names = "--update",
            description = "Give repositories that were imported earlier their source's current refs.")
    private boolean isUpdate;

    @Option(
            names = "--overwrite",
            description = "Like --update, but also discard pushes that the cluster has taken from others.")
    private boolean isOverwrite;

    @Option(
            names = "--adopt",
            description =
                    "Like --update, but also replace the refs of a repository that has no record of an import from its source.")
    private boolean isAdopt;

    @Mixin
    private TransferOptions transferOptions;

    @Mixin
    private EndpointOptions endpointOptions;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Jobs jobs = transferOptions.createJobs();
        ImportManifest manifest = manifestFile == null
                ? ImportManifest.scan(sourceDirectory, defaultOwner)
                : ImportManifest.read(manifestFile, sourceDirectory);
        Set<String> names = selectNames(manifest);
        ImportPlan plan = ImportPlan.create(manifest);
        ApiClient api = new ApiClient(endpointOptions.resolveEndpoint());
        try (TransferBatch batch = new TransferBatch(names.size())) {
            PoolImporter importer = PoolImporter.open(api, getPolicy(), jobs, batch);
            plan.getFailureByName().forEach((name, failure) -> {
                if (names.contains(name)) {
                    batch.reportFailure(name, 1, failure);
                }
            });
            jobs.forEach(plan.getPools(), pool -> importer.importPool(pool, name -> names.contains(name.value())));
            batch.throwIfAnyFailed("run the command again to retry them");
        }
        return 0;
    }

    private Set<String> selectNames(ImportManifest manifest) {
        Set<String> names =
                manifest.entries().stream().map(ImportManifest.Entry::name).collect(Collectors.toSet());
        for (String name : requestedNames) {
            if (!names.contains(name)) {
                throw new CommandException("--only " + name + ": no source repository has this name");
            }
        }
        return requestedNames.isEmpty() ? names : requestedNames;
    }

    private ConflictPolicy getPolicy() {
        if (isAdopt && isOverwrite) {
            throw new CommandException("--adopt and --overwrite cannot be combined; run one after the other");
        } else if (isAdopt) {
            return ConflictPolicy.ADOPT;
        } else if (isOverwrite) {
            return ConflictPolicy.OVERWRITE;
        }
        return isUpdate ? ConflictPolicy.UPDATE : ConflictPolicy.FAIL;
    }
}
