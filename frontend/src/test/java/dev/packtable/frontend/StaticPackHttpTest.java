package dev.packtable.frontend;

import static dev.packtable.frontend.TestFrontend.ADMIN_TOKEN;
import static dev.packtable.frontend.TestFrontend.encodeLines;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.packtable.frontend.TestFrontend.Response;
import dev.packtable.frontend.access.PackUrlSigner;
import dev.packtable.frontend.access.Permission;
import dev.packtable.frontend.ssh.HostKeys;
import dev.packtable.store.RepositoryName;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("both-formats")
final class StaticPackHttpTest extends FrontendTestBase {
    private static final String CLONE = "-c fetch.uriProtocols=http,https -c transfer.fsckObjects=true clone -q ";
    private static final Pattern URI_LINE = Pattern.compile("packfile-uris\n.{4}([0-9a-f]+) (\\S+)\n0001");

    private String tipId;

    @Test
    void stockGitGetsMostOfEachCloneFromCache() throws Exception {
        Map<String, byte[]> cache = new ConcurrentHashMap<>();
        AtomicInteger missCount = new AtomicInteger();
        HttpServer proxy = HttpServer.create(TestFrontend.ANY_PORT, 0);
        proxy.createContext("/cdn/", exchange -> {
            String path = exchange.getRequestURI().getRawPath().substring("/cdn".length());
            byte[] pack = cache.computeIfAbsent(path.substring(path.lastIndexOf('/')), _ -> {
                missCount.incrementAndGet();
                return readCacheablePack(path);
            });
            exchange.sendResponseHeaders(200, pack.length);
            exchange.getResponseBody().write(pack);
            exchange.close();
        });
        proxy.start();
        try {
            frontend.packBaseUrl =
                    URI.create("http://127.0.0.1:" + proxy.getAddress().getPort() + "/cdn/");
            startWithPack(/* isPublic= */ true);
            commitFile("README", "changed\n");
            runGit("-C work tag -a -m tag v1");
            pushAll();
            frontend.callApi("POST", "/repositories", "{'name':'acme/fork','fork_of':'acme/app','public':true}")
                    .assertStatus(201);

            assertCloneUsesStaticPack(frontend.getGitUrl(null, "acme/app"));
            assertCloneUsesStaticPack("--mirror " + frontend.getGitUrl(null, "acme/app"));
            assertCloneUsesStaticPack("--single-branch " + frontend.getGitUrl(null, "acme/fork"));

            assertThat(missCount).hasValue(1);
        } finally {
            proxy.stop(0);
        }
    }

    @Test
    void stockGitClonesPrivateRepository() throws Exception {
        startWithPack(/* isPublic= */ false);

        assertCloneUsesStaticPack(
                frontend.getGitUrl(TestFrontend.createToken(Permission.READ, "acme/app"), "acme/app"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sshCloneGetsPackOnlyWithBaseUrl(boolean hasBaseUrl) throws Exception {
        HostKeys.generate(directory.resolve("host_key"));
        frontend.ssh = new FrontendConfig.Ssh(TestFrontend.ANY_PORT, directory.resolve("host_key"));
        frontend.packBaseUrl = hasBaseUrl ? URI.create("http://packs.invalid") : null;
        startWithPack(/* isPublic= */ false);
        runProcess("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", "key");
        String publicKey = Files.readString(directory.resolve("key.pub")).strip();
        String grant = "'subject':'reader','permission':'read','repositories':['acme/app']";
        frontend.callApi("POST", "/ssh-keys", "{" + grant + ",'public_key':'" + publicKey + "'}")
                .assertStatus(201);
        Files.writeString(directory.resolve("request"), createFetch("http") + "0000");

        ProcessResult result = runProcess(
                "bash",
                "-c",
                "ssh -F none -i key -o IdentitiesOnly=yes -o StrictHostKeyChecking=no -o UserKnownHostsFile=known_hosts"
                        + " -o SetEnv=GIT_PROTOCOL=version=2 -p "
                        + frontend.server.getSshPort().orElseThrow()
                        + " git@127.0.0.1 \"git-upload-pack '/acme/app.git'\" < request");

        assertThat(result.exitCode()).isZero();
        assertThat(result.output().contains("filter packfile-uris")).isEqualTo(hasBaseUrl);
        assertThat(result.output().contains(" http://packs.invalid/acme/app.git/packs/"))
                .isEqualTo(hasBaseUrl);
    }

    @Test
    void stockGitFetchesIntoEmptyRepository() throws Exception {
        startWithPack(/* isPublic= */ true);
        runGit("init -q --bare target");

        runGit("-C target -c fetch.uriProtocols=http fetch -q " + frontend.getGitUrl() + " main:main");

        runGit("-C target fsck --strict");
        assertThat(getDownloadCount()).isOne();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "clone -q",
                "-c fetch.uriProtocols=https clone -q",
                "-c protocol.version=0 " + CLONE,
                CLONE + "--depth=1",
                CLONE + "--filter=blob:none"
            })
    void otherClonesAreInline(String command) throws Exception {
        startWithPack(/* isPublic= */ true);

        runGit(command.strip() + " " + frontend.getGitUrl() + " clone");

        assertThat(getDownloadCount()).isZero();
    }

    @Test
    void supportsRangesAndValidation() throws Exception {
        String path = startWithPack(/* isPublic= */ true);
        Response whole = frontend.sendGet(null, path).assertStatus(200);
        byte[] pack = whole.http().body();
        String tag = whole.getHeader("ETag");

        Response middle = frontend.sendGet(null, path, "Range", "bytes=5-300000", "If-Range", tag);
        Response head = frontend.send(null, "HEAD", path, new byte[0]);
        Response unchanged = frontend.sendGet(null, path, "If-None-Match", tag);

        assertThat(middle.assertStatus(206).http().body()).isEqualTo(Arrays.copyOfRange(pack, 5, 300_001));
        assertThat(middle.getHeader("Content-Range")).isEqualTo("bytes 5-300000/" + pack.length);
        assertThat(head.assertStatus(200).getHeader("Content-Length")).isEqualTo("" + pack.length);
        assertThat(unchanged.assertStatus(304).getHeader("Cache-Control")).contains("public, max-age=300");
        Response trailer = frontend.sendGet(null, path, "Range", "bytes=-" + (tag.length() - 2) / 2);
        assertThat('"' + HexFormat.of().formatHex(trailer.http().body()) + '"').isEqualTo(tag);
        frontend.sendGet(null, path, "Range", "bytes=5-", "If-Range", "\"other\"")
                .assertStatus(200);
        frontend.sendGet(null, path, "Range", "bytes=" + pack.length + "-").assertStatus(416);
    }

    @Test
    void publicUrlEndsWithAccess() throws Exception {
        String path = startWithPack(/* isPublic= */ true);
        String tag = frontend.sendGet(null, path).getHeader("ETag");

        frontend.callApi("PATCH", APP, "{'public':false}").assertStatus(200);

        Response refusal =
                frontend.sendGet(ADMIN_TOKEN, path, "If-None-Match", tag).assertStatus(404);
        assertThat(refusal.getHeader("Cache-Control")).isEqualTo("no-store");
        assertThat(frontend.sendGet(null, path.replace("/app.git", "/absent.git"))
                        .assertStatus(404)
                        .getText())
                .isEqualTo(refusal.getText());
        frontend.callApi("PATCH", APP, "{'public':true,'allow_force_push':true}")
                .assertStatus(200);
        frontend.sendGet(null, path).assertStatus(200);
        runGit("-C work push -q -f " + frontend.getGitUrl() + " main~:main");
        frontend.sendGet(null, path).assertStatus(404);
    }

    @Test
    void privatePackNeedsItsOwnSignature() throws Exception {
        String path = startWithPack(/* isPublic= */ false);
        frontend.callApi("POST", "/repositories", "{'name':'acme/fork','fork_of':'acme/app'}")
                .assertStatus(201);

        assertThat(frontend.sendGet(null, path).assertStatus(200).getHeader("Cache-Control"))
                .isEqualTo("private, no-store");
        frontend.sendGet(ADMIN_TOKEN, removeQuery(path)).assertStatus(404);
        frontend.sendGet(null, path.replace("/app.git", "/fork.git")).assertStatus(403);
        for (String parameter : new String[] {"id=", "subject=", "expires=", "signature=", "/packs/"}) {
            frontend.sendGet(null, path.replace(parameter, parameter + "1")).assertStatus(403);
        }
    }

    @Test
    void signatureExpiresWithinAnHour() throws Exception {
        String path = startWithPack(/* isPublic= */ false);

        assertThat(Instant.ofEpochSecond(Long.parseLong(path.replaceAll(".*expires=(\\d+).*", "$1"))))
                .isBefore(Instant.now().plus(Duration.ofHours(1)));
        frontend.sendGet(null, signPath(path, Duration.ofMinutes(50))).assertStatus(200);
        frontend.sendGet(null, signPath(path, Duration.ofSeconds(-1))).assertStatus(403);
        frontend.sendGet(null, signPath(path, Duration.ofHours(2))).assertStatus(403);
    }

    @Test
    void signatureDoesNotOpenNextRepositoryOfItsName() throws Exception {
        String path = startWithPack(/* isPublic= */ false);

        frontend.callApi("DELETE", APP, "").assertStatus(204);
        frontend.sendGet(null, path).assertStatus(404);
        frontend.createRepository("acme/app");
        pushAll();

        frontend.sendGet(null, path).assertStatus(404);
    }

    @Test
    void downloadCountsTowardLimitOfItsReader() throws Exception {
        startWithPack(/* isPublic= */ false);
        String path = signPath(requestPackPath(), Duration.ofMinutes(10));

        frontend.callApi("PUT", "/limits/subjects/reader", "{'requests_per_second':0}");

        waitUntil(() -> frontend.sendGet(null, path, "Range", "bytes=0-0").getStatus() == 429);
    }

    @ParameterizedTest
    @ValueSource(strings = {"x", "0000000000000000-00", "0000000000000000-0000000000000000000000000000000000000000"})
    void unknownPackIsNotFound(String name) throws Exception {
        startWithPack(/* isPublic= */ true);

        frontend.sendGet(null, "/acme/app.git/packs/" + name + ".pack").assertStatus(404);
    }

    @Test
    void defaultBaseIsThatOfRequest() throws Exception {
        startWithPack(/* isPublic= */ true);
        String body = createFetch("https");

        try (Socket socket = frontend.sendRaw("POST /acme/app.git/git-upload-pack HTTP/1.0\r\nHost: git.example.com\r\n"
                + "X-Forwarded-Proto: https\r\nGit-Protocol: version=2\r\nContent-Length: " + body.length()
                + "\r\nContent-Type: application/x-git-upload-pack-request\r\n\r\n" + body)) {
            assertThat(new String(socket.getInputStream().readAllBytes(), ISO_8859_1))
                    .contains(" https://git.example.com/acme/app.git/packs/");
        }
    }

    /** Returns the path and query of the pack's URL. */
    private String startWithPack(boolean isPublic) throws Exception {
        startWithOneCommit();
        commitFile(".gitmodules", "[submodule \"a\"]\n\tpath = a\n\turl = https://example.com/a.git\n");
        tipId = commitFile("large", generateRandomContent(1_000_000));
        pushAll();
        frontend.callApi("PATCH", APP, "{'public':" + isPublic + "}").assertStatus(200);
        frontend.callApi("POST", APP + "/-/maintenance", "{'tasks':['compact']}")
                .assertStatus(200);
        return requestPackPath();
    }

    private String requestPackPath() throws Exception {
        Matcher line = URI_LINE.matcher(
                frontend.callService("upload-pack", 2, createFetch("http")).getText());
        assertThat(line.find()).as("the response has a packfile-uris section").isTrue();
        return line.group(2).substring(line.group(2).indexOf("/acme/"));
    }

    private String createFetch(String protocols) {
        return encodeLines(
                "command=fetch", "0001", "ofs-delta", "packfile-uris " + protocols, "want " + tipId, "done", "0000");
    }

    private String signPath(String path, Duration lifetime) {
        String packName = path.replaceAll(".*/packs/(.*)\\.pack.*", "$1");
        return removeQuery(path) + "?"
                + new PackUrlSigner(TestFrontend.SIGNING_KEY)
                        .createQuery(
                                frontend.store.open(new RepositoryName("acme/app")),
                                packName,
                                "reader",
                                Instant.now().plus(lifetime));
    }

    private static String removeQuery(String path) {
        return path.substring(0, path.indexOf('?'));
    }

    private byte[] readCacheablePack(String path) {
        try {
            Response response = frontend.sendGet(null, path).assertStatus(200);
            assertThat(response.getHeader("Cache-Control")).startsWith("public, max-age=300");
            return response.http().body();
        } catch (Exception e) {
            throw new AssertionError(e);
        }
    }

    private void assertCloneUsesStaticPack(String arguments) throws Exception {
        String clone = Files.createTempDirectory(directory, "clone").toString();
        runGit(CLONE + "--bare " + arguments + " " + clone);
        runGit("-C " + clone + " fsck --strict");
        assertThat(runGit("-C " + clone + " rev-parse main")).isEqualTo(runGit("-C work rev-parse main"));
        long[] packSizes = listPackSizes(clone);
        assertThat(packSizes).hasSize(2);
        assertThat(packSizes[0]).isLessThan(packSizes[1] / 10);
    }

    private long[] listPackSizes(String clone) throws IOException {
        try (var files = Files.list(directory.resolve(clone).resolve("objects/pack"))) {
            return files.filter(file -> file.toString().endsWith(".pack"))
                    .mapToLong(file -> file.toFile().length())
                    .sorted()
                    .toArray();
        }
    }

    private long getDownloadCount() throws Exception {
        waitUntil(() -> frontend.readGauge("packtable.requests.active") == 0);
        return frontend.registry.find("packtable.requests").tag("kind", "static_pack").timers().stream()
                .mapToLong(timer -> timer.count())
                .sum();
    }
}
