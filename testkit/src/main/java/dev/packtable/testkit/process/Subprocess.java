package dev.packtable.testkit.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;

/** An external command that runs to completion. Immutable. */
public record Subprocess(List<String> command, Map<String, String> environment) {
    /** Makes git ignore the user's and the system's configuration, never prompt, and print untranslated messages. */
    public static final Map<String, String> GIT_ENVIRONMENT = Map.of(
            "GIT_CONFIG_GLOBAL", "/dev/null", "GIT_CONFIG_NOSYSTEM", "1", "GIT_TERMINAL_PROMPT", "0", "LC_ALL", "C");

    public static Subprocess of(Object... command) {
        return new Subprocess(List.of(), Map.of()).withArguments(command);
    }

    /** Returns stock git with {@link #GIT_ENVIRONMENT}. */
    public static Subprocess forGit(Object executable) {
        return new Subprocess(List.of(executable.toString()), GIT_ENVIRONMENT);
    }

    /** Appends the string form of each argument. */
    public Subprocess withArguments(Object... arguments) {
        return new Subprocess(
                Stream.concat(command.stream(), Stream.of(arguments).map(String::valueOf))
                        .toList(),
                environment);
    }

    public Subprocess withVariable(String name, Object value) {
        Map<String, String> extended = new HashMap<>(environment);
        extended.put(name, value.toString());
        return new Subprocess(command, extended);
    }

    /** Pins the command and its descendants to {@code cpuList}, in the syntax of taskset. Empty means all CPUs. */
    public Subprocess withAffinity(String cpuList) {
        return cpuList.isEmpty()
                ? this
                : new Subprocess(List.of("taskset", "--cpu-list", cpuList), environment)
                        .withArguments(command.toArray());
    }

    /** Redirects standard output, for output that is too large for the heap. */
    public Subprocess withOutputFile(Path file) {
        return new Subprocess(List.of("sh", "-c", "exec \"$@\" >\"$0\"", file.toString()), environment)
                .withArguments(command.toArray());
    }

    /** Runs the command with more arguments, and returns its standard output. Throws if it fails. */
    public String run(Object... arguments) throws IOException {
        return new String(withArguments(arguments).runWithInput(new byte[0]), UTF_8);
    }

    /** Runs the command on {@code input}, and returns its standard output. Throws if it fails. */
    public byte[] runWithInput(byte[] input) throws IOException {
        Result result = runUnchecked(input);
        if (result.exitCode() != 0) {
            throw new IOException(String.join(" ", command) + " exited with " + result.exitCode() + ": "
                    + result.error().strip());
        }
        return result.output();
    }

    public record Result(int exitCode, byte[] output, String error) {}

    public Result runUnchecked(byte[] input) throws IOException {
        Process process = createBuilder().start();
        FutureTask<byte[]> error = new FutureTask<>(process.getErrorStream()::readAllBytes);
        Thread.ofPlatform().daemon().start(error);
        // A failed write means that the process exited early, which its exit code reports.
        Thread.ofPlatform().daemon().start(new FutureTask<>(() -> {
            try (OutputStream standardInput = process.getOutputStream()) {
                return new ByteArrayInputStream(input).transferTo(standardInput);
            }
        }));
        try {
            byte[] output = process.getInputStream().readAllBytes();
            return new Result(process.waitFor(), output, new String(error.get(), UTF_8));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while running " + command);
        } catch (ExecutionException e) {
            throw new IOException("cannot read the standard error of " + command, e);
        } finally {
            process.destroy();
        }
    }

    /** Starts the command as a server whose output is appended to {@code logFile}. */
    public Process startServer(Path logFile) throws IOException {
        return createBuilder()
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
                .start();
    }

    private ProcessBuilder createBuilder() {
        ProcessBuilder builder = new ProcessBuilder(command);
        builder.environment().putAll(environment);
        return builder;
    }
}
