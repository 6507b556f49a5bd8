package dev.packtable.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.frontend.access.Grant;
import dev.packtable.frontend.admission.AdmissionLimits;
import dev.packtable.frontend.browse.RepositoryBrowser;
import dev.packtable.store.ObjectId;
import dev.packtable.store.RepositoryName;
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
    void recursiveTreeReservesEachCopyOfALongName() throws Exception {
        runScript("""
                blob=$(git hash-object -w --stdin </dev/null)
                directory=$(printf '100644 blob %%s\\t%%01000000d\\n' $blob 0 | git mktree)
                root=$(printf "40000 tree $directory\\t%%s\\n" $(seq 100) | git mktree)
                git push -q -o packtable.import %s $(git commit-tree -m long $root):refs/heads/long
                """.formatted(frontend.getGitUrl()));

        assertThat(read("tree?revision=long&recursive=true&page_size=2")
                        .getJson()
                        .get("entries"))
                .hasSize(2);
        assertThat(frontend.callApi("GET", APP + "/-/tree?revision=long&recursive=true", "")
                        .getStatus())
                .isEqualTo(413);
    }
}
