package dev.packtable.frontend;

import static dev.packtable.frontend.TestFrontend.ADMIN_TOKEN;
import static dev.packtable.frontend.TestFrontend.encodeLines;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.packtable.frontend.access.Permission;
import dev.packtable.store.ObjectId;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.PushPolicy;
import dev.packtable.store.PushRequest;
import dev.packtable.store.RefCommand;
import dev.packtable.store.RepositoryName;
import dev.packtable.table.Cell;
import dev.packtable.table.memory.InMemoryContentTable;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that stock git does not send, and properties of responses that it does not show. */
@Tag("both-formats")
final class WireProtocolTest extends FrontendTestBase {
    private static final String INFO_REFS = "/acme/app.git/info/refs?service=git-upload-pack";

    private String tipId;

    /** The replica of the object index that answers first lacks this object. */
    private volatile ByteString unreplicatedId = ByteString.fromHex(UNKNOWN_ID);

    @BeforeEach
    void startFrontend() throws Exception {
        frontend.advertisementCacheBytes = 100_000;
        frontend.objectIndex = new InMemoryContentTable() {
            @Override
            public List<List<Cell>> readRowsFromAny(List<ByteString> rows) {
                return readRows(rows).stream()
                        .map(cells -> cells.stream()
                                .filter(cell -> !cell.key().row().endsWith(unreplicatedId))
                                .toList())
                        .toList();
            }
        };
        tipId = startWithOneCommit();
    }

    @Test
    void refusesMalformedPackets() throws Exception {
        for (String body :
                List.of("00", "zzzz", "-001", "0002", "0003", "fff1", "0040want", "\u00ff\u00ff\u00ff\u00ff")) {
            assertThat(frontend.callService("upload-pack", 0, body).getText())
                    .as(body)
                    .contains("ERR protocol error");
            assertThat(frontend.callService("upload-pack", 2, body).getText())
                    .as(body)
                    .contains("ERR protocol error");
            assertThat(frontend.callService("receive-pack", 0, body).getText())
                    .as(body)
                    .contains("ERR protocol error");
        }
    }

    @Test
    void refusesBadFetchArguments() throws Exception {
        assertThat(fetchWith("want 123")).contains("invalid object ID '123'");
        assertThat(fetchWith("deepen 0")).contains("invalid deepen");
        assertThat(fetchWith("deepen 2147483648")).contains("invalid deepen");
        assertThat(fetchWith("deepen 1", "deepen-since 5")).contains("cannot be combined");
        assertThat(fetchWith("deepen-not missing")).contains("deepen-not is not a ref");
        assertThat(fetchWith("filter blob:limit=99999999999999g")).contains("invalid blob size limit");
        assertThat(fetchWith("filter " + "combine:".repeat(5_000))).contains("more than 1024 bytes");
        assertThat(fetchWith("\u001b[2J")).contains("unexpected line ' [2J'");
        assertThat(fetchWith("filter combine:blob%3Alimit=1k+tree:1")).contains("Counting objects: 2,");
    }

    @Test
    void shallowLinesHaveNoLineFeed() throws Exception {
        assertThat(fetchWith("deepen 1")).contains("%04xshallow ".formatted(12 + ID_LENGTH) + tipId + "0001");
        assertThat(fetchWith("shallow " + tipId, "deepen 2"))
                .contains("%04xunshallow ".formatted(14 + ID_LENGTH) + tipId + "0001");
    }

    @Test
    void refusesGzipBombAndBadGzip() throws Exception {
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        try (OutputStream gzip = new GZIPOutputStream(compressed)) {
            gzip.write(encodeLines("want " + tipId).repeat(100_000).getBytes(ISO_8859_1));
        }

        assertThat(sendGzip(compressed.toByteArray()).getText()).contains("limit of 1048576 bytes");
        sendGzip(Arrays.copyOf(compressed.toByteArray(), 100)).assertStatus(400);
        sendGzip(new byte[20]).assertStatus(400);
        assertThat(fetchWith(Collections.nCopies(15_000, "have " + UNKNOWN_ID).toArray(String[]::new)))
                .contains("PACK");
    }

    @Test
    void refusesCommandsWhoseCopiesExceedTheRequestMemory() throws Exception {
        String commands =
                encodeLines(tipId + " " + ZERO_ID + " refs/heads/topic").repeat(5_000);

        assertThat(frontend.callService("receive-pack", 0, commands + "0000").getText())
                .contains("limit of 1048576 bytes");
    }

    @Test
    void refusesLargePushOptions() throws Exception {
        String command = ZERO_ID + " " + ZERO_ID + " refs/heads/topic\0push-options";
        String options = encodeLines("x".repeat(50_000)).repeat(3);

        assertThat(frontend.callService("receive-pack", 0, encodeLines(command, "0000") + options + "0000")
                        .getText())
                .contains("131072 bytes in all");
    }

    @Test
    void servesVersion0ClientWithoutCapabilities() throws Exception {
        assertThat(frontend.callService("upload-pack", 0, encodeLines("want " + tipId, "0000", "done"))
                        .getText())
                .startsWith("0008NAK\nPACK");
        assertThat(frontend.callService(
                                "upload-pack",
                                0,
                                encodeLines("want " + tipId, "0000", "have " + UNKNOWN_ID, "have " + tipId, "done"))
                        .getText())
                .startsWith(encodeLines("ACK " + tipId) + "PACK");
    }

    @Test
    void sendsNoPackWhileClientWaitsForDone() throws Exception {
        String request =
                encodeLines("command=fetch", "0001", "wait-for-done", "have " + UNKNOWN_ID, "have " + tipId, "0000");

        assertThat(frontend.callService("upload-pack", 2, request).getText())
                .isEqualTo(encodeLines("acknowledgments", "ACK " + tipId, "0000"));
    }

    @Test
    void acknowledgesNoHaveThatTheClientInfers() throws Exception {
        List<String> ids = new ArrayList<>();
        for (int i = 0; i < 5; i++) {
            ids.addFirst(commitFile("README", "version " + i));
        }
        pushAll();
        List<String> haveIds = List.of(ids.get(1), ids.get(2), ids.get(4));

        assertThat(negotiate("want " + tipId, haveIds))
                .isEqualTo(encodeLines("acknowledgments", "ACK " + ids.get(1), "ACK " + ids.get(4), "0000"));
        assertThat(negotiate("want " + ids.getFirst(), haveIds))
                .startsWith(encodeLines("acknowledgments", "ACK " + ids.get(1), "ready", "0001"));
        assertThat(negotiate("wait-for-done", haveIds))
                .as("the answer on which an import relies")
                .contains(haveIds.stream().map(id -> "ACK " + id).toList());
    }

    @Test
    void waitForDoneAcknowledgesAHaveThatOneReplicaLacks() throws Exception {
        String newId = commitFile("README", "new");
        pushAll();
        frontend.caches.clear();
        unreplicatedId = ByteString.fromHex(newId);

        assertThat(negotiate("wait-for-done", List.of(newId, tipId))).contains("ACK " + newId, "ACK " + tipId);
        frontend.caches.clear();
        assertThat(negotiate("want " + newId, List.of(newId)))
                .as("the only common have")
                .contains("ACK " + newId);
    }

    @Test
    void reportsBadPackAsUnpackError() throws Exception {
        String commands = encodeLines(ZERO_ID + " " + UNKNOWN_ID + " refs/heads/new\0report-status", "0000");

        assertThat(frontend.callService("receive-pack", 0, commands + "PACK").getText())
                .contains("ng refs/heads/new unpacker error")
                .doesNotContain("unpack ok");
    }

    @Test
    void opensRepositoryOnlyWhereAnswerNeedsIt() throws Exception {
        frontend.interceptor.openCount.set(0);
        frontend.sendGet(ADMIN_TOKEN, INFO_REFS, "Git-Protocol", "version=2").assertStatus(200);
        frontend.sendGet(null, "/acme/app.git/info/refs?service=git-receive-pack")
                .assertStatus(401);
        frontend.callService("receive-pack", 0, "0000").assertStatus(200);
        assertThat(frontend.interceptor.openCount).hasValue(0);

        assertThat(frontend.sendGet(ADMIN_TOKEN, INFO_REFS).getHeader("content-length"))
                .isNotEmpty();
        listRefs();
        fetchWith("deepen 1");
        assertThat(frontend.interceptor.openCount).hasValue(3);
    }

    @ParameterizedTest(name = "{0} refs")
    @ValueSource(ints = {1, 1_200, 5_000})
    void listsCurrentRefsWhetherOrNotTheyFitTheCache(int refCount) throws Exception {
        assertThat(listRefs("ref-prefix refs/tags/")).isEqualTo("0000");
        List<String> names = IntStream.range(0, refCount)
                .mapToObj("refs/tags/\u00ff%05d"::formatted)
                .toList();
        List<RefCommand> commands = names.stream()
                .map(name -> new RefCommand(name, ObjectId.zeroId(), ObjectId.fromString(tipId)))
                .toList();
        frontend.store
                .open(new RepositoryName("acme/app"))
                .push(
                        new PushRequest(commands, true, /* isAdmin= */ true, PushPolicy.ALLOW_ALL, "test"),
                        null,
                        ProgressListener.NONE);
        String expected =
                encodeLines(names.stream().map(name -> tipId + " " + name).toArray(String[]::new)) + "0000";

        assertThat(listRefs("ref-prefix refs/tags/")).isEqualTo(expected);
        assertThat(listRefs("ref-prefix refs/tags/\u00ff0", "ref-prefix refs/tags/"))
                .isEqualTo(expected);
    }

    @Test
    void hiddenDefaultBranchIsNotAdvertisedAsUnborn() throws Exception {
        frontend.callApi("PATCH", APP, "{'default_branch':'embargo/fix','hidden_ref_prefixes':['refs/heads/embargo/']}")
                .assertStatus(200);
        runGit("-C work push -q " + frontend.getGitUrl() + " main:embargo/fix");
        runGit("-c protocol.version=2 clone -q "
                + frontend.getGitUrl(TestFrontend.createToken(Permission.READ, "*"), "acme/app") + " clone");
        assertThat(runGit("-C clone symbolic-ref HEAD")).doesNotContain("embargo");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void goGitGetsObjectsThatItsUndeclaredShallowCloneLacks(int protocolVersion) throws Exception {
        commitFile("unchanged", "content\n");
        String haveId = commitFile("README", "second\n");
        pushAll();
        runGit("clone -q --depth=1 " + frontend.getGitUrl() + " clone");
        String revertId = commitFile("README", "first\n");
        pushAll();

        String want = "want " + revertId;
        String have = "have " + haveId;
        String request = protocolVersion == 0
                ? encodeLines(want + " side-band-64k agent=go-git/4.x", "0000", have, "done")
                : encodeLines("command=fetch", "agent=go-git/6.x", "0001", want, have, "done", "0000");
        String pack = extractPack(
                frontend.callService("upload-pack", protocolVersion, request).getText());
        Files.writeString(directory.resolve("pack"), pack, ISO_8859_1);
        assertThat(runScript("cd ../clone; git unpack-objects -q < ../pack; git cat-file blob " + revertId + ":README"))
                .isEqualTo("first");
        assertThat(pack).as("a pack of 3 objects").startsWith("PACK\0\0\0\2\0\0\0\3");
    }

    /** Joins the payloads of side band 1. */
    private static String extractPack(String response) {
        StringBuilder pack = new StringBuilder();
        for (int start = 0, end; start < response.length(); start = end) {
            end = start + Math.max(4, Integer.parseInt(response, start, start + 4, 16));
            if (end > start + 4 && response.charAt(start + 4) == 1) {
                pack.append(response, start + 5, end);
            }
        }
        return pack.toString();
    }

    private String negotiate(String argument, List<String> haveIds) throws Exception {
        String haves = encodeLines(haveIds.stream().map(id -> "have " + id).toArray(String[]::new));
        return frontend.callService("upload-pack", 2, encodeLines("command=fetch", "0001", argument) + haves + "0000")
                .getText();
    }

    private String listRefs(String... arguments) throws Exception {
        return frontend.callService(
                        "upload-pack", 2, encodeLines("command=ls-refs", "0001") + encodeLines(arguments) + "0000")
                .getText();
    }

    private String fetchWith(String... arguments) throws Exception {
        return frontend.callService(
                        "upload-pack",
                        2,
                        encodeLines("command=fetch", "0001", "want " + tipId)
                                + encodeLines(arguments)
                                + encodeLines("done", "0000"))
                .getText();
    }

    private TestFrontend.Response sendGzip(byte[] body) throws Exception {
        return frontend.send(
                ADMIN_TOKEN,
                "POST",
                "/acme/app.git/git-upload-pack",
                body,
                "Content-Type",
                "application/x-git-upload-pack-request",
                "Content-Encoding",
                "gzip");
    }
}
