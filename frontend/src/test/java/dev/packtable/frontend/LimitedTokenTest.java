package dev.packtable.frontend;

import static dev.packtable.frontend.TestFrontend.ADMIN_TOKEN;
import static dev.packtable.frontend.TestFrontend.signClaims;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.nimbusds.jwt.SignedJWT;
import dev.packtable.frontend.access.Grant;
import dev.packtable.frontend.access.Permission;
import dev.packtable.frontend.access.RefPatterns;
import dev.packtable.frontend.access.Scope;
import dev.packtable.frontend.access.TokenSigner;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Tokens with several grants, and grants that are limited to refs. */
final class LimitedTokenTest extends FrontendTestBase {
    private static final String DENIAL = "the grant's refs do not include this ref";
    private static final String READ_GRANT = "{'permission':'read','repositories':['acme/*']}";

    private String baseId;
    private String tipId;

    /** {@code main} and {@code other} are at {@code baseId}, and {@code topic} is at its child. */
    @BeforeEach
    void startFrontend() throws Exception {
        baseId = startWithOneCommit();
        tipId = commitFile("README", "second\n");
        runGit(formatPush(ADMIN_TOKEN, "main~:refs/heads/other main:topic"));
    }

    @ParameterizedTest
    @EnumSource(names = {"WRITE", "ADMIN"})
    void pushChangesOnlyItsRefs(Permission permission) throws Exception {
        String token = createLimitedToken(permission);
        String before = read("refs").getText();

        for (String refspec : List.of("main", "main:other", "main:own", "main:owner/a", "main:refs/tags/v1/a")) {
            assertThat(runFailingGit(formatPush(token, refspec))).contains(DENIAL);
        }
        runFailingGit(formatPush(token, ":refs/heads/other"));
        runFailingGit(formatPush(token, "--atomic main:own/a main:new"));
        runFailingGit(formatPush(token, "-o packtable.import main:own/a"));
        assertThat(read("refs").getText()).isEqualTo(before);

        assertThat(runFailingGit(formatPush(token, "main:new main~:refs/heads/own/a/b main:refs/tags/v1")))
                .contains("main -> new (" + DENIAL);
        runGit(formatPush(token, "main:own/a/b :refs/tags/v1"));
        assertThat(read("refs?prefix=refs/heads/own/").getText()).contains(tipId);
        runGit(formatPush(token, "--mirror --dry-run"));
        runFailingGit(formatPush(token, "--mirror"));
        assertThat(read("refs").getText()).isEqualTo(before);
    }

    @Test
    void pushWithTheRightOldIdOfAnotherRefIsRejected() throws Exception {
        String body = TestFrontend.encodeLines(baseId + " " + ZERO_ID + " refs/heads/other\0report-status", "0000");

        assertThat(frontend.send(
                                createLimitedToken(Permission.ADMIN),
                                "POST",
                                "/acme/app.git/git-receive-pack",
                                body.getBytes(ISO_8859_1),
                                "Content-Type",
                                "application/x-git-receive-pack-request")
                        .getText())
                .contains("ng refs/heads/other " + DENIAL);
        assertThat(read("refs").getText()).contains("refs/heads/other");
    }

    @ParameterizedTest
    @EnumSource(names = {"WRITE", "ADMIN"})
    void apiChangesOnlyItsRefs(Permission permission) throws Exception {
        String token = createLimitedToken(permission);
        String before = read("refs").getText();

        updateRef(token, "other", baseId, tipId, false).assertStatus(403);
        updateRef(token, "other", baseId, ZERO_ID, false).assertStatus(403);
        updateRef(token, "topic", tipId, baseId, true).assertStatus(403);
        createCommit(token, "other", baseId).assertStatus(403);
        mergeTopic(token, "other").assertStatus(403);
        assertThat(read("refs").getText()).isEqualTo(before);

        updateRef(token, "own/a", ZERO_ID, baseId, false).assertStatus(200);
        mergeTopic(token, "own/a").assertStatus(200);
        createCommit(token, "own/b", ZERO_ID).assertStatus(201);
        updateRef(token, "own/c", ZERO_ID, tipId, false).assertStatus(200);
        updateRef(token, "own/c", tipId, baseId, true).assertStatus(permission == Permission.ADMIN ? 200 : 403);
    }

    @Test
    void limitedAdminManagesNoRepositoryAndNoCluster() throws Exception {
        String token = createLimitedToken(Permission.ADMIN);
        String id = frontend.callApi("GET", APP, "").getJson().get("id").asText();
        String idToken = signGrants("{'permission':'admin','repositories':['id:" + id + "'],'refs':['refs/*']}");

        for (String request : List.of(
                "PATCH " + APP + " {'default_branch':'other'}",
                "PATCH " + APP + " {'name':'acme/renamed'}",
                "PATCH " + APP + " {'allow_force_push':true}",
                "DELETE " + APP + " {}",
                "POST " + APP + "/-/maintenance {'tasks':['gc']}",
                "DELETE " + APP + "/-/ref-log {}",
                "POST /repositories {'name':'acme/new'}",
                "POST /repositories {'name':'acme/new','fork_of':'acme/app'}",
                "POST /ssh-keys {}",
                "PATCH /ssh-keys/key {}",
                "POST /transfer-records/key {}",
                "GET /events {}")) {
            String[] fields = request.split(" ", 3);
            for (String limitedToken : List.of(token, idToken)) {
                assertThat(frontend.callApi(limitedToken, fields[0], fields[1], fields[2])
                                .assertStatus(403)
                                .getText())
                        .contains("from a grant without refs");
            }
        }
        frontend.sendGet(token, "/api/v1" + APP, Grant.REPOSITORY_ID_HEADER, id).assertStatus(403);
    }

    @Test
    void firstPushDoesNotMoveHead() throws Exception {
        String path = "/repositories/acme/empty";
        String push = "-C work push -q " + frontend.getGitUrl(createLimitedToken(Permission.ADMIN), "acme/empty");
        frontend.createRepository("acme/empty");

        runGit(push + " main:own/a");
        assertThat(frontend.callApi("GET", path, "")
                        .getJson()
                        .get("default_branch")
                        .asText())
                .isEqualTo("main");

        runGit("-C work push -q " + frontend.getGitUrl(ADMIN_TOKEN, "acme/empty") + " main:trunk");
        assertThat(frontend.callApi("GET", path, "")
                        .getJson()
                        .get("default_branch")
                        .asText())
                .isEqualTo("trunk");
    }

    @Test
    void adminPermissionOfOneGrantDoesNotReachTheRefsOfAnother() throws Exception {
        String token = signGrants(
                "{'permission':'admin','repositories':['acme/app'],'refs':['refs/heads/topic']}",
                "{'permission':'write','repositories':['acme/*']}",
                "{'permission':'admin','repositories':['own/*']}");
        frontend.callApi("PATCH", APP, "{'protected_ref_prefixes':['refs/heads/other','refs/heads/topic']}")
                .assertStatus(200);

        updateRef(token, "other", baseId, tipId, false).assertStatus(409);
        updateRef(token, "topic", tipId, baseId, true).assertStatus(200);
        runFailingGit(formatPush(token, "main:other main:topic"));
        assertThat(read("refs?prefix=refs/heads/other").getText()).contains(baseId);
        runGit(formatPush(token, "main:topic"));
        updateRef(token, "main", baseId, tipId, false).assertStatus(200);
        updateRef(token, "main", tipId, baseId, true).assertStatus(403);
        frontend.callApi(token, "PATCH", APP, "{'name':'own/app'}").assertStatus(403);
        frontend.callApi(token, "POST", "/repositories", "{'name':'own/app'}").assertStatus(201);
        frontend.callApi(token, "PATCH", "/repositories/own/app", "{'name':'acme/new'}")
                .assertStatus(403);
    }

    @Test
    void rejectionDoesNotShowWhetherAHiddenRefExists() throws Exception {
        frontend.callApi("PATCH", APP, "{'hidden_ref_prefixes':['refs/heads/other']}")
                .assertStatus(200);
        String token = createLimitedToken(Permission.WRITE);

        assertThat(runFailingGit(formatPush(token, "main:other")).replace("other", "other2"))
                .isEqualTo(runFailingGit(formatPush(token, "main:other2")));
    }

    @Test
    void pushAdvertisementHasOnlyItsRefsAndTheDefaultBranch() throws Exception {
        runGit(formatPush(ADMIN_TOKEN, "main:own/a main:own/hidden main:own-b main:refs/tags/v1 main:refs/tags/v10"));
        frontend.callApi("PATCH", APP, "{'hidden_ref_prefixes':['refs/heads/own/hidden']}")
                .assertStatus(200);
        String token = createLimitedToken(Permission.WRITE);
        String unlimitedToken = TestFrontend.createToken(Permission.WRITE, "*");

        // The cache of listings must serve neither token with the other's.
        for (int round = 0; round < 2; round++) {
            assertThat(listAdvertisedRefs(token, "receive-pack"))
                    .containsExactly("refs/heads/main", "refs/heads/own/a", "refs/tags/v1");
            assertThat(listAdvertisedRefs(unlimitedToken, "receive-pack")).hasSize(7);
        }
        assertThat(listAdvertisedRefs(createLimitedToken(Permission.ADMIN), "receive-pack"))
                .containsExactly("refs/heads/main", "refs/heads/own/a", "refs/heads/own/hidden", "refs/tags/v1");
        assertThat(listAdvertisedRefs(token, "upload-pack"))
                .isEqualTo(listAdvertisedRefs(unlimitedToken, "upload-pack"));
    }

    @Test
    void forkNeedsOnlyReadPermissionOnItsParent() throws Exception {
        String forkGrant = "{'permission':'admin','repositories':['agent/app']}";
        String token = signGrants(forkGrant, READ_GRANT);
        String body = "{'name':'agent/app','fork_of':'acme/app'}";

        frontend.callApi(signGrants(forkGrant), "POST", "/repositories", body).assertStatus(404);
        frontend.callApi(token, "POST", "/repositories", body).assertStatus(201);

        runGit("-C work push -q " + frontend.getGitUrl(token, "agent/app") + " main");
        assertThat(runFailingGit(formatPush(token, "main"))).contains("needs write permission on acme/app");
        frontend.callApi(token, "DELETE", APP, "").assertStatus(403);
        assertThat(frontend.callApi(token, "GET", "/repositories", "").getJson().findValuesAsText("name"))
                .containsExactly("acme/app", "agent/app");
        frontend.callApi(token, "DELETE", "/repositories/agent/app", "").assertStatus(204);
    }

    @Test
    void refusesClaimsThatCouldBeReadAsUnlimited() throws Exception {
        String scope = "'permission':'write','repositories':['*']";
        String manyRefs = "{" + scope + ",'refs':[" + String.join(",", Collections.nCopies(501, "'refs/*'")) + "]}";

        frontend.callApi(signGrants("{" + scope + ",'refs':[]}", manyRefs), "GET", APP, "")
                .assertStatus(200);
        for (String token : List.of(
                signClaims(scope + ",'refs':['refs/heads/own']"),
                signClaims(scope + ",'grants':[" + READ_GRANT + "]"),
                signClaims("'refs':['refs/heads/own'],'grants':[" + READ_GRANT + "]"),
                signClaims("'permission':'read','grants':[" + READ_GRANT + "]"),
                signGrants("{" + scope + ",'ref':['refs/heads/own']}"),
                signGrants("{" + scope + ",'refs':null}"),
                signGrants("{" + scope + ",'refs':'refs/heads/own'}"),
                signGrants("{" + scope + ",'refs':['*']}"),
                signGrants("{'permission':'write'}"),
                signGrants("null"),
                signGrants(manyRefs, manyRefs),
                signGrants(Collections.nCopies(101, READ_GRANT).toArray(String[]::new)))) {
            frontend.callApi(token, "GET", APP, "").assertStatus(401);
        }
    }

    /** Release 0.3.0 requires the two claims. */
    @Test
    void onlyAnUnlimitedTokenHasTopLevelPermission() throws Exception {
        assertThat(SignedJWT.parse(createLimitedToken(Permission.WRITE))
                        .getJWTClaimsSet()
                        .getClaims())
                .containsOnlyKeys("aud", "sub", "exp", "grants");
        assertThat(SignedJWT.parse(TestFrontend.createToken(Permission.WRITE, "*"))
                        .getJWTClaimsSet()
                        .getClaims())
                .containsOnlyKeys("aud", "sub", "exp", "permission", "repositories");
    }

    private static String createLimitedToken(Permission permission) {
        Scope scope =
                new Scope(permission, List.of("*"), RefPatterns.parse(List.of("refs/tags/v1", "refs/heads/own/*")));
        return new TokenSigner(TestFrontend.SIGNING_KEY)
                .createToken(new Grant("user-1", List.of(scope)), Duration.ofHours(1));
    }

    private static String signGrants(String... grants) {
        return signClaims("'grants':[" + String.join(",", grants) + "]");
    }

    private String formatPush(String token, String arguments) {
        return "-C work push " + frontend.getGitUrl(token, "acme/app") + " " + arguments;
    }

    private List<String> listAdvertisedRefs(String token, String service) throws Exception {
        String text = frontend.sendGet(token, "/acme/app.git/info/refs?service=git-" + service)
                .assertStatus(200)
                .getText();
        return Pattern.compile("refs/[^\\s\\x00]+")
                .matcher(text)
                .results()
                .map(MatchResult::group)
                .toList();
    }

    private TestFrontend.Response updateRef(String token, String branch, String oldId, String newId, boolean isForced)
            throws Exception {
        return frontend.callApi(
                token,
                "POST",
                APP + "/-/refs",
                "{'updates':[{'name':'refs/heads/%s','old_id':'%s','new_id':'%s','force':%s}]}"
                        .formatted(branch, oldId, newId, isForced));
    }

    private TestFrontend.Response createCommit(String token, String branch, String oldId) throws Exception {
        return writeCommit(token, "commits", branch, oldId, "'changes':[{'path':'file','content_base64':'YQ=='}]");
    }

    private TestFrontend.Response mergeTopic(String token, String branch) throws Exception {
        return writeCommit(token, "merge", branch, baseId, "'revision':'topic'");
    }

    private TestFrontend.Response writeCommit(String token, String endpoint, String branch, String oldId, String fields)
            throws Exception {
        return frontend.callApi(
                token,
                "POST",
                APP + "/-/" + endpoint,
                "{'ref':'refs/heads/%s','old_id':'%s','message':'m','author':{'name':'A','email':'a@example.com'},%s}"
                        .formatted(branch, oldId, fields));
    }
}
