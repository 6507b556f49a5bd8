package dev.packtable.cli.support;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/** Runs another program to completion. */
public final class Subprocess {
    private Subprocess() {}

    /** What a program printed. Each {@code char} of {@code output} is one byte, since ref names need not be UTF-8. */
    public record Result(int exitCode, String output, String errorOutput) {
        public String getOutputOrThrow(String description) {
            if (exitCode != 0) {
                throw new CommandException(
                        description + " exited with status " + exitCode + ": " + errorOutput.strip());
            }
            return output;
        }
    }

    public static Result run(ProcessBuilder builder, String input) throws IOException, InterruptedException {
        Process process = builder.start();
        try {
            Future<byte[]> output = readInBackground(process.getInputStream());
            Future<byte[]> errorOutput = readInBackground(process.getErrorStream());
            try (OutputStream stream = process.getOutputStream()) {
                stream.write(input.getBytes(UTF_8));
            } catch (IOException e) {
                // A program that fails early closes its input. Its own error says more than "Broken pipe".
                if (process.waitFor() == 0) {
                    throw e;
                }
            }
            return new Result(
                    process.waitFor(),
                    new String(output.get(), ISO_8859_1).stripTrailing(),
                    new String(errorOutput.get(), UTF_8));
        } catch (ExecutionException e) {
            throw new IOException(
                    "cannot read the output of " + builder.command().getFirst(), e);
        } finally {
            process.destroy();
        }
    }

    private static Future<byte[]> readInBackground(InputStream stream) {
        FutureTask<byte[]> task = new FutureTask<>(stream::readAllBytes);
        Thread.ofPlatform().daemon().start(task);
        return task;
    }
}
