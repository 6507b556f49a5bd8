package dev.packtable.chaos.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskDamageTest {
    private static final int FILE_BYTES = 100;

    @Test
    void truncatesAnyOneFileOfEachDirectoryToAnySize(@TempDir Path directory) throws IOException {
        List<Path> files = Stream.of("raft/CURRENT", "raft/1.sst", "raft/2.sst", "content/values/1.values")
                .map(directory::resolve)
                .toList();
        SplittableRandom random = new SplittableRandom(1);
        Set<Path> allTruncatedFiles = new HashSet<>();
        Set<Long> sizes = new HashSet<>();
        for (int trial = 0; trial < 50; trial++) {
            for (Path file : files) {
                Files.createDirectories(file.getParent());
                Files.write(file, new byte[FILE_BYTES]);
            }

            DiskDamage.truncateRandomFiles(directory, random);

            List<Path> truncatedFiles = new ArrayList<>();
            for (Path file : files) {
                if (Files.size(file) < FILE_BYTES) {
                    truncatedFiles.add(file);
                    sizes.add(Files.size(file));
                }
            }
            assertThat(truncatedFiles).hasSize(2).contains(files.getLast());
            allTruncatedFiles.addAll(truncatedFiles);
        }
        assertThat(allTruncatedFiles).containsExactlyInAnyOrderElementsOf(files);
        assertThat(sizes).contains(0L, FILE_BYTES - 1L);
    }
}
