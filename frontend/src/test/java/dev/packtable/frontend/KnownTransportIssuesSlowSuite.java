package dev.packtable.frontend;

import static dev.packtable.table.KnownIssue.assertFixed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.MemoryPool;
import dev.packtable.store.MemoryUse;
import dev.packtable.table.KnownIssue;
import java.net.Socket;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The README's known issues of a front end that depend on timing. The class runs only if {@code -Dtest} selects it. */
final class KnownTransportIssuesSlowSuite extends FrontendTestBase {
    @BeforeEach
    void startFrontend() throws Exception {
        frontend.admission = FrontendLimits.createDefault().admission();
        startWithOneCommit();
    }

    @Test
    @ExpectedToFail(withExceptions = KnownIssue.class)
    void tarOfDeepTreeIsAsFastAsZip() throws Exception {
        runScript("""
                blob=$(git rev-parse HEAD:README)
                path=
                for level in $(seq 800); do
                  path+=d/
                  printf '100644 %s\\t%sf\\n' $blob $path
                done | git update-index --index-info
                git commit -qm deep
                """);
        pushAll();

        Duration zipTime = measureArchiveTime("zip");
        Duration tarTime = measureArchiveTime("tar");

        assertFixed("[tar time]", () -> assertThat(tarTime).as("tar time").isLessThan(zipTime.multipliedBy(3)));
    }

    @Test
    @ExpectedToFail(withExceptions = KnownIssue.class)
    void stalledArchivesLeaveMemoryForQueries() throws Exception {
        runScript("for index in $(seq 1200); do echo $index >file$index; done");
        commitFile("last", generateRandomContent(16 << 20));
        commitFile("text", "line\n".repeat(12_000));
        pushAll();
        MemoryPool memory = frontend.store.getMemory();
        List<Socket> downloads = new ArrayList<>();
        try (var reservation = memory.createReservation(MemoryUse.QUERIES)) {
            // Leaves the query memory of a small heap.
            reservation.growTo(memory.getLayout().getLimitBytes(MemoryUse.QUERIES) - (2 << 20));
            read("diff?revision=main");
            for (int index = 0; index < 4; index++) {
                downloads.add(frontend.sendRaw(
                        "GET /api/v1%s/-/archive?revision=main&format=zip HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\n\r\n"
                                .formatted(APP, TestFrontend.ADMIN_TOKEN)));
                Thread.sleep(Duration.ofSeconds(3));

                assertFixed("the memory for queries is not free", () -> read("diff?revision=main"));
            }
        } finally {
            for (Socket download : downloads) {
                download.close();
            }
        }
    }

    private Duration measureArchiveTime(String format) throws Exception {
        Instant start = Instant.now();
        read("archive?revision=main&format=" + format);
        return start.until(Instant.now());
    }
}
