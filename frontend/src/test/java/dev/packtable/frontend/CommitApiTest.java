package dev.packtable.frontend;

import static dev.packtable.frontend.TestFrontend.ADMIN_TOKEN;
import static dev.packtable.frontend.TestFrontend.createToken;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.frontend.access.Permission;
import dev.packtable.frontend.admission.AdmissionLimits;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares commits, merges and rebases with stock git's. */
@Tag("both-formats")
final class CommitApiTest extends FrontendTestBase {
    private static final String FUNCTIONS = """
            commit() { git add -A; git commit -q --allow-empty -m "${1:-change}"; }
            edit() { sed -i "$2s/$/${3:-x}/" "$1"; }
            """;

    /** Two changes of the same base in each line. They are merged in both directions. */
    private static final String MERGE_CASES = """
            edit a 1 | edit a 20
            edit a 5 | edit a 5 y
            edit a 5 | edit a 6
            edit a 5; edit a 9 | edit a 5
            chmod +x a | printf end >> a
            rm a | edit a 1
            rm a | rm a; rm d/b
            mv a n; edit n 1 | edit a 20
            mv a n | mv a m
            mv a n | rm a
            mv a n; edit n 1 | mv a n; edit n 20
            mv a n | echo 1 > n
            mv d e | edit d/b 1
            mv d e | echo 1 > d/n
            rm -r d | echo 1 > d/n
            rm d/b | rm d/c
            echo 1 > n | echo 2 > n
            echo 1 > n | echo 1 > n; echo 1 > d.txt
            echo 1 > n | mkdir n; echo 1 > n/n
            rm a; ln -s d a | edit a 1
            rm a; ln -s d a | mv a n
            edit binary 1 | edit binary 20
            """;

    private String baseId;

    @BeforeEach
    void pushBase() throws Exception {
        frontend.admission = AdmissionLimits.createFor(512 << 20, 1);
        startWithOneCommit();
        baseId = runScript(
                FUNCTIONS
                        + "mkdir d; seq 20 > a; seq 30 50 > d/b; seq 60 80 > d/c; (seq 90 120; printf '\\0') > binary; commit; git rev-parse HEAD");
        pushAll();
    }

    @Test
    void mergesAsGitDoes() throws Exception {
        List<String> sides = MERGE_CASES
                .lines()
                .flatMap(line -> Arrays.stream(line.split("\\|")))
                .toList();
        List<String> ids = runScript(FUNCTIONS
                        + IntStream.range(0, sides.size())
                                .mapToObj(i -> "git checkout -qb side%d main; %s; commit %d; git rev-parse HEAD\n"
                                        .formatted(i, sides.get(i), i))
                                .collect(Collectors.joining()))
                .lines()
                .toList();
        pushAll();

        for (int i = 0; i < sides.size(); i++) {
            ProcessResult expected =
                    runProcess("git", "-C", "work", "merge-tree", "--write-tree", ids.get(i), ids.get(i ^ 1));
            var response = post(ADMIN_TOKEN, "merge", "side" + i, ids.get(i), "'revision':'" + ids.get(i ^ 1) + "'");

            String description = sides.get(i) + " | " + sides.get(i ^ 1) + ": " + response.getText();
            assertThat(response.getStatus()).as(description).isEqualTo(expected.exitCode() == 0 ? 200 : 409);
            JsonNode tip = read("commit?revision=side" + i).getJson();
            if (expected.exitCode() == 0) {
                assertThat(tip.get("tree_id").asText()).as(description).isEqualTo(expected.output());
                assertThat(tip.get("parent_ids").valueStream().map(JsonNode::asText))
                        .containsExactly(ids.get(i), ids.get(i ^ 1));
            } else {
                assertThat(response.getJson().get("conflicts")).as(description).isNotEmpty();
                assertThat(tip.get("id").asText()).isEqualTo(ids.get(i));
            }
        }
    }

    /** {@code p/x.txt} and {@code q/y.txt} are equal, and so are {@code p/u.txt} and {@code p/v.txt} but for line 1. */
    @Test
    void pairsSimilarRenamedFilesByNameAsGitDoes() throws Exception {
        List<String> moves = List.of(
                "mv p/x.txt q; mv q/y.txt p",
                "mkdir r; cp p/v.txt r/u.txt; cp p/u.txt r/v.txt; rm p/[uv].txt; edit r/u.txt 5; edit r/v.txt 5");
        runScript(FUNCTIONS + """
                mkdir p q; seq 200 220 | tee p/x.txt > q/y.txt; seq 300 320 | tee p/u.txt > p/v.txt; edit p/v.txt 1; commit
                git checkout -qb edits; edit p/x.txt 20; edit p/u.txt 20; commit
                """);
        for (int i = 0; i < moves.size(); i++) {
            String branch = "move" + i;
            String id = runScript(FUNCTIONS
                    + "git checkout -qb %s main; %s; commit; git rev-parse HEAD".formatted(branch, moves.get(i)));
            runGit("-C work push " + frontend.getGitUrl() + " edits " + branch);

            assertThat(post(ADMIN_TOKEN, "merge", branch, id, "'revision':'edits'")
                            .getJson()
                            .path("tree_id")
                            .asText())
                    .as(moves.get(i))
                    .isEqualTo(runGit("-C work merge-tree --write-tree " + branch + " edits"));
        }
    }

    @Test
    void tieBetweenRenamesOfEqualFilesIsAConflict() throws Exception {
        String id = runScript(FUNCTIONS + """
                mkdir p q; seq 200 220 | tee p/x.txt > q/y.txt; commit; git checkout -qb edits; edit p/x.txt 20; commit
                git checkout -qb moves main; mv p/x.txt q/m.txt; mv q/y.txt p/n.txt; commit; git rev-parse HEAD
                """);
        pushAll();

        assertThat(post(ADMIN_TOKEN, "merge", "moves", id, "'revision':'edits'")
                        .assertStatus(409)
                        .getJson()
                        .get("conflicts"))
                .isNotEmpty();
    }

    @Test
    void rebaseUsesTheAttributesOfTheReplayedCommits() throws Exception {
        String id = runScript(FUNCTIONS + """
                git checkout -qb topic; echo 'a merge=binary' > .gitattributes; commit; edit a 1; commit
                git checkout -qb target main; edit a 20; commit; git rev-parse HEAD
                """);
        pushAll();

        assertThat(runScript("git rebase target topic > /dev/null 2>&1 || git diff --name-only --diff-filter=U"))
                .isEqualTo("a");
        assertThat(post(ADMIN_TOKEN, "merge", "target", id, "'revision':'topic','method':'rebase'")
                        .assertStatus(409)
                        .getJson()
                        .get("conflicts")
                        .toString())
                .isEqualTo("[\"a\"]");
    }

    @Test
    void grantOnTheSourceDoesNotAllowAMergeIntoAPublicTarget() throws Exception {
        runScript(FUNCTIONS + "git checkout -qb topic; edit a 1; commit");
        pushAll();
        frontend.callApi("PATCH", APP, "{'public':true}").assertStatus(200);
        String forkId = frontend.callApi("POST", "/repositories", "{'name':'user/app','fork_of':'acme/app'}")
                .getJson()
                .get("id")
                .asText();

        post(
                        createToken(Permission.ADMIN, "id:" + forkId),
                        "merge",
                        "main",
                        baseId,
                        "'revision':'topic','source':'user/app'")
                .assertStatus(403);

        assertThat(read("commit").getJson().get("id").asText()).isEqualTo(baseId);
    }

    @Test
    void mergesAfterCrissCrossMerges() throws Exception {
        String oursId = runScript(FUNCTIONS + """
                git checkout -qb ours; edit a 1; commit; git checkout -qb theirs main; edit a 20; commit
                git merge -q --no-edit ours > /dev/null; git checkout -q ours; git merge -q --no-edit theirs~ > /dev/null
                edit a 1; commit; git checkout -q theirs; edit a 20; commit; git rev-parse ours
                """);
        pushAll();

        assertThat(post(ADMIN_TOKEN, "merge", "ours", oursId, "'revision':'theirs'")
                        .assertStatus(200)
                        .getJson()
                        .get("tree_id")
                        .asText())
                .isEqualTo(runGit("-C work merge-tree --write-tree ours theirs"));
    }

    @Test
    void rebasesAndSquashesFromFork() throws Exception {
        frontend.callApi("POST", "/repositories", "{'name':'user/app','fork_of':'acme/app'}")
                .assertStatus(201);
        String mainId = runScript(FUNCTIONS + """
                git checkout -qb topic; edit a 1; commit first; edit d/b 1; commit picked; commit empty
                edit d/c 1; commit redundant; edit a 1; commit last
                git checkout -q main; edit d/b 1; commit pick; git checkout -q HEAD~ d/b; commit revert
                mv a n; edit n 20; edit d/c 1; commit; git branch squashed; git rev-parse HEAD
                """);
        runGit("-C work push " + frontend.getGitUrl() + " main squashed");
        runGit("-C work push " + frontend.getGitUrl(ADMIN_TOKEN, "user/app") + " topic");
        String topicId = runScript("git rev-parse topic; git rebase -q main topic &> /dev/null");
        String fields = "'revision':'topic','source':'user/app','method':";
        String repositoryBefore = frontend.callApi("GET", APP, "").getText();

        post(createToken(Permission.WRITE, "acme/app"), "merge", "main", mainId, fields + "'rebase'")
                .assertStatus(404);
        post(ADMIN_TOKEN, "merge", "main", mainId, "'revision':'" + topicId + "'")
                .assertStatus(404);
        post(ADMIN_TOKEN, "merge", "main", mainId, fields + "'rebase','dry_run':true")
                .assertStatus(200);
        assertThat(frontend.callApi("GET", APP, "").getText()).isEqualTo(repositoryBefore);
        post(ADMIN_TOKEN, "merge", "main", mainId, fields + "'rebase'").assertStatus(200);
        post(ADMIN_TOKEN, "merge", "squashed", mainId, fields + "'squash'").assertStatus(200);

        runGit("-c transfer.fsckObjects clone -q --bare " + frontend.getGitUrl() + " clone");
        assertThat(runGit("-C clone log --format=%T%an%at%s main"))
                .isEqualTo(runGit("-C work log --format=%T%an%at%s topic"));
        assertThat(runGit("-C clone rev-parse squashed^{tree} squashed^@"))
                .isEqualTo(runGit("-C work merge-tree --write-tree main " + topicId) + "\n" + mainId);
        frontend.callApi("GET", APP + "/-/objects/" + topicId, "").assertStatus(404);
    }

    @Test
    void commitsFileChanges() throws Exception {
        String changes = """
                'changes':[{'path':'d/b','delete':true},{'path':'d/c','delete':true},{'path':'a','delete':true},
                {'path':'a/b/c','content_base64':'MQo=','mode':'100755'},{'path':'a.txt','content_base64':''},
                {'path_base64':'6Q==','content_base64':'MQo='}]""";

        String commitId = post(ADMIN_TOKEN, "commits", "main", baseId, changes)
                .assertStatus(201)
                .getJson()
                .get("commit_id")
                .asText();

        JsonNode commit = read("commit").getJson();
        assertThat(commit.get("id").asText()).isEqualTo(commitId);
        assertThat(commit.get("tree_id").asText())
                .isEqualTo(
                        runScript(
                                "rm -r a d; mkdir -p a/b; echo 1 | tee a/b/c > $'\\351'; chmod +x a/b/c; : > a.txt; git add -A; git write-tree"));
        assertThat(read("ref-log").getJson().findValuesAsText("new_id")).endsWith(commitId);
        post(ADMIN_TOKEN, "commits", "main", baseId, changes).assertStatus(409);
        String largeFile = "'changes':[{'path':'large','content_base64':'%s'}]";
        post(ADMIN_TOKEN, "commits", "new", ZERO_ID, largeFile.formatted("A".repeat(16 << 20)))
                .assertStatus(413);
        post(ADMIN_TOKEN, "commits", "new", ZERO_ID, largeFile.formatted("A".repeat(15 << 20)))
                .assertStatus(201);
    }

    @Test
    void refusesBadChangesAndProtectedRef() throws Exception {
        String change = "{'path':'%s','content_base64':''}";
        for (String changes : Stream.concat(
                        Stream.of("", "/n", "n/", "../n", "./n", ".git/config", "git~1", "a/n", "d", "n\\u0000")
                                .map(change::formatted),
                        Stream.of(
                                "",
                                "{'path':'n'}",
                                "{'path':'n','delete':true}",
                                "{'path':'n','content_base64':'*'}",
                                change.formatted("n") + "," + change.formatted("n")))
                .toList()) {
            post(ADMIN_TOKEN, "commits", "main", baseId, "'changes':[" + changes + "]")
                    .assertStatus(400);
        }
        String valid = "'changes':[" + change.formatted("n") + "]";
        post(ADMIN_TOKEN, "commits", "main", baseId, valid + ",'committer':{'name':'a\\nb','email':'c'}")
                .assertStatus(400);
        post(createToken(Permission.READ, "*"), "commits", "main", baseId, valid)
                .assertStatus(403);
        frontend.callApi("PATCH", APP, "{'protected_ref_prefixes':['refs/heads/main']}")
                .assertStatus(200);
        post(createToken(Permission.WRITE, "*"), "commits", "main", baseId, valid)
                .assertStatus(409);

        assertThat(read("commit").getJson().get("id").asText()).isEqualTo(baseId);
    }

    @Test
    void addsNoEmptyCommitToTreeWithZeroPaddedMode() throws Exception {
        runScript(
                FUNCTIONS
                        + "git checkout -qb topic; edit a 1; commit; git checkout -q main; edit a 1; edit d/b 1; git add -A; git cat-file tree $(git write-tree) > ../tree");
        Path treeFile = directory.resolve("tree");
        Files.writeString(
                treeFile, Files.readString(treeFile, ISO_8859_1).replace("40000 d\0", "040000 d\0"), ISO_8859_1);
        String mainId = runScript(
                "git update-ref HEAD $(git commit-tree -p HEAD -m padded $(git hash-object -w --literally -t tree ../tree)); git rev-parse HEAD");
        pushAll();
        for (String method : List.of("squash", "rebase")) {
            for (String revision : List.of(baseId, mainId, "topic")) {
                assertThat(post(
                                        ADMIN_TOKEN,
                                        "merge",
                                        "main",
                                        mainId,
                                        "'method':'%s','revision':'%s'".formatted(method, revision))
                                .assertStatus(200)
                                .getJson()
                                .get("commit_id")
                                .asText())
                        .isEqualTo(mainId);
            }
        }
    }

    @Test
    void rebaseKeepsTextOfLegacyEncoding() throws Exception {
        String mainId = runScript(FUNCTIONS + """
                git checkout -qb topic; edit a 1; text=$'\\306\\374\\313\\334'
                git -c i18n.commitEncoding=EUC-JP commit -qam "$text" --author "$text <a@example.com>"
                git checkout -q main; edit a 20; commit; git rev-parse HEAD
                """);
        pushAll();
        post(
                        ADMIN_TOKEN,
                        "merge",
                        "main",
                        mainId,
                        "'method':'rebase','revision':'topic','committer':{'name':'山田','email':'c@example.com'}")
                .assertStatus(200);
        runGit("-C work fetch -q " + frontend.getGitUrl() + " main");
        assertThat(runGit("-C work log -1 --format=%an|%s|%cn FETCH_HEAD")).isEqualTo("日本|日本|山田");
    }

    @Test
    void rebaseDropsPatchThatMergedBranchReverted() throws Exception {
        String mainId = runScript(FUNCTIONS + """
                git checkout -qb topic; edit a 1; commit topic
                git checkout -qb side main; edit a 1; commit side; git checkout -q main a; commit revert
                git checkout -q main; commit main; git merge -q -m merge side; git rev-parse HEAD
                """);
        pushAll();
        assertThat(post(ADMIN_TOKEN, "merge", "main", mainId, "'method':'rebase','revision':'topic'")
                        .assertStatus(200)
                        .getJson()
                        .get("commit_id")
                        .asText())
                .isEqualTo(runScript("git rebase -q main topic 2>/dev/null; git rev-parse HEAD"));
    }

    @Test
    void rebaseKeepsPatchOfBinaryFileThatDiffersOnlyInWhiteSpace() throws Exception {
        String mainId = runScript(FUNCTIONS + """
                echo 'a -diff' > .gitattributes; commit
                git checkout -qb topic; edit a 1 ' x y'; commit topic
                git checkout -q main; edit a 1 ' xy'; commit; git checkout -q HEAD~ a; commit revert; git rev-parse HEAD
                """);
        assertRebaseHasTreeOfGit(mainId);
    }

    /** The columns are the set-up, the change of topic, and commits of main, which then reverts them all. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            true | printf end >> a | echo end >> a
            true | printf 'x\\fy\\n' >> a | echo xy >> a
            printf '\\0' > a | printf 1 >> a | chmod +x a; commit; printf 1 >> a
            printf '\\0' > a | chmod +x a | printf 1 >> a; commit; chmod +x a
            echo 'l -diff' > .gitattributes; ln -s x l | ln -sf 'y z' l | ln -sf yz l
            printf x > l | ln -sf x l | printf y > l; commit; ln -sf y l
            printf 'a\\nb\\nc\\n\\n/*\\n * old\\n */\\nd\\n' > a | sed -i '4a /*\\n * new\\n */\\n' a | sed -i s/b/B/ a; commit; sed -i '4a /*\\n * new\\n */\\n' a
            """)
    void rebaseIdentifiesPatchesAsGitDoes(String setUp, String topicChange, String mainChanges) throws Exception {
        assertRebaseHasTreeOfGit(runScript(FUNCTIONS + setUp + "; commit; git checkout -qb topic; " + topicChange
                + "; commit topic; git checkout -q main; base=$(git rev-parse HEAD); " + mainChanges
                + "; commit; git checkout -q $base .; commit revert; git rev-parse HEAD"));
    }

    @Test
    void rebaseDropsRevertedPatchOfLargeFile() throws Exception {
        assertRebaseHasTreeOfGit(createRevertedPatch(1_100));
    }

    @Test
    void rebaseIsAConflictIfPatchesAreTooLargeToCompare() throws Exception {
        String mainId = createRevertedPatch(8_400);
        pushAll();

        assertThat(post(ADMIN_TOKEN, "merge", "main", mainId, "'method':'rebase','revision':'topic'")
                        .assertStatus(409)
                        .getJson()
                        .get("conflicts")
                        .toString())
                .isEqualTo("[\"a\"]");
    }

    /** Returns the tip of main, which has made and reverted the change of topic in another version of a large file. */
    private String createRevertedPatch(int kilobyteCount) throws Exception {
        return runScript(FUNCTIONS + "seq -f %0999g " + kilobyteCount + """
                 > a; commit
                git checkout -qb topic; edit a 1; commit topic
                git checkout -q main; edit a 20; commit; edit a 1; commit; git checkout -q HEAD~2 a; commit revert
                git rev-parse HEAD
                """);
    }

    private void assertRebaseHasTreeOfGit(String mainId) throws Exception {
        pushAll();
        assertThat(post(ADMIN_TOKEN, "merge", "main", mainId, "'method':'rebase','revision':'topic'")
                        .assertStatus(200)
                        .getJson()
                        .get("tree_id")
                        .asText())
                .isEqualTo(runScript("git rebase -q main topic 2>/dev/null; git rev-parse HEAD^{tree}"));
    }

    @Test
    void refusesNonAsciiObjectId() throws Exception {
        post(ADMIN_TOKEN, "merge", "main", baseId.substring(1) + Character.toString(0x430), "'revision':'main'")
                .assertStatus(400);
    }

    @Test
    void refusesTokenOfAnotherIdBeforeUpload() throws Exception {
        try (Socket socket = frontend.sendRaw("POST /api/v1" + APP + "/-/commits HTTP/1.1\r\nAuthorization: Bearer "
                + createToken(Permission.WRITE, "id:" + "0".repeat(32))
                + "\r\nExpect: 100-continue\r\nContent-Length: 1000000\r\n\r\n")) {
            assertThat(socket.getInputStream().readNBytes(12))
                    .asString(ISO_8859_1)
                    .isEqualTo("HTTP/1.1 404");
        }
    }

    @Test
    void uploadOfCommitHoldsNoSlot() throws Exception {
        waitUntil(() -> frontend.readGauge("packtable.requests.active") == 0);
        try (Socket socket = frontend.sendRaw("POST /api/v1" + APP + "/-/commits HTTP/1.1\r\nAuthorization: Bearer "
                + ADMIN_TOKEN + "\r\nExpect: 100-continue\r\nContent-Length: 1000000\r\n\r\n")) {
            assertThat(socket.getInputStream().readNBytes(12))
                    .asString(ISO_8859_1)
                    .isEqualTo("HTTP/1.1 100");
            assertThat(frontend.registry.get("packtable.admission.running").gauges())
                    .allMatch(gauge -> gauge.value() == 0);
        }
    }

    private TestFrontend.Response post(String token, String call, String branch, String oldId, String fields)
            throws Exception {
        String body =
                "{'ref':'refs/heads/%s','old_id':'%s','message':'m','author':{'name':'A','email':'a@example.com'},%s}"
                        .formatted(branch, oldId, fields);
        return frontend.callApi(token, "POST", APP + "/-/" + call, body);
    }
}
