package dev.packtable.cli.backup;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Converts between ref maps and {@link StoredRefs}. Thread-safe. */
final class RefLayers {
    static final int MAX_INLINE_REF_COUNT = 8;

    private static final int CACHED_BYTES_PER_REF = 200;

    private final DataFiles files;
    private final LoadingCache<DataFile, Map<String, String>> layers;

    RefLayers(DataFiles files) {
        this.files = files;
        this.layers = Caffeine.newBuilder()
                .maximumWeight(Runtime.getRuntime().maxMemory() / 4 / CACHED_BYTES_PER_REF)
                .<DataFile, Map<String, String>>weigher((_, layer) -> layer.size())
                .build(this::readLayer);
    }

    Map<String, String> readRefs(StoredRefs stored) {
        Map<String, String> refs = new HashMap<>();
        stored.layerFiles().forEach(file -> refs.putAll(layers.get(file)));
        refs.putAll(stored.inlineLayer());
        refs.values().removeIf(RefLayers::isDeletion);
        return refs;
    }

    /** Stores {@code refs} as changes to {@code baseFiles}. A new layer absorbs older ones of up to twice its size. */
    StoredRefs writeRefs(Map<String, String> refs, List<DataFile> baseFiles) throws IOException, InterruptedException {
        List<DataFile> layerFiles = new ArrayList<>(baseFiles);
        Map<String, String> changes = computeChanges(layerFiles, refs);
        while (changes.size() > MAX_INLINE_REF_COUNT
                && !layerFiles.isEmpty()
                && layers.get(layerFiles.getLast()).size() <= 2 * changes.size()) {
            layerFiles.removeLast();
            changes = computeChanges(layerFiles, refs);
        }
        if (changes.size() <= MAX_INLINE_REF_COUNT) {
            return new StoredRefs(layerFiles, changes);
        }
        StringBuilder text = new StringBuilder();
        changes.forEach((name, id) -> text.append(id).append(' ').append(name).append('\n'));
        layerFiles.add(files.writeText(text.toString()));
        return new StoredRefs(layerFiles, Map.of());
    }

    /** Returns the targets of all refs of {@code repositories}. An entry of a shared layer is visited until one uses it. */
    Set<String> collectTips(Collection<StoredRefs> repositories) {
        Set<String> tips = new HashSet<>();
        Map<DataFile, List<Map.Entry<String, String>>> overriddenEntriesByFile = new HashMap<>();
        for (StoredRefs stored : repositories) {
            tips.addAll(stored.inlineLayer().values());
            List<Map<String, String>> laterLayers = new ArrayList<>(List.of(stored.inlineLayer()));
            for (DataFile file : stored.layerFiles().reversed()) {
                Map<String, String> layer = layers.get(file);
                List<Map.Entry<String, String>> overridden = new ArrayList<>();
                Collection<Map.Entry<String, String>> candidates = overriddenEntriesByFile.put(file, overridden);
                for (Map.Entry<String, String> entry : candidates == null ? layer.entrySet() : candidates) {
                    if (laterLayers.stream().anyMatch(later -> later.containsKey(entry.getKey()))) {
                        overridden.add(entry);
                    } else {
                        tips.add(entry.getValue());
                    }
                }
                laterLayers.add(layer);
            }
        }
        tips.removeIf(RefLayers::isDeletion);
        return tips;
    }

    private Map<String, String> computeChanges(List<DataFile> layerFiles, Map<String, String> refs) {
        Map<String, String> baseRefs = readRefs(new StoredRefs(layerFiles, Map.of()));
        Map<String, String> changes = new TreeMap<>();
        refs.forEach((name, id) -> {
            if (!id.equals(baseRefs.remove(name))) {
                changes.put(name, id);
            }
        });
        baseRefs.forEach((name, id) -> changes.put(name, "0".repeat(id.length())));
        return changes;
    }

    private static boolean isDeletion(String id) {
        return id.chars().allMatch(digit -> digit == '0');
    }

    private Map<String, String> readLayer(DataFile file) {
        try {
            return files.readText(file)
                    .lines()
                    .map(line -> line.split(" ", 2))
                    .collect(Collectors.toMap(fields -> fields[1], fields -> fields[0]));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
