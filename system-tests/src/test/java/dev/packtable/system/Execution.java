package dev.packtable.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.eclipse.jgit.util.FileUtils;

/** A finished program. Each {@code char} of its output is one byte. */
record Execution(List<String> command, int exitCode, String output, String errorOutput) {
    private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(5);

    static Execution run(ProcessBuilder builder, byte[] input) {
        return run(builder, input, DEFAULT_TIMEOUT);
    }

    static Execution run(ProcessBuilder builder, byte[] input, Duration timeout) {
        try {
            Path directory = Files.createTempDirectory("packtable-execution-");
            try {
                return runWithFiles(
                        builder,
                        Files.write(directory.resolve("input"), input),
                        directory.resolve("output"),
                        directory.resolve("error"),
                        timeout);
            } finally {
                FileUtils.delete(directory.toFile(), FileUtils.RECURSIVE);
            }
        } catch (IOException | InterruptedException e) {
            throw new AssertionError("cannot run " + builder.command(), e);
        }
    }

    private static Execution runWithFiles(
            ProcessBuilder builder, Path input, Path output, Path errorOutput, Duration timeout)
            throws IOException, InterruptedException {
        Process process = builder.redirectInput(input.toFile())
                .redirectOutput(output.toFile())
                .redirectError(errorOutput.toFile())
                .start();
        try {
            assertThat(process.waitFor(timeout))
                    .as("%s exits within %s", builder.command(), timeout)
                    .isTrue();
        } finally {
            process.destroy();
        }
        return new Execution(
                builder.command(),
                process.exitValue(),
                Files.readString(output, ISO_8859_1),
                Files.readString(errorOutput, ISO_8859_1));
    }

    /** Asserts success, and returns the output without its final line break. */
    String expectSuccess() {
        assertThat(exitCode)
                .as("exit code of %s, which printed:%n%.2000s%s", command, output, errorOutput)
                .isZero();
        return output.stripTrailing();
    }

    /** Asserts failure, and returns the error output. */
    String expectFailure() {
        assertThat(exitCode)
                .as("exit code of %s, which printed:%n%.2000s%s", command, output, errorOutput)
                .isNotZero();
        return errorOutput;
    }
}
