package dev.packtable.frontend.access;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.RefCommand;
import dev.packtable.store.RepositoryName;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;

final class PreReceiveCallbackTest {
    @Test
    void rejectsWhenForgeDoesNotAnswer() throws IOException {
        try (ServerSocket forge = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                var callback = new PreReceiveCallback(
                        URI.create("http://127.0.0.1:" + forge.getLocalPort()),
                        new TokenSigner("x".repeat(32)),
                        Duration.ofMillis(100))) {
            RefCommand command = new RefCommand("refs/heads/main", ObjectId.zeroId(), ObjectId.zeroId());

            assertThat(callback.findRejections(
                            new RepositoryName("acme/app"), Grant.CLUSTER_ADMIN, List.of(command), List.of()))
                    .containsOnlyKeys("refs/heads/main");
        }
    }
}
