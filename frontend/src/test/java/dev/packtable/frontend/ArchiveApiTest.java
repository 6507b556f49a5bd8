package dev.packtable.frontend;

import static dev.packtable.frontend.TestFrontend.ADMIN_TOKEN;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.store.MemoryPool;
import dev.packtable.store.MemoryUse;
import dev.packtable.store.RepositoryName;
import dev.packtable.table.KnownIssue;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The parts of an archive that depend on tags or on invalid attributes, and archives that fail. */
@Tag("both-formats")
final class ArchiveApiTest extends FrontendTestBase {
    private static final String ARCHIVE_PATH = "/api/v1" + APP + "/-/archive?format=tar";

    @BeforeEach
    void startFrontend() throws Exception {
        startWithOneCommit();
    }

    @Test
    void describesCommitByNewestTagAndChangesEntityTag() throws Exception {
        commitFile("src/.gitattributes", "VERSION export-subst\n");
        commitFile("src/VERSION", "$Format:%(describe:tags=true)$\n");
        String entityTag = "";
        for (String script : List.of(
                "git tag z",
                "GIT_COMMITTER_DATE='1700000000 +0000' git tag -m candidate v1.0-rc1",
                "GIT_COMMITTER_DATE='1700000001 +0000' git tag -m release v1.0",
                "GIT_COMMITTER_DATE='1700000002 +0000' git tag -m release v2.0; git update-ref refs/tags/renamed v2.0; git tag -d v2.0")) {
            runScript(script);
            pushAll();
            TestFrontend.Response response = sendConditionalRequest(entityTag).assertStatus(200);
            assertEqualsGitArchive(response);
            entityTag = response.getHeader("ETag");
            sendConditionalRequest(entityTag).assertStatus(304);
        }
    }

    @Test
    void entityTagWithoutSubstitutionIgnoresRefs() throws Exception {
        commitFile(".gitattributes", "* text\n");
        pushAll();
        String entityTag = read("archive?format=tar").getHeader("ETag");
        runScript("git tag v1");
        pushAll();
        sendConditionalRequest(entityTag).assertStatus(304);
    }

    @Test
    void ignoresLinesWithInvalidAttributeNames() throws Exception {
        runScript("touch a b c d e f g");
        commitFile(".gitattributes", """
                a text # do not export-ignore these
                b export-ignore --text
                c export-ignore a/b=c
                d export-ignore a=b/#
                e export-ignore
                e -export-ignore=value
                # comment\rf export-ignore
                g export-ignore =
                """);
        pushAll();
        assertEqualsGitArchive(read("archive?format=tar"));
    }

    @Test
    void anchoredDoubleStarMatchesAtEveryDepth() throws Exception {
        runScript("mkdir src; touch top src/kept.php src/ignored");
        commitFile(".gitattributes", """
                /** export-ignore
                /src -export-ignore
                /src/*.php -export-ignore
                """);
        pushAll();
        assertEqualsGitArchive(read("archive?format=tar"));
    }

    @Test
    void appliesEncodingThatJavaNamesDifferently() throws Exception {
        runScript("printf '\\351' > text");
        commitFile(".gitattributes", "text working-tree-encoding=latin-1\n");
        pushAll();
        assertEqualsGitArchive(read("archive?format=tar"));
    }

    @Test
    void errorResponseHasNoEntityTag() throws Exception {
        pushOversizedLink();
        TestFrontend.Response response =
                frontend.sendGet(ADMIN_TOKEN, ARCHIVE_PATH).assertStatus(400);
        assertThat(response.getHeader("ETag")).isEmpty();
        assertThat(response.getHeader("Cache-Control")).isEqualTo("no-store");
    }

    @Test
    void resetsHttp10ConnectionOnlyAfterFailure() throws Exception {
        commitFile("large", generateRandomContent(1_000_000));
        pushAll();
        assertThat(readWithHttp10().endsWith(read("archive?format=tar").getText()))
                .isTrue();
        pushOversizedLink();
        assertThatThrownBy(this::readWithHttp10).isInstanceOf(SocketException.class);
    }

    private String readWithHttp10() throws IOException {
        try (Socket socket = frontend.sendRaw(
                "GET " + ARCHIVE_PATH + " HTTP/1.0\r\nAuthorization: Bearer " + ADMIN_TOKEN + "\r\n\r\n")) {
            return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
        }
    }

    @Test
    void keepsLongPathsAndLinkTargets() throws Exception {
        // In some of these paths, the last byte that fits in a tar header is a slash.
        runScript("""
        for top in a bb; do
          path=$top/$(printf 'd/%.0s' $(seq 80))
          mkdir -p $path && echo text >${path}file && ln -s ${path}file link-$top
        done
        git add -A && git commit -qm deep
        """);
        pushAll();

        assertEqualsGitArchive(read("archive?revision=main&format=tar"));
    }

    @Test
    void stalledArchivesLeaveMemoryForQueries() throws Exception {
        pushLargeTree();
        MemoryPool memory = frontend.store.getMemory();
        List<Socket> downloads = new ArrayList<>();
        try (var reservation = memory.createReservation(MemoryUse.QUERIES)) {
            // Leaves the query memory of a small heap.
            reservation.growTo(reservation.getLimitBytes() - (2 << 20));
            for (int index = 0; index < 3; index++) {
                downloads.add(startZipDownload());
                downloads.getLast().getInputStream().skipNBytes(1 << 20);
                read("diff?revision=main");
            }
        } finally {
            for (Socket download : downloads) {
                download.close();
            }
        }
        waitUntil(() -> memory.getReservedBytes(MemoryUse.DOWNLOADS) == 0);
    }

    @Test
    @ExpectedToFail(withExceptions = KnownIssue.class)
    void stalledArchiveLeavesMemoryForAnother() throws Exception {
        pushLargeTree();
        frontend.store.fork(new RepositoryName("acme/app"), new RepositoryName("user/app"));
        try (var reservation = frontend.store.getMemory().createReservation(MemoryUse.DOWNLOADS);
                Socket download = startZipDownload()) {
            // Leaves the memory of one zip file.
            reservation.growTo(reservation.getLimitBytes() - (1 << 20));
            download.getInputStream().skipNBytes(1 << 20);

            TestFrontend.Response response = frontend.callApi("GET", "/repositories/user/app/-/archive?format=tar", "");

            KnownIssue.assertFixed("the memory for downloads is not free", () -> response.assertStatus(200));
        }
    }

    private void pushLargeTree() throws Exception {
        runScript("for index in $(seq 1200); do : >file$index; done");
        commitFile("last", generateRandomContent(16 << 20));
        commitFile("text", "line\n".repeat(12_000));
        pushAll();
    }

    private Socket startZipDownload() throws IOException {
        Socket socket =
                frontend.sendRaw("GET /api/v1%s/-/archive?format=zip HTTP/1.1\r\nAuthorization: Bearer %s\r\n\r\n"
                        .formatted(APP, ADMIN_TOKEN));
        socket.setReceiveBufferSize(128 << 10);
        return socket;
    }

    private void pushOversizedLink() throws Exception {
        runScript(
                "git update-index --add --cacheinfo 120000,$(seq 2000 | git hash-object -w --stdin),link; git commit -qm link");
        pushAll();
    }

    private TestFrontend.Response sendConditionalRequest(String entityTag) throws Exception {
        return frontend.sendGet(ADMIN_TOKEN, ARCHIVE_PATH, "If-None-Match", entityTag);
    }

    private void assertEqualsGitArchive(TestFrontend.Response response) throws Exception {
        Files.write(directory.resolve("actual.tar"), response.http().body());
        runScript("""
                rm -rf ../actual ../expected; mkdir ../actual ../expected; git archive main | tar -xC ../expected
                tar -xf ../actual.tar -C ../actual --strip-components=1; diff -r ../expected ../actual
                """);
    }
}
