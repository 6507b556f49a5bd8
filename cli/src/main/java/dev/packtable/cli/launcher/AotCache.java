package dev.packtable.cli.launcher;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The JDK's ahead-of-time cache for the nodes of one role. They map its classes instead of each parsing a private copy.
 * A JVM ignores a cache that was made for other jars or another JDK.
 */
record AotCache(Path file) {
    /** For fewer nodes, creating the caches takes more CPU time than they save: see journal/launcher-and-start-up.md. */
    static final int MIN_NODE_COUNT = 32;

    /** Returns the options of a JVM that writes the cache when it exits. */
    List<String> listTrainingOptions() {
        return List.of("-XX:AOTCacheOutput=" + file);
    }

    /** By default a JVM relocates the cache to a random address, which gives it a private copy of most pages. */
    List<String> listOptions() {
        return Files.exists(file)
                ? List.of("-XX:AOTCache=" + file, "-XX:+UnlockDiagnosticVMOptions", "-XX:ArchiveRelocationMode=0")
                : List.of();
    }
}
