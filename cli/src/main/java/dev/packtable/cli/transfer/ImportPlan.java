package dev.packtable.cli.transfer;

import dev.packtable.cli.support.CommandException;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.RepositoryName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** The pools that the entries of a manifest form, and the entries that cannot be imported. */
final class ImportPlan {
    /** Git's own limit on a chain of alternates. */
    private static final int MAX_ALTERNATE_DEPTH = 6;

    private final Map<String, SourcePool> poolByKey = new LinkedHashMap<>();
    private final Map<String, Path> directoryById = new HashMap<>();
    private final Map<String, Exception> failureByName = new LinkedHashMap<>();

    private ImportPlan() {}

    static ImportPlan create(ImportManifest manifest) {
        ImportPlan plan = new ImportPlan();
        Map<String, List<Path>> directoriesByName = manifest.entries().stream()
                .distinct()
                .collect(Collectors.groupingBy(
                        ImportManifest.Entry::name,
                        LinkedHashMap::new,
                        Collectors.mapping(ImportManifest.Entry::directory, Collectors.toList())));
        directoriesByName.forEach((name, directories) -> {
            try {
                if (directories.size() > 1) {
                    throw new CommandException("several directories have this name: " + directories);
                }
                if (!name.contains("/")) {
                    throw new CommandException("the name has no owner; pass --owner, or give one in the manifest");
                }
                plan.addRepository(new RepositoryName(name), directories.getFirst());
            } catch (IOException | CommandException e) {
                plan.failureByName.put(name, e);
            } catch (InvalidRequestException e) {
                plan.failureByName.put(
                        name, new CommandException(e.getMessage() + "; choose a name with --manifest", e));
            }
        });
        return plan;
    }

    Collection<SourcePool> getPools() {
        return poolByKey.values();
    }

    Map<String, Exception> getFailureByName() {
        return failureByName;
    }

    private void addRepository(RepositoryName name, Path directory) throws IOException {
        Optional<ExportMetadata> metadata = ExportMetadata.read(directory);
        String id = metadata.flatMap(ExportMetadata::findId).orElse(null);
        if (id != null && directoryById.putIfAbsent(id, directory) != null) {
            throw new CommandException(directory + " is a copy of " + directoryById.get(id) + "; delete its "
                    + ExportMetadata.FILE_NAME + " to import it as a new repository");
        }
        Path objects = directory.resolve("objects").toFile().getCanonicalFile().toPath();
        String poolId = metadata.map(ExportMetadata::getPoolId).orElse(null);
        String poolKey = poolId != null ? poolId : followAlternates(objects).toString();
        List<SourceRepository> members = poolByKey
                .computeIfAbsent(poolKey, _ -> new SourcePool(poolKey, poolId, new ArrayList<>()))
                .members();
        // The repository that owns the shared objects is the upstream, so it goes first.
        members.add(
                poolKey.equals(objects.toString()) ? 0 : members.size(),
                new SourceRepository(
                        name,
                        id != null ? "an export of " + id : directory.toFile().getCanonicalPath(),
                        id,
                        new BareRepositoryReader(directory, id)));
    }

    /** Returns the object directory at the end of the chain of first alternates. */
    private static Path followAlternates(Path objects) throws IOException {
        Path current = objects;
        for (int depth = 0; depth < MAX_ALTERNATE_DEPTH; depth++) {
            Path file = current.resolve("info", "alternates");
            List<String> lines = Files.exists(file) ? Files.readAllLines(file) : List.of();
            Optional<Path> alternate = lines.stream()
                    .filter(line -> !line.isBlank())
                    .map(current::resolve)
                    .filter(Files::isDirectory)
                    .findFirst();
            if (alternate.isEmpty()) {
                break;
            }
            current = alternate.get().toRealPath();
        }
        return current;
    }
}
