package dev.packtable.system;

import static dev.packtable.system.GitObjects.createBlob;
import static dev.packtable.system.GitObjects.createChain;
import static dev.packtable.system.GitObjects.createCommit;
import static dev.packtable.system.GitObjects.createRandomBlob;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.cli.client.Endpoint;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What real clients, proxies and networks do to smart HTTP. */
class HttpTransportTest extends ProtocolTestBase {
    /** Larger than the socket buffers, so a client that stops reading blocks the server. */
    private static final int LARGE_BLOB_BYTES = 24 << 20;

    @Test
    void acceptsGzippedRequestBody() throws Exception {
        pushRefs(IntStream.range(0, 50)
                .boxed()
                .collect(Collectors.toMap(
                        index -> "refs/heads/branch-" + index, index -> createCommit(createBlob("branch " + index)))));
        GitClient clone = enableHttpTrace(source.createSibling());

        Execution execution = clone.execute("clone", "--mirror", readUrl, ".");

        execution.expectSuccess();
        assertThat(execution.errorOutput()).contains("Send header: Content-Encoding: gzip");
        assertThat(clone.listRefs()).isEqualTo(source.listRefs());
    }

    @Test
    void acceptsProbeAndChunkedPushWithAuthentication() throws Exception {
        source.setRef(MAIN, createCommit(createRandomBlob(3 << 20)));

        Execution push = enableHttpTrace(source).execute("push", writeUrl, MAIN);

        push.expectSuccess();
        assertThat(push.errorOutput())
                .containsSubsequence(
                        "HTTP/1.1 401", "Send header: Content-Length: 4\n", "Send header: Transfer-Encoding: chunked");
        source.assertMirroredBy(readUrl);
    }

    @Test
    void requiresTokenExceptToReadPublicRepository() throws Exception {
        pushRef(MAIN, createCommit(createBlob("content")));
        String anonymousUrl = reader.getEndpoint().getGitUrl(repository);
        assertThat(source.execute("ls-remote", anonymousUrl).expectFailure()).contains("could not read Username");
        assertThat(source.execute("ls-remote", reader.getGitUrl(repository, "wrong"))
                        .expectFailure())
                .contains("Authentication failed");

        writer.getApi().updateRepository(repository, Map.of("public", true));

        assertThat(source.execute("push", anonymousUrl, MAIN + ":" + TOPIC).expectFailure())
                .contains("could not read Username");
        source.assertMirroredBy(anonymousUrl);
    }

    @Test
    void servesConsecutiveRequestsFromDifferentFrontends() throws Exception {
        source.setRef(MAIN, createChain("main", 10).getLast());
        try (LoadBalancer balancer = new LoadBalancer(List.of(writer, reader), _ -> {})) {
            source.run("push", balancer.getGitUrl(repository), MAIN);
            GitClient clone = source.cloneFrom(balancer.getGitUrl(repository), "--depth=2");
            clone.run("fetch", "--unshallow");

            assertThat(clone.listReachableObjects()).isEqualTo(source.listReachableObjects());
        }
    }

    @Test
    void sendsProgressOnlyWhenAsked() throws Exception {
        pushRef(MAIN, createChain("main", 10).getLast());

        assertThat(source.createSibling()
                        .execute("clone", "--progress", readUrl, ".")
                        .errorOutput())
                .contains("remote: ");
        assertThat(source.createSibling()
                        .execute("clone", "--quiet", readUrl, ".")
                        .errorOutput())
                .isEmpty();
    }

    @Test
    void servesOthersWhileClientsStallOrVanish() throws Exception {
        RawObject commit = createCommit(createRandomBlob(LARGE_BLOB_BYTES));
        pushRef(MAIN, commit);
        HttpResponse<InputStream> stalledResponse = wire.startFetch("want " + commit.getId(), "done");

        for (int index = 0; index < 40; index++) {
            HttpResponse<InputStream> abandonedResponse = wire.startFetch("want " + commit.getId(), "done");
            assertThat(abandonedResponse.statusCode()).isEqualTo(200);
            try (InputStream body = abandonedResponse.body()) {
                body.skipNBytes(1 << 16);
            }
        }

        assertThat(wire.fetch("want " + commit.getId(), "done").countObjects()).isEqualTo(3);
        assertThat(WireClient.readResponse(stalledResponse).countObjects()).isEqualTo(3);
    }

    @Test
    void publishesNothingWhenClientVanishesDuringPush() throws Exception {
        RawObject commit = createCommit(createRandomBlob(1 << 20));
        byte[] body =
                WireClient.encodeRefCreations(Map.of(MAIN, commit), "report-status", PackBuilder.buildClosure(commit));
        Endpoint endpoint = writer.getEndpoint();
        String head = String.join(
                "\r\n",
                "POST /" + repository + ".git/git-receive-pack HTTP/1.1",
                "Host: " + endpoint.url().getAuthority(),
                "Authorization: Bearer " + endpoint.token(),
                "Content-Type: application/x-git-receive-pack-request",
                "Content-Length: " + body.length,
                "\r\n");

        try (Socket socket =
                new Socket(InetAddress.getLoopbackAddress(), endpoint.url().getPort())) {
            socket.getOutputStream().write(head.getBytes(US_ASCII));
            socket.getOutputStream().write(body, 0, body.length - 1);
        }

        assertThat(source.listRemoteRefs(readUrl)).isEmpty();
        assertAccepted(wire.post(WireClient.RECEIVE_PACK, body), MAIN);
    }

    private static GitClient enableHttpTrace(GitClient git) {
        return git.withEnvironment("GIT_TRACE_CURL", 1).withEnvironment("GIT_TRACE_CURL_NO_DATA", 1);
    }
}
