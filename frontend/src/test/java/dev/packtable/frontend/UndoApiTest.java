package dev.packtable.frontend;

import static dev.packtable.frontend.TestFrontend.ADMIN_TOKEN;
import static dev.packtable.frontend.TestFrontend.createToken;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.frontend.access.Permission;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores of refs and repositories, and who may ask for them. */
@Tag("both-formats")
final class UndoApiTest extends FrontendTestBase {
    private static final String DELETED = "/deleted-repositories";

    private String baseId;
    private String lostId;

    /** {@code main} is at {@code baseId}, and has lost {@code lostId}. */
    @BeforeEach
    void forcePush() throws Exception {
        baseId = startWithOneCommit();
        lostId = commitFile("secret", "lost\n");
        pushAll();
        updateRef(ADMIN_TOKEN, "main", lostId, baseId, "force").assertStatus(200);
    }

    @Test
    void lostHistoryIsServedOnlyAfterItsRestore() throws Exception {
        String blobId = runGit("-C work rev-parse HEAD:secret");
        runGit("init -q --bare other");
        for (String id : List.of(lostId, blobId)) {
            frontend.callApi("GET", APP + "/-/objects/" + id, "").assertStatus(404);
            runFailingGit("-C other fetch " + frontend.getGitUrl() + " " + id);
        }
        updateRef(ADMIN_TOKEN, "main", baseId, lostId, "force").assertStatus(409);
        updateRef(ADMIN_TOKEN, "main", UNKNOWN_ID, lostId, "restore").assertStatus(409);
        updateRef(ADMIN_TOKEN, "main", baseId, UNKNOWN_ID, "restore").assertStatus(409);

        updateRef(ADMIN_TOKEN, "main", baseId, lostId, "restore").assertStatus(200);

        runGit("clone -q " + frontend.getGitUrl() + " clone");
        runGit("-C clone fsck --strict");
        assertThat(runGit("-C clone rev-parse HEAD")).isEqualTo(lostId);
        updateRef(ADMIN_TOKEN, "main", lostId, baseId, "restore").assertStatus(200);
    }

    @Test
    void refRestoreNeedsAdminPermissionOnThatRef() throws Exception {
        String limitedAdmin = TestFrontend.signClaims(
                "'grants':[{'permission':'admin','repositories':['acme/*'],'refs':['refs/heads/own']}]");

        updateRef(createToken(Permission.WRITE, "acme/*"), "new", ZERO_ID, lostId, "restore")
                .assertStatus(403);
        updateRef(limitedAdmin, "main", baseId, lostId, "restore").assertStatus(403);
        updateRef(limitedAdmin, "own", ZERO_ID, lostId, "restore").assertStatus(200);

        String id = deleteRepository("acme/app");
        assertThat(listDeleted(limitedAdmin, "")).isEmpty();
        frontend.callApi(limitedAdmin, "POST", DELETED + "/" + id + "/restore", "")
                .assertStatus(403);
    }

    @Test
    void repositoryIsRestoredUnderAFreeName() throws Exception {
        frontend.callApi(
                        "PATCH", APP, "{'public':true,'expires_at':'2999-01-01T01:00:00+01:00','retention_seconds':60}")
                .assertStatus(200);
        assertThat(frontend.callApi("GET", APP, "").getJson().get("expires_at").asText())
                .isEqualTo("2999-01-01T00:00:00Z");
        String id = deleteRepository("acme/app");
        String restore = DELETED + "/" + id + "/restore";
        createRepository("acme/app");
        assertThat(Instant.parse(frontend.callApi("GET", DELETED, "")
                        .getJson()
                        .at("/repositories/0/deleted_at")
                        .asText()))
                .isBeforeOrEqualTo(Instant.now());

        frontend.callApi("POST", restore, "{}").assertStatus(409);
        frontend.callApi("POST", restore, "{'name':'invalid'}").assertStatus(400);
        frontend.callApi(createToken(Permission.ADMIN, "acme/*"), "POST", restore, "{'name':'other/app'}")
                .assertStatus(403);
        JsonNode restored = frontend.callApi("POST", restore, "{'name':'acme/old'}")
                .assertStatus(200)
                .getJson();

        assertThat(restored.get("id").asText()).isEqualTo(id);
        assertThat(restored.get("public").asBoolean()).isTrue();
        assertThat(restored.get("retention_seconds").asInt()).isEqualTo(60);
        assertThat(restored.has("expires_at")).isFalse();
        assertThat(runGit("ls-remote " + frontend.getGitUrl(ADMIN_TOKEN, "acme/old")))
                .contains(baseId);
        frontend.callApi("POST", restore, "").assertStatus(404);
        assertThat(frontend.callApi("GET", "/events", "").getJson().get("events"))
                .filteredOn(event -> event.path("restored").asBoolean())
                .extracting(event -> event.get("type").asText() + " "
                        + event.get("repository").asText())
                .containsExactly("create acme/old");
    }

    @Test
    void onlyAnAdminOfItsNameSeesRestoresOrPurgesARepository() throws Exception {
        String path = DELETED + "/" + deleteRepository("acme/app");
        String writer = createToken(Permission.WRITE, "acme/*");
        String stranger = createToken(Permission.ADMIN, "other/*");

        frontend.callApi("", "GET", DELETED, "").assertStatus(401);
        assertThat(listDeleted(writer, "")).isEmpty();
        assertThat(listDeleted(stranger, "acme/")).isEmpty();
        frontend.callApi(writer, "POST", path + "/restore", "").assertStatus(403);
        frontend.callApi(writer, "DELETE", path, "").assertStatus(403);
        frontend.callApi(stranger, "POST", path + "/restore", "{'name':'other/app'}")
                .assertStatus(404);
        frontend.callApi(stranger, "DELETE", path, "").assertStatus(404);
        frontend.callApi("DELETE", DELETED + "/invalid", "").assertStatus(404);

        frontend.callApi(createToken(Permission.ADMIN, "acme/app"), "DELETE", path, "")
                .assertStatus(204);
        frontend.callApi("POST", path + "/restore", "").assertStatus(404);
        assertThat(listDeleted(ADMIN_TOKEN, "")).isEmpty();
    }

    @Test
    void oldTokenOpensOnlyTheRepositoryThatItWasIssuedFor() throws Exception {
        String oldToken = createToken(Permission.ADMIN, "acme/app");
        String firstId = deleteRepository("acme/app");
        frontend.callApi("POST", DELETED + "/" + firstId + "/restore", "").assertStatus(200);
        frontend.callApi(oldToken, "GET", APP, "").assertStatus(200);
        deleteRepository("acme/app");
        createRepository("acme/app");
        String secondPath = DELETED + "/" + deleteRepository("acme/app");

        assertThat(listDeleted(oldToken, "")).hasSize(1);
        frontend.callApi(oldToken, "POST", secondPath + "/restore", "").assertStatus(404);
        frontend.callApi("POST", secondPath + "/restore", "").assertStatus(200);
        frontend.callApi(oldToken, "GET", APP, "").assertStatus(404);
    }

    @Test
    void tokenOfALaterRepositoryOpensNoEarlierOne() throws Exception {
        String firstId = deleteRepository("acme/app");
        String firstPath = DELETED + "/" + firstId;
        String claims = "'permission':'admin','repositories':['acme/app']";
        String laterToken =
                TestFrontend.signClaims(claims + ",'iat':" + (Instant.now().getEpochSecond() + 10));
        List<String> tokens = List.of(laterToken, TestFrontend.signClaims(claims));
        for (String token : tokens) {
            assertThat(listDeleted(token, "")).as("while the name is unused").hasSize(1);
        }

        frontend.callApi(laterToken, "POST", "/repositories", "{'name':'acme/app'}")
                .assertStatus(201);
        for (String token : tokens) {
            assertThat(listDeleted(token, "")).isEmpty();
            frontend.callApi(token, "DELETE", firstPath, "").assertStatus(404);
        }

        deleteRepository("acme/app");
        for (String token : tokens) {
            frontend.callApi(token, "POST", firstPath + "/restore", "").assertStatus(404);
        }
        assertThat(listDeleted(laterToken, "")).as("its own repository").hasSize(1);
        frontend.callApi(createToken(Permission.ADMIN, "id:" + firstId, "acme/app"), "POST", firstPath + "/restore", "")
                .assertStatus(200);
    }

    @Test
    void listingPagesInNameOrder() throws Exception {
        List<String> names = List.of("acme/a", "acme/a", "acme/a-b", "acme/a/b", "acme/b", "other/a");
        for (String name : names.reversed()) {
            createRepository(name);
            deleteRepository(name);
        }

        assertThat(listDeleted(ADMIN_TOKEN, "")).isEqualTo(names);
        assertThat(listDeleted(ADMIN_TOKEN, "acme/a")).isEqualTo(names.subList(0, 4));
        assertThat(listDeleted(createToken(Permission.ADMIN, "other/*", "acme/b", "acme/a/*", "other/a"), ""))
                .isEqualTo(names.subList(3, 6));
    }

    @Test
    void gcOfAnotherAdminKeepsTheRetentionOfSiblings() throws Exception {
        frontend.callApi("POST", "/repositories", "{'name':'user/fork','fork_of':'acme/app'}")
                .assertStatus(201);
        String maintenance = "/repositories/user/fork/-/maintenance";
        String packPath = "/api/v1/pools/"
                + frontend.callApi("GET", APP, "").getJson().at("/pool/id").asText() + "/pack";
        byte[] wants = (lostId + "\n").getBytes(ISO_8859_1);

        frontend.callApi(createToken(Permission.ADMIN, "user/*"), "POST", maintenance, "{'tasks':['gc']}")
                .assertStatus(200);
        frontend.send(ADMIN_TOKEN, "POST", packPath, wants).assertStatus(409);
        updateRef(ADMIN_TOKEN, "main", baseId, lostId, "restore").assertStatus(200);
        frontend.send(ADMIN_TOKEN, "POST", packPath, wants).assertStatus(200);

        updateRef(ADMIN_TOKEN, "main", lostId, baseId, "force").assertStatus(200);
        frontend.callApi("POST", maintenance, "{'tasks':['gc']}").assertStatus(200);
        updateRef(ADMIN_TOKEN, "main", baseId, lostId, "restore").assertStatus(409);
    }

    @Test
    void detachWithGcEndsOnlyTheRetentionOfTheDetachedRepository() throws Exception {
        updateRef(ADMIN_TOKEN, "main", baseId, lostId, "restore").assertStatus(200);
        for (String name : List.of("user/detached", "user/deleted")) {
            frontend.callApi("POST", "/repositories", "{'name':'" + name + "','fork_of':'acme/app'}")
                    .assertStatus(201);
        }
        deleteRepository("user/deleted");
        String detached = "/repositories/user/detached";
        String update = "{'updates':[{'name':'refs/heads/main','old_id':'%s','new_id':'%s','%s':true}]}";
        frontend.callApi("POST", detached + "/-/refs", update.formatted(lostId, baseId, "force"))
                .assertStatus(200);
        updateRef(ADMIN_TOKEN, "main", lostId, baseId, "force").assertStatus(200);

        frontend.callApi("POST", detached + "/-/maintenance", "{'tasks':['detach','gc']}")
                .assertStatus(200);

        assertThat(listDeleted(ADMIN_TOKEN, "")).containsExactly("user/deleted");
        updateRef(ADMIN_TOKEN, "main", baseId, lostId, "restore").assertStatus(200);
        frontend.callApi("POST", detached + "/-/refs", update.formatted(baseId, lostId, "restore"))
                .assertStatus(409);
    }

    @Test
    void forkInheritsNoLifetimeAndNullResetsIt() throws Exception {
        frontend.callApi("PATCH", APP, "{'expires_at':'2999-01-01T00:00:00Z','retention_seconds':0}")
                .assertStatus(200);

        for (TestFrontend.Response response : List.of(
                frontend.callApi("POST", "/repositories", "{'name':'user/fork','fork_of':'acme/app'}"),
                frontend.callApi("PATCH", APP, "{'expires_at':null,'retention_seconds':null}"))) {
            assertThat(response.getText()).contains("size_bytes").doesNotContain("expires_at", "retention_seconds");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'retention_seconds':-1",
                "'retention_seconds':1.5",
                "'retention_seconds':'7d'",
                "'retention_seconds':315360001",
                "'expires_at':''",
                "'expires_at':1900000000",
                "'expires_at':'2999-01-01'",
                "'expires_at':'0001-01-01T00:00:00Z'",
                "'expires_at':'+999999999-01-01T00:00:00Z'"
            })
    void invalidLifetimeIsRefused(String field) throws Exception {
        frontend.callApi("PATCH", APP, "{" + field + "}").assertStatus(400);
        frontend.callApi("POST", "/repositories", "{'name':'acme/new'," + field + "}")
                .assertStatus(400);
    }

    private void createRepository(String name) throws Exception {
        frontend.callApi("POST", "/repositories", "{'name':'" + name + "'}").assertStatus(201);
    }

    /** Returns its ID. */
    private String deleteRepository(String name) throws Exception {
        String path = "/repositories/" + name;
        String id = frontend.callApi("GET", path, "").getJson().get("id").asText();
        frontend.callApi("DELETE", path, "").assertStatus(204);
        return id;
    }

    private List<String> listDeleted(String token, String prefix) throws Exception {
        List<String> names = new ArrayList<>();
        for (String pageToken = ""; pageToken != null; ) {
            JsonNode page = frontend.callApi(
                            token, "GET", DELETED + "?page_size=1&prefix=" + prefix + "&page_token=" + pageToken, "")
                    .assertStatus(200)
                    .getJson();
            names.addAll(page.findValuesAsText("name"));
            pageToken = page.required("next_page_token").textValue();
        }
        return names;
    }

    private TestFrontend.Response updateRef(String token, String branch, String oldId, String newId, String flag)
            throws Exception {
        return frontend.callApi(
                token,
                "POST",
                APP + "/-/refs",
                "{'updates':[{'name':'refs/heads/%s','old_id':'%s','new_id':'%s','%s':true}]}"
                        .formatted(branch, oldId, newId, flag));
    }
}
