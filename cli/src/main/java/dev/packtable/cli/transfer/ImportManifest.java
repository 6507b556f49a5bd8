package dev.packtable.cli.transfer;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.cli.support.CommandException;
import dev.packtable.cli.support.Json;
import dev.packtable.cli.support.TextFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The directories to import, each with a name that is not validated yet. */
record ImportManifest(List<Entry> entries) {
    /** Gitaly's object pools. They are the alternates of other repositories, and no projects themselves. */
    private static final String GITALY_POOLS = "@pools";

    record Entry(Path directory, String name) {}

    /** Reads a file that has one JSON object with a {@code path} and a {@code name} on each line. */
    static ImportManifest read(Path file, Path root) throws IOException {
        List<Entry> entries = new ArrayList<>();
        try (JsonParser parser = Json.MAPPER.createParser(TextFiles.readString(file))) {
            while (parser.nextToken() != null) {
                String location = file + ":" + parser.currentTokenLocation().getLineNr();
                JsonNode entry = parser.readValueAsTree();
                if (!entry.path("path").isTextual() || !entry.path("name").isTextual()) {
                    throw new CommandException(location + ": expected {\"path\": \"...\", \"name\": \"...\"}");
                }
                Path path = Path.of(entry.path("path").asText()).normalize();
                if (path.isAbsolute() || path.startsWith("..")) {
                    throw new CommandException(
                            location + ": path must be relative to " + root + " and inside it, not " + path);
                }
                entries.add(new Entry(root.resolve(path), entry.path("name").asText()));
            }
        } catch (JsonProcessingException e) {
            throw new CommandException(file + ":" + e.getLocation().getLineNr() + ": " + e.getOriginalMessage(), e);
        }
        if (entries.isEmpty()) {
            throw new CommandException(file + " lists no repository");
        }
        return new ImportManifest(entries);
    }

    /** Names each repository under {@code root} by its path. {@code defaultOwner} owns those directly in it. */
    static ImportManifest scan(Path root, @Nullable String defaultOwner) throws IOException {
        List<Path> directories = GitDirectories.findAll(root).stream()
                .filter(directory -> !directory.startsWith(root.resolve(GITALY_POOLS))
                        && !directory.startsWith(root.resolve(ExportDirectory.RETIRED)))
                .toList();
        if (directories.isEmpty() || directories.contains(root)) {
            throw new CommandException(
                    root + " must be a directory that contains bare repositories, as OWNER/NAME.git");
        }
        List<Entry> entries = new ArrayList<>();
        for (Path directory : directories) {
            String name = root.relativize(directory).toString().replaceFirst("/?\\.git$", "");
            entries.add(new Entry(
                    directory, name.contains("/") || defaultOwner == null ? name : defaultOwner + "/" + name));
        }
        return new ImportManifest(entries);
    }
}
