package dev.packtable.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RefLayersTest {
    private RefLayers layers;

    @BeforeEach
    void createLayers(@TempDir Path directory) {
        layers = new RefLayers(new DataFiles(directory, directory));
    }

    /** An extra tip would make the next backup omit objects that no pack holds. A missing one would lose them at once. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void randomForksAndUpdatesKeepExactRefsAndTips(long seed) throws Exception {
        Random random = new Random(seed);
        List<Map<String, String>> expected = new ArrayList<>(List.of(Map.of()));
        List<StoredRefs> stored = new ArrayList<>(List.of(layers.writeRefs(Map.of(), List.of())));
        for (int step = 0; step < 80; step++) {
            int index = random.nextInt(stored.size());
            if (random.nextInt(8) == 0) {
                expected.add(expected.get(index));
                stored.add(stored.get(index));
            }
            Map<String, String> refs = new HashMap<>(expected.get(index));
            for (int count = 1 << random.nextInt(9); count > 0; count--) {
                refs.compute(
                        "refs/tags/\u00ff\u0085" + random.nextInt(400),
                        (_, _) -> random.nextInt(4) == 0 ? null : formatId(random.nextInt()));
            }
            expected.set(index, refs);
            stored.set(index, layers.writeRefs(refs, stored.get(index).layerFiles()));

            assertThat(stored.stream().map(layers::readRefs).toList()).isEqualTo(expected);
            assertThat(layers.collectTips(stored))
                    .isEqualTo(expected.stream()
                            .flatMap(map -> map.values().stream())
                            .collect(Collectors.toSet()));
        }
    }

    @Test
    void writesFileOnlyPastTheInlineLimit() throws Exception {
        Map<String, String> refs = new HashMap<>();
        for (int index = 1; index <= 100; index++) {
            refs.put("refs/tags/" + index, formatId(index));
        }
        List<DataFile> baseFiles = layers.writeRefs(refs, List.of()).layerFiles();
        for (int index = 1; index <= RefLayers.MAX_INLINE_REF_COUNT; index++) {
            refs.remove("refs/tags/" + index);
        }

        assertThat(layers.writeRefs(refs, baseFiles).layerFiles()).hasSize(1).isEqualTo(baseFiles);
        refs.remove("refs/tags/100");
        assertThat(layers.writeRefs(refs, baseFiles).layerFiles()).hasSize(2).startsWith(baseFiles.getFirst());
    }

    private static String formatId(int value) {
        return "%040x".formatted(value);
    }
}
