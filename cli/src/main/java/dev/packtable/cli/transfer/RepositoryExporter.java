package dev.packtable.cli.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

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
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** Brings the copies in an export directory up to date. A copy only ever takes the refs of one repository ID. */
record RepositoryExporter(ExportDirectory output, Endpoint endpoint, ApiClient api) {
    private static final int MAX_ATTEMPT_COUNT = 3;

    /** A fetch fails at its start if a force push has just removed one of its tips, or a rename its name. */
    private static final Pattern RACE_ERROR = Pattern.compile("not our ref|not found");

    private static final int MAX_RACE_COUNT = 20;

    /**
     * Moves the copies of renamed repositories, and retires those of deleted ones. {@code nameById} has the repositories to
     * export, whose names are distinct. {@code liveNameById} has all repositories with {@code prefix}.
     */
    void moveStaleCopies(
            Map<RepositoryName, ExportMetadata> copies,
            Map<String, RepositoryName> nameById,
            Map<String, RepositoryName> liveNameById,
            String prefix)
            throws IOException, InterruptedException {
        Set<RepositoryName> names = Set.copyOf(nameById.values());
        Set<RepositoryName> liveNames = Set.copyOf(liveNameById.values());
        Map<RepositoryName, Path> retiredCopyByNewName = new HashMap<>();
        for (Map.Entry<RepositoryName, ExportMetadata> copy : copies.entrySet()) {
            RepositoryName name = copy.getKey();
            Optional<String> id = copy.getValue().findId();
            RepositoryName newName = id.map(nameById::get).orElse(null);
            if (newName != null) {
                if (!newName.equals(name)) {
                    retiredCopyByNewName.put(newName, output.retireCopy(name));
                }
            } else if (names.contains(name)
                    ? id.isPresent()
                    : (id.filter(liveNameById::containsKey).isEmpty()
                            && name.value().startsWith(prefix)
                            && (liveNames.contains(name) || hasLostName(name, id)))) {
                output.retireCopy(name);
            }
        }
        for (Map.Entry<RepositoryName, Path> copy : retiredCopyByNewName.entrySet()) {
            output.reinstateCopy(copy.getValue(), copy.getKey());
        }
    }

    /** Returns a summary, or nothing if {@code name} no longer leads to repository {@code id}. */
    Optional<String> exportRepository(RepositoryName name, String id) throws IOException, InterruptedException {
        Optional<JsonNode> repository = findRepository(name, id);
        for (int attempt = 1; repository.isPresent(); attempt++) {
            try {
                return Optional.of(updateCopy(name, repository.get()));
            } catch (CommandException e) {
                if (e instanceof RequestException failure && failure.isRetryable()) {
                    throw e;
                }
                repository = findRepository(name, id);
                boolean isRace = e instanceof RequestException
                        && RACE_ERROR.matcher(String.valueOf(e.getMessage())).find();
                if (repository.isPresent() && attempt >= (isRace ? MAX_RACE_COUNT : MAX_ATTEMPT_COUNT)) {
                    throw e;
                }
            }
        }
        return Optional.empty();
    }

    /**
     * A name outside the token's scope is not listed either, but its ref log gets 403 instead of 404. Another repository can
     * have taken {@code name} since the listing.
     */
    private boolean hasLostName(RepositoryName name, Optional<String> id) throws IOException, InterruptedException {
        try {
            api.readRefLog(name, "?page_size=1");
            return id.isPresent() && findRepository(name, id.get()).isEmpty();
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

    /** Only an admin of all repositories can name the ID. Otherwise, the caller's checks before and after must do. */
    private Map<String, String> listRefs(JsonNode repository) throws IOException, InterruptedException {
        try {
            return new GitTransport(api.restrictToRepository(ApiClient.getId(repository)), repository).listRefs();
        } catch (RequestException e) {
            if (e.getStatus() != Problem.FORBIDDEN) {
                throw e;
            }
            return new GitTransport(api, repository).listRefs();
        }
    }

    private String updateCopy(RepositoryName name, JsonNode initial) throws IOException, InterruptedException {
        Map<String, String> refs = listRefs(initial);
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
            git.initBareRepository(ApiClient.getObjectFormat(repository));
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
        // An argument of git symbolic-ref could hold only UTF-8.
        PrivateFiles.writeBytes(
                directory.resolve("HEAD"),
                ("ref: " + DefaultBranch.parse(repository).getRefName() + "\n").getBytes(ISO_8859_1));
        ExportMetadata.write(directory, repository, /* incomplete= */ false);
        return "exported " + refs.size() + " refs";
    }

    /** Leaves nothing but a copy of {@code repository} at its path. Returns whether a complete one is there. */
    private boolean prepareCopy(Git git, JsonNode repository) throws IOException, InterruptedException {
        RepositoryName name = ApiClient.getName(repository);
        ExportMetadata copy = ExportMetadata.read(git.gitDirectory()).orElse(null);
        if (copy == null) {
            if (Files.exists(git.gitDirectory().resolve("HEAD"))) {
                throw new CommandException(
                        git.gitDirectory() + " is a repository that no export wrote, and was left unchanged");
            }
            return false;
        }
        // A copy without an ID may be of an earlier repository of this name. It is updated only if that loses nothing.
        if (ApiClient.getObjectFormat(copy.repository()) != ApiClient.getObjectFormat(repository)
                || (copy.findId().isPresent()
                        ? !copy.findId().get().equals(ApiClient.getId(repository))
                        : (!copy.incomplete()
                                && !new GitTransport(api, repository)
                                        .reachesAll(git.listLocalRefs().values())))) {
            output.retireCopy(name);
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
