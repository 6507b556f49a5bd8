package dev.packtable.frontend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.net.URI;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PreReceiveTest extends FrontendTestBase {
    private HttpServer forge;
    private volatile int responseStatus = 200;
    private volatile String responseBody;
    private volatile String requestBody;
    private String tipId;

    @BeforeEach
    void startForgeAndFrontend() throws Exception {
        forge = HttpServer.create(TestFrontend.ANY_PORT, 0, "/", exchange -> {
            requestBody = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            exchange.sendResponseHeaders(responseStatus, 0);
            exchange.getResponseBody().write(responseBody.replace('\'', '"').getBytes(UTF_8));
            exchange.close();
        });
        forge.start();
        frontend.preReceiveUrl =
                URI.create("http://127.0.0.1:" + forge.getAddress().getPort() + "/");
        responseBody = "{'rejections':{}}";
        tipId = startWithOneCommit();
    }

    @AfterEach
    void stopForge() {
        forge.stop(0);
    }

    @Test
    void rejectsOnlyNamedRefs() throws Exception {
        responseBody = "{'rejections':{'refs/heads/b':'révision\\nrequired'}}";

        String output = runFailingGit("-C work push -o ticket=7 " + frontend.getGitUrl() + " main:a main:b");

        assertThat(output).contains("main -> b (pre-receive callback declined: révision required)");
        assertThat(requestBody)
                .contains(
                        "\"repository\":\"acme/app\"",
                        "\"subject\":\"admin\"",
                        "\"push_options\":[\"ticket=7\"]",
                        "\"new_id\":\"" + tipId);
        assertThat(runGit("ls-remote " + frontend.getGitUrl()))
                .contains("refs/heads/a")
                .doesNotContain("refs/heads/b");
    }

    @ParameterizedTest
    @CsvSource(
            quoteCharacter = '"',
            value = {
                "500,{'rejections':{}}",
                "302,{'rejections':{}}",
                "200,{}",
                "200,<html>",
                "200,{'rejections':{'topic':'no'}}"
            })
    void failsClosed(int status, String body) throws Exception {
        responseStatus = status;
        responseBody = body;

        assertThat(runFailingGit("-C work push " + frontend.getGitUrl() + " main:topic"))
                .contains("pre-receive callback failed");
        frontend.callApi(
                        "POST",
                        APP + "/-/refs",
                        "{'updates':[{'name':'refs/heads/topic','old_id':'" + ZERO_ID + "','new_id':'" + tipId + "'}]}")
                .assertStatus(409);
        assertThat(runGit("ls-remote " + frontend.getGitUrl())).doesNotContain("topic");
    }
}
