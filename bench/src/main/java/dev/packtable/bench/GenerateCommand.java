package dev.packtable.bench;

import dev.packtable.bench.history.HistoryGenerator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "generate", description = "Writes a bare repository with a seeded, kernel-shaped history.")
final class GenerateCommand implements Callable<Integer> {
    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec spec;

    @Parameters(paramLabel = "GIT_DIR", description = "The repository to create. It must not exist.")
    @SuppressWarnings("NullAway.Init")
    private Path gitDirectory;

    @Option(names = "--objects", description = "The approximate object count, from 100 to 20,000,000.")
    private int objectCount = 2_000_000;

    @Option(names = "--seed", description = "The same seed and object count give the same object IDs.")
    private long seed = 1;

    @Override
    public Integer call() throws IOException {
        if (objectCount < 100 || objectCount > 20_000_000) {
            throw new ParameterException(spec.commandLine(), "--objects must be from 100 to 20000000: " + objectCount);
        }
        if (Files.exists(gitDirectory)) {
            throw new ParameterException(spec.commandLine(), "GIT_DIR already exists: " + gitDirectory);
        }
        HistoryGenerator.Summary summary = HistoryGenerator.generateRepository(gitDirectory, objectCount, seed);
        System.out.printf(
                Locale.ROOT,
                "%s: %,d objects, %,d commits, %,d refs, %,d pack bytes (%d per object)%n",
                gitDirectory,
                summary.objectCount(),
                summary.commitCount(),
                summary.refCount(),
                summary.packBytes(),
                summary.packBytes() / summary.objectCount());
        return 0;
    }
}
