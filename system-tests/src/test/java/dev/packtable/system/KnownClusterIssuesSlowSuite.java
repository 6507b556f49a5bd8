package dev.packtable.system;

import static dev.packtable.system.ProtocolTestBase.assertAccepted;
import static dev.packtable.table.KnownIssue.assertFixed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import dev.packtable.table.KnownIssue;
import java.io.InputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The README's known issues that need a cluster and depend on timing. The class runs only if {@code -Dtest} selects it. */
class KnownClusterIssuesSlowSuite {
    @Test
    @ExpectedToFail(withExceptions = KnownIssue.class)
    void reencodedFileGetsKeepAlives() throws Exception {
        int sizeBytes = 200 << 20;
        RawObject base = GitObjects.createRandomBlob(sizeBytes);
        RawObject edited = new RawObject(OBJ_BLOB, Arrays.copyOf(base.getContent(), sizeBytes - 1), List.of());
        byte[] deltaPack = new PackBuilder()
                .addRefDelta(base, PackBuilder.encodeDelta(sizeBytes, sizeBytes - 1, ""))
                .build();
        try (TestCluster cluster = TestCluster.create("--frontends=1")) {
            Frontend frontend = cluster.getFrontend(0);
            WireClient wire = new WireClient(frontend, frontend.createRepository(), Protocol.V2);
            assertAccepted(wire.createRef("refs/tags/base", base, PackBuilder.buildClosure(base)), "refs/tags/base");
            assertAccepted(wire.createRef("refs/tags/edited", edited, deltaPack), "refs/tags/edited");

            List<Duration> readTimes = new ArrayList<>();
            long receivedBytes = 0;
            Instant readStart = Instant.now();
            try (InputStream body =
                    wire.startFetch("want " + edited.getId(), "done").body()) {
                byte[] buffer = new byte[1 << 20];
                for (int length = body.read(buffer); length >= 0; length = body.read(buffer)) {
                    readTimes.add(readStart.until(Instant.now()));
                    readStart = Instant.now();
                    receivedBytes += length;
                }
            }

            assertThat(receivedBytes).isGreaterThan(sizeBytes);
            assertFixed(
                    "[longest read]",
                    () -> assertThat(Collections.max(readTimes))
                            .as("longest read")
                            .isLessThan(Duration.ofSeconds(3)));
        }
    }
}
