package dev.packtable.system;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;

/**
 * The programs that {@code bin/install-test-clients} installs. A test that needs one is skipped if {@code
 * PACKTABLE_TEST_CLIENTS} is not set, and fails if it is set and the program is missing.
 */
final class TestClients {
    private TestClients() {}

    static String resolvePath(String relativePath) {
        String directory = System.getenv("PACKTABLE_TEST_CLIENTS");
        assumeTrue(directory != null, "PACKTABLE_TEST_CLIENTS is not set; see bin/install-test-clients");
        return Path.of(directory, relativePath).toString();
    }

    /** Returns a client that runs the release of git that is the oracle, instead of the one on {@code PATH}. */
    static GitClient useNewestGit(GitClient git) {
        return git.withProgram(resolvePath("conda/bin/git"));
    }
}
