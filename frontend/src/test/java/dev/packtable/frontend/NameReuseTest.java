package dev.packtable.frontend;

import static dev.packtable.frontend.TestFrontend.ADMIN_TOKEN;
import static dev.packtable.frontend.TestFrontend.createToken;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import dev.packtable.frontend.access.NameHistory;
import dev.packtable.frontend.access.Permission;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositoryName;
import dev.packtable.table.KeyRange;
import dev.packtable.table.KnownIssue;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.memory.InMemoryMetadataTable;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A token for an exact name does not pass to the next repository of that name. */
final class NameReuseTest extends FrontendTestBase {
    private final String oldToken = createToken(Permission.ADMIN, "acme/app");

    @BeforeEach
    void startFrontend() throws Exception {
        frontend.start(directory);
        assertReadStatus(oldToken, 200);
    }

    @ParameterizedTest
    @ValueSource(strings = {"PATCH", "DELETE"})
    void oldTokenDoesNotOpenNextRepository(String method) throws Exception {
        String wildcardToken = createToken(Permission.READ, "acme/*");
        frontend.callApi(method, APP, "{'name':'acme/renamed'}");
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
                .contains("not found");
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
            if (methodName.equals("write") && tokens.isEmpty()) {
                tokens.add(createToken(Permission.READ, "acme/app"));
                if (isConfirmationLost) {
                    frontend.interceptor.injectFailure("write", new UnavailableException("no quorum"));
                }
            }
        };
        frontend.callApi("DELETE", APP, "").assertStatus(204);
        frontend.interceptor.replacements.clear();
        createRepository(ADMIN_TOKEN).assertStatus(201);

        assertReadStatus(createToken(Permission.READ, "acme/app"), 200);
        assertReadStatus(tokens.getFirst(), 404);
    }

    @Test
    void lateReleaseKeepsTokensOfNextRepository() throws Exception {
        Repository deleted = frontend.store.open(new RepositoryName("acme/app"));
        frontend.callApi("DELETE", APP, "").assertStatus(204);
        createRepository(ADMIN_TOKEN).assertStatus(201);
        String newToken = createToken(Permission.READ, "acme/app");

        new NameHistory(frontend.metadata).recordRelease(deleted, frontend.store);

        assertReadStatus(newToken, 200);
    }

    @Test
    void repositoryKeepsItsTokensAfterAnotherHadItsName() throws Exception {
        frontend.callApi("PATCH", APP, "{'name':'acme/first'}").assertStatus(200);
        createRepository(ADMIN_TOKEN).assertStatus(201);
        String secondToken = createToken(Permission.READ, "acme/app");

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
        long nameMillis = frontend.store.open(new RepositoryName("acme/app")).getNameEpochMillis();
        waitUntil(() -> System.currentTimeMillis() > nameMillis);
        String newToken = createToken(Permission.READ, "acme/app");

        loseHistory();

        assertReadStatus(lastOldToken, 404);
        assertReadStatus(newToken, 200);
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

    @Test
    @ExpectedToFail(withExceptions = KnownIssue.class)
    void oldTokenWithoutIssueTimeDoesNotOpenNextRepository() throws Exception {
        SignedJWT original = SignedJWT.parse(oldToken);
        SignedJWT token = new SignedJWT(
                original.getHeader(),
                new JWTClaimsSet.Builder(original.getJWTClaimsSet())
                        .issueTime(null)
                        .build());
        token.sign(new MACSigner(TestFrontend.SIGNING_KEY));
        frontend.callApi("DELETE", APP, "");
        createRepository(ADMIN_TOKEN);

        var response = frontend.callApi(token.serialize(), "GET", APP, "");

        KnownIssue.assertFixed("but was: 200", () -> response.assertStatus(404));
    }

    @Test
    @ExpectedToFail(withExceptions = KnownIssue.class)
    void newTokenOpensNextRepositoryAfterDeletionWithFutureClock() throws Exception {
        frontend.callApi("DELETE", APP, "").assertStatus(204);
        advanceReleaseTime(Duration.ofHours(1));
        createRepository(ADMIN_TOKEN).assertStatus(201);
        assertReadStatus(oldToken, 404);

        var response = frontend.callApi(createToken(Permission.READ, "acme/app"), "GET", APP, "");

        KnownIssue.assertFixed("but was: 404", () -> response.assertStatus(200));
    }

    /** Stores the release of {@code acme/app} as a front end whose clock is ahead by {@code offset} would have. */
    private void advanceReleaseTime(Duration offset) throws Exception {
        ByteString partition = ByteString.copyFromUtf8("name_history/" + Math.floorMod("acme/app".hashCode(), 16));
        ByteString key = ByteString.copyFromUtf8("acme/app");
        ByteString stored = frontend.metadata
                .read(partition, List.of(RangeQuery.ofKey(key)))
                .findFirst(0)
                .orElseThrow()
                .value();
        ObjectNode assignment = (ObjectNode) new ObjectMapper().readTree(stored.toStringUtf8());
        assignment.put(
                "end_micros", assignment.required("end_micros").asLong() + TimeUnit.MICROSECONDS.convert(offset));
        frontend.metadata.write(
                partition, List.of(), List.of(new Mutation.Put(key, ByteString.copyFromUtf8(assignment.toString()))));
    }

    private void loseHistory() {
        for (int index = 0; index < 16; index++) {
            frontend.metadata.write(
                    ByteString.copyFromUtf8("name_history/" + index),
                    List.of(),
                    List.of(Mutation.deleteRange(KeyRange.ALL)));
        }
        ((InMemoryMetadataTable) frontend.metadata).createRollback().run();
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
