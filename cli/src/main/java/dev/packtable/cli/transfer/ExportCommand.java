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
import java.util.List;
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
        batch.runTransfers(names, name -> exportRepository(name, api.getRepository(name), endpoint));
        batch.throwIfAnyFailed();
        return 0;
    }

    private String exportRepository(RepositoryName name, JsonNode repository, Endpoint endpoint)
            throws IOException, InterruptedException {
        Path directory = PrivateFiles.createDirectories(outputDirectory.resolve(name + ".git"));
        Git git = new Git(directory, endpoint);
        if (Files.exists(directory.resolve("HEAD"))
                && ExportMetadata.read(directory).isEmpty()) {
            throw new CommandException(directory + " is a repository that no export wrote, and was left unchanged");
        }
        ExportMetadata.write(directory, repository);
        git.run("init", "--bare", "--object-format=sha1");
        git.run(
                "symbolic-ref",
                "HEAD",
                R_HEADS + repository.path("default_branch").asText());
        git.run(
                "fetch",
                "--quiet",
                "--prune",
                "--no-auto-gc",
                "--no-write-fetch-head",
                endpoint.getGitUrl(name),
                "+refs/*:refs/*");
        return "exported " + git.listLocalRefs().size() + " refs";
    }
}
