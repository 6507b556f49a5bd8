package dev.packtable.frontend.access;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.ObjectId;
import dev.packtable.store.PendingPush;
import dev.packtable.store.RefCommand;
import dev.packtable.store.RepositoryName;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class PreReceiveCallbackTest {
    @Test
    void rejectsWhenForgeDoesNotAnswer() throws IOException {
        try (ServerSocket forge = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            var client = new ForgeClient(new TokenSigner("x".repeat(32)), Duration.ofMillis(100));
            var callback = new PreReceiveCallback(URI.create("http://127.0.0.1:" + forge.getLocalPort()), client);
            RefCommand command = new RefCommand("refs/heads/main", ObjectId.zeroId(), ObjectId.zeroId());
            var push = new PendingPush("id", List.of(command), Set.of(), new LongSummaryStatistics(), Optional::empty);

            assertThat(callback.findRejections(new RepositoryName("acme/app"), Grant.CLUSTER_ADMIN, push, List.of()))
                    .containsOnlyKeys("refs/heads/main");
        }
    }
}
