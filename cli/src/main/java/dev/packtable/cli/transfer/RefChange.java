package dev.packtable.cli.transfer;

import dev.packtable.cli.client.Git;
import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.Constants;

/** A change of a repository's refs, whose new objects are in {@code source}. Both maps have object IDs by ref name. */
record RefChange(Git source, Map<String, String> oldRefs, Map<String, String> newRefs) {
    /** Refs with this in their name keep a part of a history reachable until the rest has arrived. */
    private static final String PART_DIRECTORY = "packtable-import-" + UUID.randomUUID() + "/";

    private static final int MAX_BLOBS_PER_PART = 50_000;

    /** Returns the changed names in an order in which any prefix can be applied, and keeps the pushed parts reachable. */
    List<String> listChangedNames() {
        return Stream.concat(oldRefs.keySet().stream(), newRefs.keySet().stream())
                .filter(name -> !Objects.equals(oldRefs.get(name), newRefs.get(name)))
                .distinct()
                .sorted(Comparator.<String, Boolean>comparing(name -> name.contains(PART_DIRECTORY))
                        .thenComparing(newRefs::containsKey)
                        .thenComparing(Comparator.naturalOrder()))
                .toList();
    }

    Set<String> listWants() {
        return newRefs.entrySet().stream()
                .filter(ref -> !ref.getValue().equals(oldRefs.get(ref.getKey())))
                .map(Map.Entry::getValue)
                .collect(Collectors.toSet());
    }

    Set<String> findHaves() throws IOException, InterruptedException {
        return source.findObjectTypes(oldRefs.values()).keySet();
    }

    /** Returns the refs after the first half of the changed names, unless only one changes. */
    Optional<Map<String, String>> splitByNames() {
        List<String> names = listChangedNames();
        Map<String, String> refs = new HashMap<>(oldRefs);
        names.subList(0, names.size() / 2).forEach(name -> refs.compute(name, (_, _) -> newRefs.get(name)));
        return names.size() > 1 ? Optional.of(refs) : Optional.empty();
    }

    /** Returns refs that reach about half of the new objects, unless the change is too small to split. */
    Optional<Map<String, String>> splitByObjects(String partRefPrefix) throws IOException, InterruptedException {
        String range = Git.formatRange(listWants(), findHaves());
        Collection<String> partTips = findTipsOfOlderHalf(range);
        if (partTips.isEmpty()) {
            partTips = findHalfOfBlobs(range);
        }
        Map<String, String> refs = new HashMap<>(oldRefs);
        partTips.forEach(id -> refs.put(partRefPrefix + PART_DIRECTORY + id, id));
        return partTips.isEmpty() ? splitByNames() : Optional.of(refs);
    }

    private Set<String> findTipsOfOlderHalf(String range) throws IOException, InterruptedException {
        List<String> lines = source.runWithInput(range, "rev-list", "--topo-order", "--reverse", "--parents", "--stdin")
                .lines()
                .toList();
        Set<String> tips = new HashSet<>();
        for (String line : lines.subList(0, lines.size() / 2)) {
            List<String> commitAndParents = List.of(line.split(" ", -1));
            commitAndParents.forEach(tips::remove);
            tips.add(commitAndParents.getFirst());
        }
        return tips;
    }

    /** One commit can exceed a push's limits if it squashes several. */
    private List<String> findHalfOfBlobs(String range) throws IOException, InterruptedException {
        List<String> ids = source.runWithInput(range, "rev-list", "--objects", "--no-object-names", "--stdin")
                .lines()
                .toList();
        Map<String, String> typeById = source.findObjectTypes(ids);
        List<String> blobIds = ids.stream()
                .filter(id -> Constants.TYPE_BLOB.equals(typeById.get(id)))
                .toList();
        return blobIds.subList(0, Math.min(MAX_BLOBS_PER_PART, blobIds.size() / 2));
    }
}
