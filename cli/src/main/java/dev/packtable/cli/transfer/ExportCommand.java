package dev.packtable.cli.transfer;

import static org.eclipse.jgit.lib.Constants.R_HEADS;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.client.Endpoint;
import dev.packtable.cli.client.EndpointOptions;
import dev.packtable.cli.client.Git;
import dev.packtable.cli.support.CommandException;
import dev.packtable.cli.support.PrivateFiles;
import dev.packtable.store.RepositoryName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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

    @Option(
            names = "--jobs",
            paramLabel = "N",
            defaultValue = "4",
            description = "Concurrent fetches. Default: ${DEFAULT-VALUE}.")
    private int jobCount;

    @Mixin
    private EndpointOptions endpointOptions;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Endpoint endpoint = endpointOptions.resolveEndpoint();
        ApiClient api = new ApiClient(endpoint);
        List<RepositoryName> names = api.listRepositories(prefix).stream()
                .filter(name -> !name.value().startsWith(RepositoryImporter.STAGING_PREFIX))
                .toList();
        if (names.isEmpty()) {
            throw new CommandException("no repository has a name that starts with '" + prefix + "'");
        }
        TransferBatch batch = new TransferBatch(names.size(), jobCount);
        batch.runTransfers(names, name -> exportRepository(name, readSettings(name, api), endpoint));
        batch.throwIfAnyFailed();
        return 0;
    }

    private static JsonNode readSettings(RepositoryName name, ApiClient api) throws IOException, InterruptedException {
        JsonNode repository = api.getRepository(name);
        // An empty update fails without admin permission. The fetch would instead prune hidden refs from the backup.
        return repository.required("hidden_ref_prefixes").isEmpty() ? repository : api.updateRepository(name, Map.of());
    }

    private String exportRepository(RepositoryName name, JsonNode repository, Endpoint endpoint)
            throws IOException, InterruptedException {
        Path directory = PrivateFiles.createDirectories(outputDirectory.resolve(name + ".git"));
        Git git = new Git(directory, endpoint);
        Optional<ExportMetadata> previous = ExportMetadata.read(directory);
        if (previous.isEmpty() && Files.exists(directory.resolve("HEAD"))) {
            throw new CommandException(directory + " is a repository that no export wrote, and was left unchanged");
        }
        String url = endpoint.getGitUrl(name);
        if (previous.map(ExportMetadata::incomplete).orElse(true)) {
            ExportMetadata.write(directory, repository, /* incomplete= */ true);
            git.run("init", "--bare", "--object-format=sha1");
        } else {
            // git prunes refs before it transfers objects. A dry run transfers them first, and changes no ref.
            fetchRefs(git, url, "--dry-run");
            if (!repository.required("public").asBoolean()) {
                // A fetch that fails halfway must not leave private commits in a backup that is marked public.
                ExportMetadata.write(directory, repository, /* incomplete= */ false);
            }
        }
        fetchRefs(git, url);
        git.run(
                "symbolic-ref",
                "HEAD",
                R_HEADS + repository.path("default_branch").asText());
        ExportMetadata.write(directory, repository, /* incomplete= */ false);
        return "exported " + git.listLocalRefs().size() + " refs";
    }

    private static void fetchRefs(Git git, String url, String... options) throws IOException, InterruptedException {
        List<String> arguments =
                new ArrayList<>(List.of("fetch", "--quiet", "--prune", "--no-auto-gc", "--no-write-fetch-head"));
        Collections.addAll(arguments, options);
        Collections.addAll(arguments, url, "+refs/*:refs/*");
        git.run(arguments.toArray(String[]::new));
    }
}
