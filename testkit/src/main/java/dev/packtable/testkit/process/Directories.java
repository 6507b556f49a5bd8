package dev.packtable.testkit.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import org.eclipse.jgit.util.FileUtils;

public final class Directories {
    private Directories() {}

    public static void deleteRecursively(Path directory) throws IOException {
        FileUtils.delete(directory.toFile(), FileUtils.RECURSIVE | FileUtils.SKIP_MISSING);
    }

    /** Returns the size of the files under {@code directory}. Files that vanish during the scan are not an error. */
    public static long measureDiskBytes(Path directory) throws IOException {
        byte[] output = Subprocess.of("du", "--summarize", "--bytes", directory)
                .runUnchecked(new byte[0])
                .output();
        return Long.parseLong(new String(output, UTF_8).split("\t", 2)[0]);
    }
}
