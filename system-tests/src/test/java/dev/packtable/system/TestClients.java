package dev.packtable.system;

import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.nio.file.Path;
import java.util.Objects;

/**
 * The programs that {@code bin/install-test-clients} installs. A test that needs one fails without it, unless {@code
 * PACKTABLE_TEST_CLIENTS} is {@code none}, which skips the test.
 */
final class TestClients {
    private TestClients() {}

    static String resolvePath(String relativePath) {
        String directory = System.getenv("PACKTABLE_TEST_CLIENTS");
        Objects.requireNonNull(
                directory, "PACKTABLE_TEST_CLIENTS must be a directory of bin/install-test-clients, or none");
        assumeFalse(directory.equals("none"), "PACKTABLE_TEST_CLIENTS is none");
        return Path.of(directory, relativePath).toString();
    }

    /** Returns a client that runs the release of git that is the oracle, instead of the one on {@code PATH}. */
    static GitClient useNewestGit(GitClient git) {
        return git.withProgram(resolvePath("conda/bin/git"));
    }
}
