package dev.packtable.frontend;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.frontend.access.Grant;
import dev.packtable.frontend.admission.AdmissionLimits;
import dev.packtable.frontend.browse.RepositoryBrowser;
import dev.packtable.store.ObjectId;
import dev.packtable.store.RepositoryName;
import java.nio.file.Files;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One stored object can appear many times in a response, and must not take unreserved heap each time. */
final class ReadMemoryApiTest extends FrontendTestBase {
    @BeforeEach
    void startWithSmallRequestMemory() throws Exception {
        frontend.admission = AdmissionLimits.createFor(256 << 20, 1);
        startWithOneCommit();
    }

    /** A batch, or a page of refs, can name one commit 1,000 times. */
    @Test
    void repeatedCommitIsDecodedOnce() throws Exception {
        String id = commitFile("file", "text\n");
        pushAll();
        RepositoryBrowser browser =
                new RepositoryBrowser(frontend.store.open(new RepositoryName("acme/app")), Grant.ANONYMOUS);

        assertThat(browser.findCommitInfo(ObjectId.fromString(id)))
                .isNotNull()
                .isSameAs(browser.findCommitInfo(ObjectId.fromString(id)));
    }

    @Test
    void recursiveTreeEndsPageAtItsSizeOfPaths() throws Exception {
        runScript("""
                blob=$(git hash-object -w --stdin </dev/null)
                directory=$(printf '100644 blob %%s\\t%%0100000d\\n' $blob 0 | git mktree)
                root=$(printf "40000 tree $directory\\t%%s\\n" $(seq 200) | git mktree)
                git push -q -o packtable.import %s $(git commit-tree -m long $root):refs/heads/long
                """.formatted(frontend.getGitUrl()));

        assertThat(read("tree?revision=long&recursive=true&page_size=2")
                        .getJson()
                        .get("entries"))
                .hasSize(2);
        JsonNode page = read("tree?revision=long&recursive=true").getJson();
        assertThat(page.get("entries")).hasSize(168);
        assertThat(read("tree?recursive=true&page_token="
                                + page.get("next_page_token").asText())
                        .getJson()
                        .get("entries"))
                .hasSize(32);
    }

    /** The stored trees are small, because their long names are equal. */
    @Test
    void recursiveTreeReservesALongPath() throws Exception {
        // git push would spend half a minute on the attributes of these paths.
        String commitId = runScript("""
                tree=$(git rev-parse main^{tree})
                for level in $(seq 100); do
                  tree=$(printf '40000 tree %s\\t%01000000d\\n' $tree 0 | git mktree)
                  echo $tree
                done >../ids
                git commit-tree -m long $tree | tee -a ../ids
                git pack-objects -q --stdout <../ids >../long.pack
                """);
        String request = TestFrontend.encodeLines(
                        ZERO_ID + " " + commitId + " refs/heads/long\0report-status push-options",
                        "0000",
                        "packtable.import",
                        "0000")
                + Files.readString(directory.resolve("long.pack"), ISO_8859_1);
        assertThat(frontend.callService("receive-pack", 0, request).getText()).contains("ok refs/heads/long");

        frontend.callApi("GET", APP + "/-/tree?revision=long&recursive=true", "")
                .assertStatus(413);
    }
}
