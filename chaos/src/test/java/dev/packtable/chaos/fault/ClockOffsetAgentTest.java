package dev.packtable.chaos.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.testkit.process.Subprocess;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClockOffsetAgentTest {
    /** Prints the wall clock in epoch milliseconds, as each of the JDK's interfaces reports it. */
    static final class ClockPrinter {
        private ClockPrinter() {}

        public static void main(String[] arguments) {
            System.out.println(System.currentTimeMillis());
            System.out.println(Instant.now().toEpochMilli());
            System.out.println(Clock.systemUTC().millis());
            System.out.println(InstantSource.system().millis());
        }
    }

    @Test
    void offsetsEveryWallClock(@TempDir Path directory) throws IOException {
        Duration offset = Duration.ofDays(-365);
        long startMillis = System.currentTimeMillis();
        String output = Subprocess.of(Path.of(System.getProperty("java.home"), "bin", "java"))
                .run(
                        ClockOffsetAgent.createJvmOption(directory, offset),
                        "-cp",
                        System.getProperty("java.class.path"),
                        ClockPrinter.class.getName());

        assertThat(output.lines())
                .hasSize(4)
                .allSatisfy(line -> assertThat(Long.parseLong(line) - offset.toMillis())
                        .isBetween(startMillis, System.currentTimeMillis()));
    }
}
