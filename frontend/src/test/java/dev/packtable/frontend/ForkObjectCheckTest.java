package dev.packtable.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The object checks of a push also cover what it takes over from another member of the pool. */
@Tag("both-formats")
final class ForkObjectCheckTest extends FrontendTestBase {
    private static final String BAD_MODULES = "[submodule \"a\"]\n\tpath = a\n\turl = --option\n";

    private String baseId;

    @BeforeEach
    void startFrontend() throws Exception {
        baseId = startWithOneCommit();
    }

    @Test
    void refusesDefectsThatForkHasImported() throws Exception {
        createFork();
        String badCommitId = runScript(
                "git cat-file commit $(git commit-tree -p HEAD -m bad HEAD:) | sed '/^author/p' | git hash-object -w --literally -t commit --stdin");
        assertRefusedAfterImport(badCommitId, "multipleAuthors");

        commitFile("sub/.gitmodules", BAD_MODULES);
        String tagId = runScript("git tag -m tree tree HEAD:; git rev-parse tree");
        assertRefusedAfterImport(
                runScript("git rm -rq sub; git commit -qm remove; git rev-parse HEAD"), "gitmodulesUrl");

        runGit("-C work push -o packtable.import " + getForkUrl() + " tree");
        assertThat(linkFromFork(tagId).assertStatus(400).getText()).contains("gitmodulesUrl");
        assertThat(read("refs").getJson().findValuesAsText("id")).containsExactly(baseId);
    }

    @Test
    void acceptsDefectThatRepositoryAlreadyReaches() throws Exception {
        baseId = commitFile(".gitmodules", BAD_MODULES);
        runGit("-C work push -o packtable.import " + frontend.getGitUrl() + " main");
        createFork();
        String linkedId = commitFile("README", "linked\n");
        commitFile("README", "pushed\n");
        runGit("-C work push " + getForkUrl() + " main");

        linkFromFork(linkedId).assertStatus(200);
        pushAll();
    }

    private void assertRefusedAfterImport(String commitId, String messageId) throws Exception {
        runGit("-C work push -o packtable.import " + getForkUrl() + " " + commitId + ":refs/heads/" + messageId);

        assertThat(runFailingGit("-C work push " + frontend.getGitUrl() + " " + commitId + ":main"))
                .contains(messageId);
        assertThat(linkFromFork(commitId).assertStatus(400).getText()).contains(messageId);
        String merge =
                "{'ref':'refs/heads/main','old_id':'%s','revision':'%s','source':'user/app','message':'m','author':{'name':'A','email':'a@example.com'}}"
                        .formatted(baseId, commitId);
        assertThat(frontend.callApi("POST", APP + "/-/merge", merge)
                        .assertStatus(400)
                        .getText())
                .contains(messageId);
    }

    private TestFrontend.Response linkFromFork(String id) throws Exception {
        return frontend.callApi(
                "POST",
                APP + "/-/refs",
                "{'source':'user/app','updates':[{'name':'refs/pull/1/head','old_id':'%s','new_id':'%s'}]}"
                        .formatted(ZERO_ID, id));
    }

    private void createFork() throws Exception {
        frontend.callApi("POST", "/repositories", "{'name':'user/app','fork_of':'acme/app'}")
                .assertStatus(201);
    }

    private String getForkUrl() {
        return frontend.getGitUrl(TestFrontend.ADMIN_TOKEN, "user/app");
    }
}
