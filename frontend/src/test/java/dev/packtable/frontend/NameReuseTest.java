package dev.packtable.frontend;

import static dev.packtable.frontend.TestFrontend.ADMIN_TOKEN;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.packtable.frontend.access.Permission;
import dev.packtable.store.RepositoryName;
import dev.packtable.table.KeyRange;
import dev.packtable.table.KnownIssue;
import dev.packtable.table.Mutation;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.memory.InMemoryMetadataTable;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A token for an exact name does not pass to the next repository of that name. */
@ParameterizedClass(name = "cluster version {0}")
@ValueSource(ints = {3, 4})
final class NameReuseTest extends FrontendTestBase {
    private static final Duration CLOCK_MARGIN = Duration.ofMinutes(5);
    private static final String HINT = "grant id:ID";

    @Parameter
    int clusterVersion;

    private String oldToken;

    @BeforeEach
    void startFrontend() throws Exception {
        ((InMemoryMetadataTable) frontend.metadata).setClusterVersion(clusterVersion);
        frontend.start(directory);
        oldToken = createToken(Permission.ADMIN, "acme/app");
        assertReadStatus(oldToken, 200);
    }

    @ParameterizedTest
    @ValueSource(strings = {"PATCH", "DELETE"})
    void oldTokenDoesNotOpenNextRepository(String method) throws Exception {
        String wildcardToken = createToken(Permission.READ, "acme/*");
        frontend.callApi(method, APP, "{'name':'acme/renamed'}");
        advanceClock();
        String newToken = createToken(Permission.WRITE, "acme/app");
        createRepository(ADMIN_TOKEN).assertStatus(201);

        createRepository(oldToken).assertStatus(409);
        assertReadStatus(oldToken, 404);
        frontend.callApi(oldToken, "DELETE", APP, "").assertStatus(404);
        assertThat(frontend.callApi(oldToken, "GET", "/repositories", "")
                        .getJson()
                        .get("repositories"))
                .isEmpty();
        assertThat(runFailingGit("ls-remote " + frontend.getGitUrl(oldToken, "acme/app")))
                .contains("not found", HINT);
        assertReadStatus(newToken, 200);
        assertReadStatus(wildcardToken, 200);
    }

    @Test
    void repositoryKeepsItsTokensWhenItTakesItsNameBack() throws Exception {
        renameAndRenameBack();
        assertReadStatus(oldToken, 200);

        frontend.callApi("DELETE", APP, "").assertStatus(204);
        createRepository(ADMIN_TOKEN).assertStatus(201);
        renameAndRenameBack();
        assertReadStatus(oldToken, 404);
    }

    @Test
    void restoredRepositoryKeepsItsTokens() throws Exception {
        String id = frontend.callApi("GET", APP, "").getJson().get("id").asText();
        frontend.callApi("DELETE", APP, "").assertStatus(204);
        frontend.callApi("POST", "/repositories", "{'name':'acme/app','id':'" + id + "'}")
                .assertStatus(201);
        assertReadStatus(oldToken, 200);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tokenIssuedDuringDeletionDoesNotOpenNextRepository(boolean isConfirmationLost) throws Exception {
        List<String> tokens = new CopyOnWriteArrayList<>();
        frontend.storeMetadataInterceptor.beforeCall = methodName -> {
            if (methodName.equals("write")) {
                // The deletion is slow, so only a time from after its commit can refuse the last token.
                advanceClock();
                String token = createToken(Permission.READ, "acme/app");
                if (!frontend.store.list("acme/app", "", 1).isEmpty()) {
                    tokens.add(token);
                } else if (isConfirmationLost) {
                    throw new UnavailableException("no quorum");
                }
            }
        };
        frontend.callApi("DELETE", APP, "").assertStatus(204);
        frontend.storeMetadataInterceptor.beforeCall = _ -> {};
        createRepository(ADMIN_TOKEN).assertStatus(201);

        advanceClock();
        assertReadStatus(createToken(Permission.READ, "acme/app"), 200);
        assertReadStatus(tokens.getLast(), 404);
    }

    @Test
    void repositoryKeepsItsTokensAfterAnotherHadItsName() throws Exception {
        advanceClock();
        frontend.callApi("PATCH", APP, "{'name':'acme/first'}").assertStatus(200);
        createRepository(ADMIN_TOKEN).assertStatus(201);
        advanceClock();
        String secondToken = createToken(Permission.READ, "acme/app");
        advanceClock();

        for (int round = 0; round < 2; round++) {
            replaceRepository("acme/second", "acme/first");
            assertReadStatus(oldToken, 200);
            assertReadStatus(secondToken, 404);

            replaceRepository("acme/first", "acme/second");
            assertReadStatus(oldToken, 404);
            assertReadStatus(secondToken, 200);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"creation", "fork", "rename"})
    void oldTokenDoesNotOpenNextRepositoryAfterTheHistoryIsLost(String operation) throws Exception {
        frontend.callApi("POST", "/repositories", "{'name':'acme/other'}").assertStatus(201);
        String lastOldToken = createToken(Permission.READ, "acme/app");
        frontend.callApi("DELETE", APP, "").assertStatus(204);
        switch (operation) {
            case "creation" -> createRepository(ADMIN_TOKEN).assertStatus(201);
            case "fork" ->
                frontend.callApi("POST", "/repositories", "{'name':'acme/app','fork_of':'acme/other'}")
                        .assertStatus(201);
            default ->
                frontend.callApi("PATCH", "/repositories/acme/other", "{'name':'acme/app'}")
                        .assertStatus(200);
        }
        advanceClock();
        String newToken = createToken(Permission.READ, "acme/app");

        loseHistory();

        assertReadStatus(lastOldToken, 404);
        assertReadStatus(newToken, 200);
        advanceClock();
        renameAndRenameBack();
        assertReadStatus(lastOldToken, 404);
        assertReadStatus(newToken, 200);
    }

    @Test
    void oldTokenDoesNotOpenRepositoryThatIsCreatedAfterTheHistoryIsLost() throws Exception {
        frontend.callApi("DELETE", APP, "").assertStatus(204);
        loseHistory();
        createRepository(ADMIN_TOKEN).assertStatus(201);

        assertReadStatus(oldToken, 404);

        frontend.callApi("DELETE", APP, "").assertStatus(204);
        advanceClock();
        String newToken = createToken(Permission.READ, "acme/app");
        createRepository(ADMIN_TOKEN).assertStatus(201);
        assertReadStatus(newToken, 200);
    }

    @Test
    void tokenOpensRepositoryThatItCreates() throws Exception {
        String otherToken = createToken(Permission.READ, "acme/app");
        assertReadStatus(otherToken, 200);
        frontend.callApi(oldToken, "DELETE", APP, "").assertStatus(204);
        createRepository(oldToken).assertStatus(201);

        assertReadStatus(oldToken, 200);
        assertReadStatus(otherToken, 404);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 30, 290, 400, 3_600})
    void tokenOfSignerWhoseClockIsAheadDoesNotOpenNextRepository(int leadSeconds) throws Exception {
        String token = createToken(Permission.WRITE, "acme/app", getTime().plusSeconds(leadSeconds));
        recreateRepository();

        assertThat(frontend.callApi(token, "GET", APP, "").assertStatus(404).getText())
                .contains(HINT);
    }

    @Test
    void tokenStaysRefusedOnceItsIssueTimeHasPassed() throws Exception {
        String unusedToken = createToken(Permission.READ, "acme/app", getTime().plusSeconds(290));
        recreateRepository();
        advanceClock();
        assertReadStatus(unusedToken, 404);

        String usedToken = createToken(Permission.READ, "acme/app", getTime().plusSeconds(3_600));
        assertReadStatus(usedToken, 404);
        recreateRepository();
        frontend.clockOffset = Duration.ofHours(2);
        assertReadStatus(usedToken, 404);
        assertReadStatus(createToken(Permission.READ, "acme/app"), 200);
    }

    @Test
    void tokenOfSignerWhoseClockIsBehindDoesNotOpenFormerRepository() throws Exception {
        frontend.callApi("PATCH", APP, "{'name':'acme/first'}").assertStatus(200);
        createRepository(ADMIN_TOKEN).assertStatus(201);
        String secondToken = createToken(Permission.READ, "acme/app", getTime().minusSeconds(30));
        String untimedToken = createUntimedToken(Permission.READ);
        replaceRepository("acme/second", "acme/first");

        assertReadStatus(secondToken, 404);
        assertReadStatus(untimedToken, 404);
    }

    @Test
    void oldTokenWithoutIssueTimeDoesNotOpenNextRepository() throws Exception {
        String token = createUntimedToken(Permission.WRITE);
        renameAndRenameBack();
        assertReadStatus(token, 200);

        recreateRepository();
        advanceClock();

        assertReadStatus(token, 404);
    }

    @Test
    void tokenWithoutIssueTimeOpensRepositoryThatItCreates() throws Exception {
        String token = createUntimedToken(Permission.ADMIN);
        frontend.callApi(token, "DELETE", APP, "").assertStatus(204);
        createRepository(token).assertStatus(201);

        assertReadStatus(token, 200);
        assertReadStatus(createUntimedToken(Permission.WRITE), 404);
    }

    @ParameterizedTest
    @ValueSource(ints = {-3_600, 0, 3_600})
    void newNameNeedsNoClock(int leadSeconds) throws Exception {
        frontend.callApi("POST", "/repositories", "{'name':'acme/new'}").assertStatus(201);
        String token = createToken(Permission.READ, "acme/new", getTime().plusSeconds(leadSeconds));

        frontend.callApi(token, "GET", "/repositories/acme/new", "").assertStatus(200);
    }

    @Test
    void refusalLooksLikeAMissingRepositoryAndIdOpensItAtOnce() throws Exception {
        frontend.callApi("DELETE", APP, "").assertStatus(204);
        String missingText = frontend.callApi(oldToken, "GET", APP, "").getText();
        String id = createRepository(ADMIN_TOKEN).getJson().get("id").asText();

        assertThat(frontend.callApi(oldToken, "GET", APP, "").getText()).isEqualTo(missingText);
        assertReadStatus(createToken(Permission.READ, "id:" + id), 200);
        frontend.callApi("PATCH", APP, "{'public':true}").assertStatus(200);
        assertThat(frontend.callApi(oldToken, "DELETE", APP, "")
                        .assertStatus(403)
                        .getText())
                .contains(HINT);
    }

    @Test
    @ExpectedToFail(withExceptions = KnownIssue.class)
    void oldTokenDoesNotOpenNextRepositoryAfterClusterRestore() throws Exception {
        recreateRepository();
        String id = frontend.callApi("GET", APP, "").getJson().get("id").asText();
        try (TestFrontend restored = new TestFrontend()) {
            restored.start(directory);
            restored.store.delete(new RepositoryName("acme/app"));
            deleteHistory(restored);
            restored.callApi("POST", "/repositories", "{'name':'acme/app','id':'" + id + "'}")
                    .assertStatus(201);

            var response = restored.callApi(oldToken, "GET", APP, "");

            KnownIssue.assertFixed("but was: 200", () -> response.assertStatus(404));
        }
    }

    @Test
    @ExpectedToFail(withExceptions = KnownIssue.class)
    void unusedTokenOfClockBeyondTheMarginDoesNotOpenNextRepository() throws Exception {
        String token = createToken(Permission.READ, "acme/app", getTime().plusSeconds(3_600));
        recreateRepository();
        frontend.clockOffset = Duration.ofHours(1);

        var response = frontend.callApi(token, "GET", APP, "");

        KnownIssue.assertFixed("but was: 200", () -> response.assertStatus(404));
    }

    @Test
    @ExpectedToFail(withExceptions = KnownIssue.class)
    void newTokenOpensNextRepositoryAfterDeletionWithFutureClock() throws Exception {
        frontend.clockOffset = Duration.ofHours(1);
        recreateRepository();
        frontend.clockOffset = Duration.ZERO;
        advanceClock();
        assertReadStatus(oldToken, 404);

        var response = frontend.callApi(createToken(Permission.READ, "acme/app"), "GET", APP, "");

        KnownIssue.assertFixed("but was: 404", () -> response.assertStatus(200));
    }

    private Instant getTime() {
        return Instant.now().plus(frontend.clockOffset);
    }

    /** Makes the order of what precedes and what follows certain. */
    private synchronized void advanceClock() {
        frontend.clockOffset = frontend.clockOffset.plus(CLOCK_MARGIN).plusSeconds(1);
    }

    private String createToken(Permission permission, String pattern) {
        return createToken(permission, pattern, getTime());
    }

    private static String createToken(Permission permission, String pattern, Instant issueTime) {
        return TestFrontend.signClaims("'permission':'%s','repositories':['%s'],'iat':%d.%09d"
                .formatted(permission, pattern, issueTime.getEpochSecond(), issueTime.getNano()));
    }

    private static String createUntimedToken(Permission permission) {
        return TestFrontend.signClaims("'permission':'" + permission + "','repositories':['acme/app']");
    }

    private void recreateRepository() throws Exception {
        frontend.callApi("DELETE", APP, "").assertStatus(204);
        createRepository(ADMIN_TOKEN).assertStatus(201);
    }

    private void loseHistory() {
        deleteHistory(frontend);
        ((InMemoryMetadataTable) frontend.metadata).createRollback().run();
    }

    private static void deleteHistory(TestFrontend target) {
        for (int index = 0; index < 16; index++) {
            target.metadata.write(
                    ByteString.copyFromUtf8("name_history/" + index),
                    List.of(),
                    List.of(Mutation.deleteRange(KeyRange.ALL)));
        }
    }

    /** Renames {@code acme/app} to {@code retiredName}, and then {@code replacementName} to {@code acme/app}. */
    private void replaceRepository(String retiredName, String replacementName) throws Exception {
        frontend.callApi("PATCH", APP, "{'name':'" + retiredName + "'}").assertStatus(200);
        frontend.callApi("PATCH", "/repositories/" + replacementName, "{'name':'acme/app'}")
                .assertStatus(200);
    }

    private void renameAndRenameBack() throws Exception {
        frontend.callApi("PATCH", APP, "{'name':'acme/renamed'}").assertStatus(200);
        frontend.callApi("PATCH", "/repositories/acme/renamed", "{'name':'acme/app'}")
                .assertStatus(200);
    }

    private TestFrontend.Response createRepository(String token) throws Exception {
        return frontend.callApi(token, "POST", "/repositories", "{'name':'acme/app'}");
    }

    private void assertReadStatus(String token, int expected) throws Exception {
        frontend.callApi(token, "GET", APP, "").assertStatus(expected);
    }
}
