package dev.packtable.cluster.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class WatermarkFileTest {
    /** A power loss drops the pages that the kernel counts as dirty. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void raiseLeavesNoDirtyPage(@TempDir Path directory) throws IOException {
        assumeThat(Files.getFileStore(directory).type()).isIn("ext4", "xfs");
        Path file = directory.toRealPath().resolve("watermark");
        try (WatermarkFile watermark = new WatermarkFile(file)) {
            watermark.raise(7);

            List<String> dirtySizes = Files.readAllLines(Path.of("/proc/self/smaps")).stream()
                    .dropWhile(line -> !line.endsWith(file.toString()))
                    .takeWhile(line -> !line.startsWith("VmFlags"))
                    .filter(line -> line.contains("_Dirty:"))
                    .toList();
            assertThat(dirtySizes).isNotEmpty().allMatch(line -> line.endsWith(" 0 kB"));
        }
    }
}
