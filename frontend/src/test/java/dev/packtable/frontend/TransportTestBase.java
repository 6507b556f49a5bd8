package dev.packtable.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What stock git must be able to do on every transport, in both protocol versions. */
abstract class TransportTestBase extends FrontendTestBase {
    /** Returns a URL with write permission on a running front end. */
    abstract String getUrl(String repositoryName);

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void pushesAndClonesPackOfManyBuffers(int version) throws Exception {
        initialize(version);
        assertThat(runGit("clone " + getUrl("acme/app") + " empty")).contains("empty repository");
        String tipId = commitFile("large", generateRandomContent(5 << 20));
        runGit("-C work tag -a -m release v1");
        runGit("-C work push --atomic -o ci.skip origin main v1 main:topic");
        runGit("-C work push origin :topic");

        runGit("clone --mirror " + getUrl("acme/app") + " copy");

        runGit("-C copy fsck --strict");
        assertThat(runGit("-C copy show-ref -d")).isEqualTo(runGit("-C work show-ref -d --heads --tags"));
        assertThat(runGit("-C work ls-remote --symref origin"))
                .contains("ref: refs/heads/main\tHEAD", tipId + "\trefs/tags/v1^{}");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void negotiatesOverSeveralRounds(int version) throws Exception {
        initialize(version);
        environment.put("GIT_COMMITTER_DATE", "1600000000 +0000");
        commitFile("shared", "shared");
        runGit("clone -q work local");
        environment.remove("GIT_COMMITTER_DATE");
        for (int i = 0; i < 60; i++) {
            runGit("-C local commit -q --allow-empty -m local");
        }
        runGit("-C local remote remove origin");
        String tipId = commitFile("new", "new");
        runGit("-C work push origin main");

        String output = runGit("-C local fetch --progress " + getUrl("acme/app") + " main");

        assertThat(output).contains("Counting objects: 3, done.");
        assertThat(runGit("-C local rev-parse FETCH_HEAD")).isEqualTo(tipId);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void movesShallowBoundaryAndFetchesLazily(int version) throws Exception {
        initialize(version);
        for (int i = 1; i <= 5; i++) {
            environment.put("GIT_COMMITTER_DATE", "160000000" + i + " +0000");
            commitFile("file", "version " + i);
        }
        runGit("-C work push origin main main~4:refs/heads/root");
        runGit("clone --depth=1 --filter=blob:none " + getUrl("acme/app") + " copy");
        List<String> commitCounts = new ArrayList<>();

        for (String option : List.of(
                "--depth=1", "--deepen=1", "--shallow-since=1600000003", "--shallow-exclude=root", "--unshallow")) {
            runGit("-C copy fetch " + option);
            commitCounts.add(runGit("-C copy rev-list --count HEAD"));
        }

        assertThat(commitCounts).containsExactly("1", "2", "3", "4", "5");
        assertThat(runGit("-C copy rev-list --objects --missing=print HEAD")
                        .lines()
                        .filter(line -> line.startsWith("?")))
                .hasSize(4);
        assertThat(runGit("-C copy show HEAD~4:file")).endsWith("version 1");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void printsWhyFetchFailed(int version) throws Exception {
        initialize(version);
        commitFile("file", "content");
        runGit("-C work push origin main");

        assertThat(runFailingGit("clone " + getUrl("acme/missing"))).contains("repository acme/missing not found");
        assertThat(runFailingGit("-C work fetch origin " + UNKNOWN_ID)).contains("remote error:", UNKNOWN_ID);
        assertThat(runFailingGit("clone --filter=object:type=tag " + getUrl("acme/app")))
                .contains("the supported filters are");
    }

    @Test
    void printsWhyLargePushWasRefused() throws Exception {
        initialize(2);
        commitFile("large", generateRandomContent(8 << 20));
        frontend.interceptor.injectFailure("push", new UnavailableException("no quorum"));

        assertThat(runFailingGit("-C work push origin main")).contains("[remote rejected]", "retry later: no quorum");
    }

    @Test
    void doesNotReportUnknownOutcomeAsRejection() throws Exception {
        initialize(2);
        commitFile("file", "content");
        frontend.interceptor.injectFailure("push", new UnknownOutcomeException("timeout", null));

        assertThat(runFailingGit("-C work push origin main"))
                .contains("outcome unknown")
                .doesNotContain("rejected", "new branch", "up-to-date");
    }

    @ParameterizedTest
    @CsvSource({"acme/other,''", "acme/team/info/refs,''", "acme/team/app,.git/"})
    void servesNestedNamesWithOrWithoutSuffix(String name, String suffix) throws Exception {
        initialize(2);
        frontend.createRepository(name);
        String url = getUrl(name).replaceFirst("\\.git$", suffix);
        String tipId = commitFile("file", "content");

        runGit("-C work push " + url + " main");
        runGit("clone " + url + " copy");

        assertThat(runGit("-C copy rev-parse HEAD")).isEqualTo(tipId);
        assertThat(runGit("ls-remote " + getUrl(name))).contains(tipId);
    }

    private void initialize(int protocolVersion) throws Exception {
        runGit("config --global protocol.version " + protocolVersion);
        runGit("init -q -b main work");
        runGit("-C work remote add origin " + getUrl("acme/app"));
    }
}
