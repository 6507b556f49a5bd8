package dev.packtable.frontend;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.frontend.access.Permission;
import dev.packtable.frontend.admission.AdmissionLimits;
import java.nio.file.Files;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The batch call, refs with their commits, signatures, and what the reads of many objects may reveal. */
@Tag("both-formats")
final class BatchReadsApiTest extends FrontendTestBase {
    private static final String READ_TOKEN = TestFrontend.createToken(Permission.READ, "acme/app");

    private String rootId;

    @BeforeEach
    void startFrontend() throws Exception {
        frontend.admission = AdmissionLimits.createFor(128 << 20, 1);
        rootId = startWithOneCommit();
    }

    @Test
    void answersBatchInOrder() throws Exception {
        String large = generateRandomContent(5_000_000);
        runScript("printf latin > $'\\351'; ln -s README link; echo second > README");
        String tipId = commitFile("src/large", large);
        runScript(
                "git tag -a -m commit v1; git tag -a -m tree of-tree main:src; git tag -a -m blob of-blob main:README");
        pushAll();

        JsonNode batch = callBatch(READ_TOKEN, """
                {"commits": ["v1", "absent", "%s", "of-tree", "%s", "%s", "HEAD"],
                 "files": [{"path": "README"}, {"revision": "%1$s", "path": "README"}, {"path": "src"}, {"path": ""},
                   {"path": "README/x"}, {"revision": "absent", "path": "README"}, {"revision": "of-blob", "path": "README"},
                   {"revision": "of-tree", "path": "large"}, {"path_base64": "6Q=="}, {"path": "link"}, {"path": "README"}]}
                """.formatted(rootId, UNKNOWN_ID, runGit("-C work rev-parse v1")))
                .assertStatus(200)
                .getJson();

        assertThat(batch.get("commits")
                        .valueStream()
                        .map(commit -> commit.path("id").textValue()))
                .containsExactly(tipId, null, rootId, null, null, tipId, tipId);
        assertThat(batch.at("/commits/0")).isEqualTo(read("commit").getJson());
        assertThat(batch.get("files").valueStream().map(file -> file.isNull() ? null : getBytes(file, "content")))
                .containsExactly(
                        "second\n", "first\n", null, null, null, null, null, large, "latin", "README", "second\n");
        assertThat(batch.at("/files/0/id").asText()).isEqualTo(runGit("-C work rev-parse main:README"));
        assertThat(getBytes(batch.at("/files/8"), "path")).isEqualTo("\351");
    }

    @Test
    void limitsBatchAndAuthorizesItAsRead() throws Exception {
        String items = String.join(",", Collections.nCopies(1_000, "\"main\""));

        assertThat(callBatch(READ_TOKEN, "{\"commits\": [" + items + "]}")
                        .getJson()
                        .get("commits"))
                .hasSize(1_000);
        callBatch(READ_TOKEN, "{\"commits\": [" + items + "], \"files\": [{\"path\": \"README\"}]}")
                .assertStatus(400);
        callBatch(READ_TOKEN, "{\"files\": [{}]}").assertStatus(400);
        callBatch(READ_TOKEN, "{\"files\": [null]}").assertStatus(400);
        callBatch(TestFrontend.createToken(Permission.READ, "acme/other"), "{}").assertStatus(404);
        callBatch(null, "{}").assertStatus(401);
        frontend.callApi("PATCH", APP, "{\"public\": true}").assertStatus(200);
        callBatch(null, "{}").assertStatus(200);
    }

    /** There are more refs than the first scan keeps, and many equal dates. */
    @Test
    void sortsRefsByCommitterDate() throws Exception {
        Random random = new Random(1);
        StringBuilder commands = new StringBuilder();
        for (int i = 1; i <= 200; i++) {
            commands.append("commit refs/heads/c%d\nmark :%1$d\ncommitter A <a@example.com> %d +0000\ndata 0\nfrom %s\n"
                    .formatted(i, 1 + random.nextInt(100), rootId));
        }
        for (int i = 0; i < 4_500; i++) {
            commands.append("reset refs/heads/b%d\nfrom :%d\n".formatted(i, 1 + random.nextInt(200)));
        }
        Files.writeString(directory.resolve("commands"), commands);
        runScript("""
                git fast-import --quiet < ../commands; git pack-refs --all
                git tag -a -m tree a-tree main^{tree}; git tag -a -m old b-old c1; git tag c-new main; git tag d-blob main:README
                """);
        runGit("-C work push -q " + frontend.getGitUrl() + " refs/heads/c*:refs/heads/c* refs/tags/*:refs/tags/*");
        // Over HTTP, git's push takes time in proportion to the square of its refs.
        List<String> updates = runScript("git for-each-ref --format='%(objectname) %(refname)' 'refs/heads/b*'")
                .lines()
                .map(line -> "{'name':'%s','old_id':'%s','new_id':'%s'}"
                        .formatted(line.substring(ID_LENGTH + 1), ZERO_ID, line.substring(0, ID_LENGTH)))
                .toList();
        for (int start = 0; start < updates.size(); start += 500) {
            frontend.callApi("POST", APP + "/-/refs", "{'updates':" + updates.subList(start, start + 500) + "}")
                    .assertStatus(200);
        }

        List<JsonNode> branches =
                readAllPages("refs?prefix=refs/heads/&order=committer_date&commit=true&page_size=700", "refs");
        assertThat(branches.stream()
                        .map(ref -> ref.get("name").asText() + " "
                                + ref.at("/commit/id").asText())
                        .toList())
                .isEqualTo(runScript(
                                "git for-each-ref --sort=-committerdate --format='%(refname) %(objectname)' refs/heads")
                        .lines()
                        .toList());
        List<JsonNode> tags =
                readAllPages("refs?prefix=refs/tags/&order=committer_date&commit=true&page_size=1", "refs");
        assertThat(tags.stream()
                        .map(tag -> tag.get("name").asText() + " "
                                + tag.required("commit").isNull()))
                .containsExactly(
                        "refs/tags/c-new false",
                        "refs/tags/b-old false",
                        "refs/tags/a-tree true",
                        "refs/tags/d-blob true");
        assertThat(read("refs?prefix=refs/tags/&commit=true").getJson().at("/refs/1/commit"))
                .isEqualTo(read("commit?revision=c1").getJson());
        frontend.callApi("GET", APP + "/-/refs?order=date", "").assertStatus(400);
    }

    @Test
    void signatureVerifiesItsPayload() throws Exception {
        runScript("""
                ssh-keygen -q -t ed25519 -N '' -f ../key
                printf 'caf\\351\\n\\ngpgsig in the message\\n' > ../message
                git -c i18n.commitEncoding=latin1 -c gpg.format=ssh -c user.signingKey=../key commit -q -S --allow-empty -F ../message
                """);
        pushAll();

        JsonNode commit = read("commit").getJson();
        Files.writeString(
                directory.resolve("signature"), commit.get("signature").asText());
        Files.writeString(directory.resolve("payload"), getBytes(commit, "signed_payload"), ISO_8859_1);

        assertThat(runScript("ssh-keygen -Y check-novalidate -n git -s ../signature < ../payload"))
                .startsWith("Good");
        assertThat(read("commit?revision=" + rootId).getJson().has("signature")).isFalse();
    }

    /** The callers who may see them read first, which fills the caches. */
    @Test
    void revealsNeitherHiddenRefsNorObjectsOfFork() throws Exception {
        frontend.callApi("POST", "/repositories", "{\"name\": \"user/fork\", \"fork_of\": \"acme/app\"}")
                .assertStatus(201);
        String hiddenId = commitFile("hidden", "secret\n");
        runGit("-C work push " + frontend.getGitUrl() + " main:refs/hidden/work");
        frontend.callApi("PATCH", APP, "{\"hidden_ref_prefixes\": [\"refs/hidden/\"]}")
                .assertStatus(200);
        String forkId = commitFile("private", "secret\n");
        String treeId = runGit("-C work rev-parse main^{tree}");
        runGit("-C work push " + frontend.getGitUrl(TestFrontend.ADMIN_TOKEN, "user/fork") + " main");

        for (String listing : List.of("tree?recursive=true", "grep?pattern=secret", "diff?base=" + rootId)) {
            String token = frontend.callApi("GET", "/repositories/user/fork/-/" + listing + "&page_size=1", "")
                    .getJson()
                    .get("next_page_token")
                    .textValue();
            assertThat(token).isNotNull();
            read(listing + "&revision=hidden/work");
            for (String query : List.of(
                    "page_token=" + token,
                    "revision=" + forkId,
                    "revision=" + treeId,
                    "revision=hidden/work",
                    "revision=" + hiddenId.substring(0, 8))) {
                frontend.callApi(READ_TOKEN, "GET", APP + "/-/" + listing + "&" + query, "")
                        .assertStatus(404);
            }
        }
        String body = """
                {"commits": ["%s", "hidden/work"], "files": [{"revision": "%s", "path": "private"}, {"revision": "hidden/work", "path": "hidden"}]}
                """.formatted(forkId, treeId);
        assertThat(callBatch(READ_TOKEN, body).getJson().toString())
                .isEqualTo("{\"commits\":[null,null],\"files\":[null,null]}");
        assertThat(read("refs?order=committer_date").getJson().findValuesAsText("name"))
                .contains("refs/hidden/work");
        assertThat(frontend.callApi(READ_TOKEN, "GET", APP + "/-/refs?order=committer_date", "")
                        .getJson()
                        .findValuesAsText("name"))
                .containsExactly("refs/heads/main");
    }

    private TestFrontend.Response callBatch(String token, String body) throws Exception {
        return frontend.callApi(token, "POST", APP + "/-/batch", body);
    }
}
