package dev.packtable.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.frontend.admission.AdmissionLimits;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Trees that repeat one subtree ten times on each level, so that a few objects describe very many paths. */
final class LargeTreeTest extends FrontendTestBase {
    @BeforeEach
    void startFrontend() throws Exception {
        frontend.admission = AdmissionLimits.createFor(128 << 20, 1);
        startWithOneCommit();
    }

    @Test
    void archiveKeepsGitOrderAcrossBatches() throws Exception {
        String commitId = pushNestedTree(3);

        Files.write(
                directory.resolve("actual.tar"),
                frontend.callApi("GET", APP + "/-/archive?format=tar", "")
                        .http()
                        .body());

        runGit("-C work archive -o ../expected.tar --prefix=app-" + commitId.substring(0, 12) + "/ " + commitId);
        assertThat(runSuccessfully("tar -tf actual.tar"))
                .hasLineCount(2_111)
                .isEqualTo(runSuccessfully("tar -tf expected.tar"));
    }

    @Test
    void archiveRefusesPathThatNoFileSystemHolds() throws Exception {
        String entry =
                "100644," + runGit("-C work rev-parse main:README") + "," + "A".repeat(2_500) + "/" + "B".repeat(2_500);
        runGit("-C work update-index --add --cacheinfo " + entry);
        runGit("-C work commit -q -m long");
        runGit("-C work push " + frontend.getGitUrl() + " main");

        frontend.callApi("GET", APP + "/-/archive", "").assertStatus(400);
    }

    @Test
    void headRequestComputesNoArchive() throws Exception {
        pushNestedTree(9);

        var response = frontend.send(TestFrontend.ADMIN_TOKEN, "HEAD", "/api/v1" + APP + "/-/archive", new byte[0]);

        assertThat(response.assertStatus(200).getHeader("Content-Length")).isEmpty();
        waitUntil(() -> frontend.readGauge("packtable.requests.active") == 0);
        assertThat(frontend.registry
                        .get("packtable.requests")
                        .tag("kind", "get_archive")
                        .timer()
                        .getId()
                        .getTag("status"))
                .isEqualTo("200");
    }

    @Test
    void truncatesDiffOfBillionFiles() throws Exception {
        pushNestedTree(9);

        var diff =
                frontend.callApi("GET", APP + "/-/diff", "").assertStatus(200).getJson();

        assertThat(diff.get("truncated").asBoolean()).isTrue();
        assertThat(diff.get("files").size()).isBetween(1_000, 10_000);
    }

    @Test
    void pagesBillionFiles() throws Exception {
        pushNestedTree(9);

        for (String listing : List.of("tree?recursive=true", "grep?pattern=first")) {
            String token = read(listing + "&page_size=1000")
                    .getJson()
                    .get("next_page_token")
                    .asText();
            assertThat(read(listing + "&page_size=1&page_token=" + token)
                            .getJson()
                            .findValuesAsText("path"))
                    .containsExactly("0/0/0/0/0/1/0/0/0/README");
        }
        var files = read("tree?recursive=true").getJson();
        assertThat(files.get("entries")).hasSize(100_000);
        assertThat(read("tree?recursive=true&page_size=1&page_token="
                                + files.get("next_page_token").asText())
                        .getJson()
                        .findValuesAsText("path"))
                .containsExactly("0/0/0/1/0/0/0/0/0/README");
        var page = read("grep?pattern=absent").getJson();
        assertThat(page.get("matches")).isEmpty();
        assertThat(page.get("next_page_token").isTextual()).isTrue();
    }

    @Test
    void pagesDiffPastLimitOfUnpagedDiff() throws Exception {
        pushNestedTree(4);

        assertThat(readAllPages("diff?patch=false&page_size=1000&path=", "files"))
                .hasSize(10_000);
        assertThat(read("diff?page_size=1").getJson().get("truncated").asBoolean())
                .isFalse();
    }

    @Test
    void detectsRenamesAmongThousandsOfEqualFiles() throws Exception {
        String treeId = runGit("-C work rev-parse " + pushNestedTree(3) + "^{tree}");
        String commitId = "main";
        for (String names : List.of("a b", "c d")) {
            String script = "printf '040000 tree " + treeId + "\\t%s\\n' " + names + " | git -C work mktree";
            commitId = runGit("-C work commit-tree -m move -p " + commitId + " "
                    + runProcess("sh", "-c", script).output());
        }
        runGit("-C work push " + frontend.getGitUrl() + " " + commitId + ":refs/heads/moved");

        var diff = frontend.callApi("GET", APP + "/-/diff?revision=moved", "")
                .assertStatus(200)
                .getJson();

        assertThat(diff.findValuesAsText("change")).hasSize(2_000).containsOnly("rename");
    }

    private String pushNestedTree(int depth) throws Exception {
        String treeId = runGit("-C work write-tree");
        for (int level = 0; level < depth; level++) {
            treeId = runProcess(
                            "sh",
                            "-c",
                            "printf '040000 tree " + treeId + "\\t%s\\n' 0 1 2 3 4 5 6 7 8 9 | git -C work mktree")
                    .output();
        }
        String commitId = runGit("-C work commit-tree -p main -m nested " + treeId);
        runGit("-C work push " + frontend.getGitUrl() + " " + commitId + ":main");
        return commitId;
    }
}
