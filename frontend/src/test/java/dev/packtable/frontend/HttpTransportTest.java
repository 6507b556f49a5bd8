package dev.packtable.frontend;

import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;

@Tag("both-formats")
final class HttpTransportTest extends TransportTestBase {
    @BeforeEach
    void startFrontend() throws IOException {
        frontend.start(directory);
    }

    @Override
    String getUrl(String repositoryName) {
        return frontend.getGitUrl(TestFrontend.ADMIN_TOKEN, repositoryName);
    }
}
