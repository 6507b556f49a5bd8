package dev.packtable.cli.transfer;

import static org.eclipse.jgit.lib.Constants.R_REFS;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.client.Git;
import dev.packtable.cli.support.CommandException;
import dev.packtable.cli.support.Json;
import dev.packtable.frontend.request.Latin1Strings;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads the refs and settings of a bare repository.
 *
 * @param expectedId the repository ID that the directory had when it was scanned, if it is an export
 */
record BareRepositoryReader(Path directory, @Nullable String expectedId) implements Jobs.Job<SourceRepository.Content> {
    @Override
    public SourceRepository.Content run() throws IOException, InterruptedException {
        Git git = new Git(directory);
        Optional<ExportMetadata> metadata = ExportMetadata.read(directory);
        if (metadata.filter(ExportMetadata::incomplete).isPresent()) {
            throw new CommandException("the export of " + directory + " never completed");
        }
        if (!Objects.equals(expectedId, metadata.flatMap(ExportMetadata::findId).orElse(null))) {
            throw new CommandException("an export has replaced " + directory + " with another repository");
        }
        List<String> properties = git.run("rev-parse", "--is-shallow-repository", "--show-object-format")
                .lines()
                .toList();
        if (!properties.getFirst().equals("false")) {
            throw new CommandException("a shallow repository cannot be imported");
        }
        // This fails on a broken ref, which a listing would silently omit.
        git.run("rev-list", "--all", "--max-count=0");
        Map<String, String> refs = git.listLocalRefs();
        requireReadableRefDirectories();
        ObjectNode description =
                metadata.isPresent() ? metadata.get().repository().deepCopy() : readRefRestrictions(git, refs.keySet());
        description.put(ApiClient.OBJECT_FORMAT_FIELD, properties.getLast());
        description.remove(DefaultBranch.BASE64_FIELD);
        git.findHeadBranch()
                .map(DefaultBranch::new)
                .orElseThrow(() -> new CommandException("its HEAD is detached; point it to the default branch"))
                .toFields()
                .forEach(description::put);
        return new SourceRepository.Content(git, refs, description);
    }

    /** Git takes a directory that it cannot open for an empty one. */
    private void requireReadableRefDirectories() throws IOException {
        Files.walkFileTree(
                directory.resolve("refs"),
                Set.of(FileVisitOption.FOLLOW_LINKS),
                Integer.MAX_VALUE,
                new SimpleFileVisitor<>() {
                    @Override
                    public FileVisitResult visitFileFailed(Path path, IOException failure) {
                        if (failure instanceof NoSuchFileException) {
                            return FileVisitResult.CONTINUE;
                        }
                        throw new CommandException("its refs cannot be read: " + failure);
                    }
                });
    }

    private ObjectNode readRefRestrictions(Git git, Set<String> refNames) throws IOException, InterruptedException {
        List<String> config = git.run("config", "--list").lines().toList();
        Set<String> hiddenPrefixes = convertHideRefs(config, "uploadpack", refNames);
        Set<String> protectedPrefixes = convertHideRefs(config, "receive", refNames);
        protectedPrefixes.removeAll(hiddenPrefixes);
        return Json.MAPPER.valueToTree(
                Map.of("hidden_ref_prefixes", hiddenPrefixes, "protected_ref_prefixes", protectedPrefixes));
    }

    /** Returns prefixes that cover at least the refs that git hides from {@code service}. See transfer.hideRefs in git-config(1). */
    private Set<String> convertHideRefs(List<String> config, String service, Set<String> refNames) {
        Set<String> prefixes = new LinkedHashSet<>();
        for (String line : config) {
            if (!line.startsWith("transfer.hiderefs=") && !line.startsWith(service + ".hiderefs=")) {
                continue;
            }
            String rule = line.substring(line.indexOf('=') + 1);
            String hierarchy = rule.replaceFirst("^!?\\^?", "").replaceFirst("/+$", "");
            String prefix = Latin1Strings.toText(refNames.contains(hierarchy) ? hierarchy : hierarchy + "/");
            if (rule.startsWith("!")) {
                prefixes.removeIf(other -> (other + "/").startsWith(Latin1Strings.toText(hierarchy) + "/"));
                if (prefixes.stream().anyMatch(prefix::startsWith)) {
                    System.err.println(directory + ": warning: the " + service + " exception " + rule
                            + " has no equivalent, and is ignored");
                }
            } else if (prefix.startsWith(R_REFS) && org.eclipse.jgit.lib.Repository.isValidRefName(prefix + "x")) {
                prefixes.add(prefix);
            }
        }
        return prefixes;
    }
}
