package dev.packtable.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.bench.BenchCommand;
import dev.packtable.table.PortBlock;
import dev.packtable.testkit.pack.ObjectFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.eclipse.jgit.util.QuotedString;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A short run of {@code packtable-bench chaos}. docs/chaos.md has the command for the full one. */
@Tag("exclusive")
class ChaosTest {
    /** Only ends a run that hangs. The run itself limits the duration of each request and of each recovery. */
    private static final int TIMEOUT_MINUTES = 15;

    @AutoClose
    private final PortBlock ports = PortBlock.reserveAny();

    @ParameterizedTest
    @ValueSource(strings = {"sha1", "sha256"})
    @Timeout(value = TIMEOUT_MINUTES, unit = TimeUnit.MINUTES)
    void promisesHoldUnderFaults(String objectFormat, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path home)
            throws IOException {
        ProcessBuilder chaos = Packtable.createProcess();
        chaos.environment().put(ObjectFormat.VARIABLE, objectFormat);
        List<String> command = chaos.command();
        command.removeLast();
        command.addAll(List.of(
                BenchCommand.class.getName(),
                "chaos",
                "--packtable=" + writeLauncher(home),
                "--output-dir=" + home,
                "--faults=PARTITION,PAUSE_NODE,LOSE_ONLY_REACHABLE_NODE",
                "--base-port=" + ports.getBasePort(),
                "--storage-nodes=3",
                "--frontends=2",
                "--min-pushes=10",
                "--jvm-option=-XX:TieredStopAtLevel=1"));

        assertThat(Execution.run(chaos, new byte[0], Duration.ofMinutes(TIMEOUT_MINUTES))
                        .expectSuccess())
                .contains("seed 1 passed", "3 faults");
    }

    /** The checkout's {@code bin/packtable} would start a Maven build inside this one. */
    private static Path writeLauncher(Path home) throws IOException {
        String command = Packtable.createProcess().command().stream()
                .map(QuotedString.BOURNE::quote)
                .collect(Collectors.joining(" "));
        Path script = home.resolve("packtable");
        Files.writeString(script, "#!/bin/sh\nexec " + command + " \"$@\"\n");
        Files.setPosixFilePermissions(script, PosixFilePermissions.fromString("rwx------"));
        return script;
    }
}
