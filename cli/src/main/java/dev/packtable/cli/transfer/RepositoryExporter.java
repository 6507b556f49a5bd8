package dev.packtable.cli.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.eclipse.jgit.lib.Constants.R_HEADS;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.client.Endpoint;
import dev.packtable.cli.client.Git;
import dev.packtable.cli.client.GitTransport;
import dev.packtable.cli.client.RequestException;
import dev.packtable.cli.support.CommandException;
import dev.packtable.cli.support.PrivateFiles;
import dev.packtable.frontend.request.Problem;
import dev.packtable.store.RepositoryName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Brings the copies in an export directory up to date. A copy only ever takes the refs of one repository ID. */
record RepositoryExporter(ExportDirectory output, Endpoint endpoint, ApiClient api) {
    /** A fetch fails if a force push has just removed one of its tips. */
    private static final int MAX_ATTEMPT_COUNT = 3;

    /** Retires the copies of renamed and deleted repositories. {@code live} lists the names that start with {@code prefix}. */
    void retireStaleCopies(Map<RepositoryName, ExportMetadata> copies, LiveRepositories live, String prefix)
            throws IOException, InterruptedException {
        for (Map.Entry<RepositoryName, ExportMetadata> copy : copies.entrySet()) {
            RepositoryName name = copy.getKey();
            Optional<String> id = copy.getValue().findId();
            String liveId = live.idByName().get(name);
            boolean isStale = liveId != null
                    ? !id.orElse(liveId).equals(liveId)
                    : id.filter(live.nameById()::containsKey).isPresent()
                            || (name.value().startsWith(prefix) && isUnused(name));
            if (isStale) {
                output.retireCopy(name, copy.getValue());
            }
        }
    }

    /** Returns a summary. */
    String exportRepository(RepositoryName name, String id) throws IOException, InterruptedException {
        for (int attempt = 1; ; attempt++) {
            Optional<JsonNode> repository = findRepository(name, id);
            if (repository.isEmpty()) {
                return retireAbsentRepository(name, id);
            }
            try {
                return updateCopy(name, repository.get());
            } catch (CommandException e) {
                if (attempt == MAX_ATTEMPT_COUNT || (e instanceof RequestException failure && failure.isRetryable())) {
                    throw e;
                }
            }
        }
    }

    /** A gateway can send a problem document of its own, so only a successful listing proves the absence. */
    private String retireAbsentRepository(RepositoryName name, String id) throws IOException, InterruptedException {
        RepositoryName liveName = LiveRepositories.read(api, "").nameById().get(id);
        if (name.equals(liveName)) {
            throw new CommandException("it is listed, but " + endpoint + " does not find it; its copy is unchanged");
        }
        Optional<ExportMetadata> copy = ExportMetadata.read(output.getPath(name));
        if (copy.isPresent()) {
            output.retireCopy(name, copy.get());
        }
        if (liveName != null) {
            throw new CommandException("it was renamed to " + liveName + " during the export");
        }
        return "skipped: it was deleted during the export";
    }

    /** A name outside the token's scope is not listed either, but its ref log gets 403 instead of 404. */
    private boolean isUnused(RepositoryName name) throws IOException, InterruptedException {
        try {
            api.readRefLog(name, "?page_size=1");
            return false;
        } catch (RequestException e) {
            if (!e.isProblem(Problem.NOT_FOUND) && !e.isProblem(Problem.FORBIDDEN)) {
                throw e;
            }
            return e.isProblem(Problem.NOT_FOUND);
        }
    }

    private Optional<JsonNode> findRepository(RepositoryName name, String id) throws IOException, InterruptedException {
        return api.findRepository(name)
                .filter(repository -> ApiClient.getId(repository).equals(id));
    }

    private String updateCopy(RepositoryName name, JsonNode initial) throws IOException, InterruptedException {
        Map<String, String> refs = new GitTransport(api, name).listRefs();
        // The name led to this ID before and after the listing, so the refs are this repository's.
        JsonNode repository = findRepository(name, ApiClient.getId(initial))
                .orElseThrow(() -> new CommandException("it was deleted or renamed during the export"));
        if (!repository.required("hidden_ref_prefixes").isEmpty()) {
            // An empty update fails without admin permission. The export would instead drop the hidden refs.
            api.updateRepository(name, Map.of());
        }
        Path directory = output.getPath(name);
        Git git = new Git(directory, endpoint);
        if (!prepareCopy(git, repository)) {
            ExportMetadata.write(directory, repository, /* incomplete= */ true);
            git.initBareRepository();
        } else if (!repository.required("public").asBoolean()) {
            // An export that fails halfway must not leave private commits in a copy that is marked public.
            ExportMetadata.write(directory, repository, /* incomplete= */ false);
        }
        Map<String, String> oldRefs = git.listLocalRefs();
        if (!oldRefs.equals(refs)) {
            Set<String> wants = new HashSet<>(refs.values());
            oldRefs.values().forEach(wants::remove);
            git.fetchObjects(endpoint.getGitUrl(name), wants);
            replaceRefs(git, refs);
        }
        git.run(
                "symbolic-ref",
                "HEAD",
                R_HEADS + repository.required("default_branch").asText());
        ExportMetadata.write(directory, repository, /* incomplete= */ false);
        return "exported " + refs.size() + " refs";
    }

    /** Leaves nothing but a copy of {@code repository} at its path. Returns whether a complete one is there. */
    private boolean prepareCopy(Git git, JsonNode repository) throws IOException, InterruptedException {
        RepositoryName name = ApiClient.getName(repository);
        output.reinstateCopy(ApiClient.getId(repository), name);
        ExportMetadata copy = ExportMetadata.read(git.gitDirectory()).orElse(null);
        if (copy == null) {
            if (Files.exists(git.gitDirectory().resolve("HEAD"))) {
                throw new CommandException(
                        git.gitDirectory() + " is a repository that no export wrote, and was left unchanged");
            }
            return false;
        }
        // A copy without an ID may be of an earlier repository of this name. It is updated only if that loses no
        // history.
        if (!copy.incomplete()
                && copy.findId().isEmpty()
                && !new GitTransport(api, name).reachesAll(git.listLocalRefs().values())) {
            output.retireCopy(name, copy);
            return false;
        }
        return !copy.incomplete();
    }

    /** Changes all refs in one rename. Git would create and lock one file per ref. */
    private static void replaceRefs(Git git, Map<String, String> refs) throws IOException, InterruptedException {
        // A loose ref would override the packed one.
        git.run("pack-refs", "--all");
        StringBuilder content = new StringBuilder("# pack-refs with: sorted \n");
        new TreeMap<>(refs)
                .forEach((name, id) ->
                        content.append(id).append(' ').append(name).append('\n'));
        PrivateFiles.writeBytes(
                git.gitDirectory().resolve("packed-refs"), content.toString().getBytes(ISO_8859_1));
        if (!git.listLocalRefs().equals(refs)) {
            throw new CommandException(
                    git.gitDirectory() + " has loose refs that git cannot pack; delete its stale .lock files");
        }
    }
}
