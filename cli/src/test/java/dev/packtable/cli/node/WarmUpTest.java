package dev.packtable.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.cli.support.Subprocess;
import dev.packtable.frontend.FrontendConfig;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmUpTest {
    /** A front end only logs a failed warm-up, so nothing else notices if the server starts to refuse its requests. */
    @Test
    void serverAcceptsEveryRequest(@TempDir Path directory) throws IOException {
        int roundCount = WarmUp.ROUNDS_PER_POOL + 1;

        assertThat(WarmUp.runRounds(directory, null, count -> count < roundCount))
                .isEqualTo(roundCount * WarmUp.CLIENT_NAMES.size());
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void worksWithACertificateForAnotherName(@TempDir Path directory) throws Exception {
        String command =
                "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj /CN=git.example.com"
                        + " -keyout key.pem -out chain.pem";
        Subprocess.run(new ProcessBuilder(command.split(" ", -1)).directory(directory.toFile()), "")
                .getOutputOrThrow("openssl");
        FrontendConfig.Tls tls = new FrontendConfig.Tls(directory.resolve("chain.pem"), directory.resolve("key.pem"));

        assertThat(WarmUp.runRounds(directory, tls, count -> count < 2)).isEqualTo(2 * WarmUp.CLIENT_NAMES.size());
    }
}
