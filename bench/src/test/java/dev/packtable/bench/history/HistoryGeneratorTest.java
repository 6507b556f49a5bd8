package dev.packtable.bench.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.testkit.process.Subprocess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryGeneratorTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {100, 8000})
    void gitAcceptsEveryObjectAndReachesAllOfThem(int objectCount) throws IOException {
        HistoryGenerator.Summary summary = HistoryGenerator.generateRepository(directory, objectCount, 7);
        Subprocess git = Subprocess.forGit("git").withArguments("-C", directory);

        assertThat(git.run("fsck", "--strict", "--unreachable")).isEmpty();
        assertThat(git.run("rev-list", "--all", "--objects").lines()).hasSize(summary.objectCount());
        assertThat(summary.objectCount()).isGreaterThanOrEqualTo(objectCount);
    }

    @Test
    void historyIsKernelShaped() throws IOException {
        HistoryGenerator.Summary summary = HistoryGenerator.generateRepository(directory, 10_000, 3);
        Subprocess git = Subprocess.forGit("git").withArguments("-C", directory);

        assertThat(summary.packBytes() / summary.objectCount()).isBetween(200L, 320L);
        assertThat(git.run("rev-list", "--merges", "main")).isNotEmpty();
        assertThat(git.run("log", "--diff-filter=R", "--oneline", "-1", "main")).isNotEmpty();
        assertThat(git.run("for-each-ref")).contains("tag\trefs/tags/v0.1", "refs/heads/stable/");
    }

    @Test
    void seedDeterminesTheObjectIds() throws IOException {
        assertThat(generateRefs("first", 1))
                .isEqualTo(generateRefs("second", 1))
                .isNotEqualTo(generateRefs("third", 2));
    }

    private String generateRefs(String name, long seed) throws IOException {
        HistoryGenerator.generateRepository(directory.resolve(name), 1000, seed);
        return Files.readString(directory.resolve(name).resolve("packed-refs"));
    }
}
