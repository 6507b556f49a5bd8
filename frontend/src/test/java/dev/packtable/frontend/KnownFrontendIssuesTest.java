package dev.packtable.frontend;

import static dev.packtable.table.KnownIssue.assertFixed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.table.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The known issues of the Git protocol and the REST API. */
final class KnownFrontendIssuesTest extends FrontendTestBase {
    @Test
    @ExpectedToFail(withExceptions = KnownIssue.class)
    void fetchGetsTipThatWasJustReplaced() throws Exception {
        String advertisedId = startWithOneCommit();
        amendAndForcePush();

        String response = frontend.callService(
                        "upload-pack",
                        2,
                        TestFrontend.encodeLines("command=fetch", "0001", "want " + advertisedId, "done", "0000"))
                .getText();

        assertFixed("not our ref", () -> assertThat(response).contains("packfile"));
    }

    @Test
    @ExpectedToFail(withExceptions = KnownIssue.class)
    void unshallowCompletesAmendedTip() throws Exception {
        startWithOneCommit();
        commitFile("README", "second\n");
        pushAll();
        runGit("clone -q --depth=1 " + frontend.getGitUrl() + " clone");
        amendAndForcePush();

        runGit("-C clone fetch --unshallow");
        String commitCount = runGit("-C clone rev-list --count HEAD");

        assertFixed(
                "[commit count]",
                () -> assertThat(commitCount).as("commit count").isEqualTo("2"));
    }

    private void amendAndForcePush() throws Exception {
        frontend.callApi("PATCH", APP, "{'allow_force_push':true}").assertStatus(200);
        runGit("-C work commit -q --amend -m amended");
        runGit("-C work push -q --force " + frontend.getGitUrl() + " main");
    }
}
