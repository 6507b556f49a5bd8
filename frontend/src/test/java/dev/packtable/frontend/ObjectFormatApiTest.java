package dev.packtable.frontend;

import static dev.packtable.frontend.TestFrontend.FORMAT;
import static dev.packtable.frontend.TestFrontend.encodeLines;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.frontend.access.Permission;
import dev.packtable.store.ObjectFormat;
import dev.packtable.table.memory.InMemoryMetadataTable;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Requests that name an object format, or have IDs of the other one. */
@Tag("both-formats")
final class ObjectFormatApiTest extends FrontendTestBase {
    private static final ObjectFormat OTHER_FORMAT =
            FORMAT == ObjectFormat.SHA_1 ? ObjectFormat.SHA_256 : ObjectFormat.SHA_1;
    private static final String OTHER_ZERO_ID = OTHER_FORMAT.getZeroId().name();
    private static final String MISMATCH = "mismatched object format: the repository has %s, and the client %s"
            .formatted(FORMAT.getName(), OTHER_FORMAT.getName());

    private String tipId;

    @BeforeEach
    void start() throws Exception {
        tipId = startWithOneCommit();
    }

    @Test
    void formatIsSetOnlyByCreation() throws Exception {
        String otherField = "'object_format':'" + OTHER_FORMAT.getName() + "'";

        assertThat(createRepository("'name':'a/default'")).isEqualTo("sha1");
        assertThat(createRepository("'name':'a/other'," + otherField)).isEqualTo(OTHER_FORMAT.getName());
        assertThat(createRepository("'name':'a/fork','fork_of':'acme/app'")).isEqualTo(FORMAT.getName());
        for (String fields : new String[] {"'fork_of':'acme/app'," + otherField, "'object_format':'md5'"}) {
            frontend.callApi("POST", "/repositories", "{'name':'a/refused'," + fields + "}")
                    .assertStatus(400);
        }
        frontend.callApi("PATCH", APP, "{" + otherField + "}").assertStatus(400);
        frontend.callApi("POST", "/repositories/a/fork/-/maintenance", "{'tasks':['detach']}")
                .assertStatus(200);

        assertThat(frontend.callApi("GET", "/repositories", "").getJson().findValuesAsText("object_format"))
                .containsExactly("sha1", FORMAT.getName(), OTHER_FORMAT.getName(), FORMAT.getName());
        assertThat(runGit("ls-remote " + frontend.getGitUrl(TestFrontend.ADMIN_TOKEN, "a/fork")))
                .contains(tipId);
    }

    @Test
    void sha256NeedsClusterVersion4() throws Exception {
        ((InMemoryMetadataTable) frontend.metadata).setClusterVersion(3);

        assertThat(frontend.callApi("POST", "/repositories", "{'name':'a/new','object_format':'sha256'}")
                        .assertStatus(400)
                        .getText())
                .contains("needs cluster version 4", "finalize-upgrade");
    }

    @Test
    void capabilitiesDoNotRevealTheNextRepositoryOfAName() throws Exception {
        String formerToken = TestFrontend.createToken(Permission.READ, "acme/app");
        assertThat(readCapabilities(formerToken)).contains("object-format=" + FORMAT.getName());
        frontend.callApi("DELETE", APP, "").assertStatus(204);
        frontend.caches.clear();
        String capabilitiesOfMissing = readCapabilities(formerToken);

        createRepository("'name':'acme/app','object_format':'sha256'");

        assertThat(readCapabilities(TestFrontend.ADMIN_TOKEN)).contains("object-format=sha256");
        assertThat(readCapabilities(formerToken)).isEqualTo(capabilitiesOfMissing);
    }

    @Test
    void apiRefusesIdsOfTheOtherFormat() throws Exception {
        String update = "{'updates':[{'name':'refs/heads/new','old_id':'%s','new_id':'%s'}]}";
        String commit = "{'ref':'refs/heads/new','old_id':'" + OTHER_ZERO_ID
                + "','message':'m','author':{'name':'A','email':'a@example.com'},'changes':[{'path':'a','content_base64':''}]}";
        String expected = " must be " + ID_LENGTH + " hexadecimal digits";

        assertThat(postRefused("refs", update.formatted(OTHER_ZERO_ID, tipId))).contains("old_id" + expected);
        assertThat(postRefused("refs", update.formatted(ZERO_ID, OTHER_ZERO_ID.replace('0', '1'))))
                .contains("new_id" + expected);
        assertThat(postRefused("commits", commit)).contains("old_id" + expected);
        frontend.callApi("GET", APP + "/-/commit?revision=" + OTHER_ZERO_ID.replace('0', '1'), "")
                .assertStatus(404);
    }

    @Test
    void listingDoesNotFindSha256RepositoryThatWasCreatedAfterTheCapabilities() throws Exception {
        assertThat(frontend.sendGet(
                                TestFrontend.ADMIN_TOKEN,
                                "/acme/new.git/info/refs?service=git-upload-pack",
                                "Git-Protocol",
                                "version=2")
                        .getText())
                .contains("object-format=sha1");
        frontend.callApi("POST", "/repositories", "{'name':'acme/new','object_format':'sha256'}")
                .assertStatus(201);
        String listing = "0014command=ls-refs\n" + encodeLines("object-format=sha1", "0001", "0000");

        assertThat(frontend.send(
                                TestFrontend.ADMIN_TOKEN,
                                "POST",
                                "/acme/new.git/git-upload-pack",
                                listing.getBytes(StandardCharsets.ISO_8859_1),
                                "Content-Type",
                                "application/x-git-upload-pack-request",
                                "Git-Protocol",
                                "version=2")
                        .getText())
                .contains("repository acme/new not found");
    }

    @Test
    void protocolRefusesClientOfTheOtherFormat() throws Exception {
        String otherId = (tipId + "0".repeat(24)).substring(0, OTHER_FORMAT.getHexLength());
        String deletion = encodeLines(otherId + " " + OTHER_ZERO_ID + " refs/heads/main\0report-status", "0000");
        String listing =
                "0014command=ls-refs\n" + encodeLines("object-format=" + OTHER_FORMAT.getName(), "0001", "0000");

        assertThat(frontend.callService("receive-pack", 0, deletion).getText())
                .contains(MISMATCH, "ng refs/heads/main");
        assertThat(frontend.callService("upload-pack", 2, listing).getText()).contains(MISMATCH);
        assertThat(frontend.callService("upload-pack", 0, encodeLines("want " + otherId, "0000", "done"))
                        .getText())
                .contains(MISMATCH);
        assertThat(frontend.callService(
                                "upload-pack", 0, encodeLines("want " + tipId, "0000", "have " + otherId, "done"))
                        .getText())
                .contains("invalid object ID");
    }

    @Test
    void refLogAndEventsHaveZeroIdOfTheFormat() throws Exception {
        assertThat(read("ref-log").getJson().findValuesAsText("old_id")).containsExactly(ZERO_ID);
        assertThat(frontend.callApi("GET", "/events", "").getJson().findValuesAsText("old_id"))
                .containsExactly(ZERO_ID);
    }

    /** Returns its format. */
    private String createRepository(String fields) throws Exception {
        return frontend.callApi("POST", "/repositories", "{" + fields + "}")
                .assertStatus(201)
                .getJson()
                .required("object_format")
                .asText();
    }

    private String readCapabilities(String token) throws Exception {
        return frontend.sendGet(token, "/acme/app.git/info/refs?service=git-upload-pack", "Git-Protocol", "version=2")
                .assertStatus(200)
                .getText();
    }

    private String postRefused(String resource, String body) throws Exception {
        return frontend.callApi("POST", APP + "/-/" + resource, body)
                .assertStatus(400)
                .getText();
    }
}
