package dev.packtable.frontend;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import dev.packtable.frontend.access.Permission;
import dev.packtable.frontend.ssh.HostKeys;
import dev.packtable.store.ObjectFormat;
import dev.packtable.table.Mutation;
import dev.packtable.table.ReadResult;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.memory.InMemoryMetadataTable;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Scanner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.eclipse.jgit.transport.PacketLineIn;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("both-formats")
final class SshTransportTest extends TransportTestBase {
    private String keyId;

    @BeforeEach
    void startFrontend() throws Exception {
        HostKeys.generate(directory.resolve("host_key"));
        frontend.ssh = new FrontendConfig.Ssh(TestFrontend.ANY_PORT, directory.resolve("host_key"));
        frontend.start(directory);
        Files.writeString(
                directory.resolve("known_hosts"), "packtable " + runSuccessfully("ssh-keygen -y -f host_key") + "\n");
        keyId = addKey(generateKey("ed25519", 256))
                .assertStatus(201)
                .getJson()
                .get("id")
                .asText();
    }

    @Override
    String getUrl(String repositoryName) {
        return "ssh://git@127.0.0.1:" + frontend.server.getSshPort().orElseThrow() + "/" + repositoryName + ".git";
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keyOpensNextRepositoryOfANameOnlyAfterItIsGrantedAgain(boolean isKeyOfClusterVersion2) throws Exception {
        assumeTrue(TestFrontend.FORMAT == ObjectFormat.SHA_1, "SHA-256 needs cluster version 4");
        var metadata = (InMemoryMetadataTable) frontend.metadata;
        String path = "/ssh-keys/" + keyId;
        metadata.setClusterVersion(3);
        frontend.callApi("PATCH", path, "{'repositories':['acme/app']}").assertStatus(200);
        if (isKeyOfClusterVersion2) {
            removeGrantTime();
        }
        runGit("ls-remote " + getUrl("acme/app"));

        frontend.callApi("DELETE", APP, "").assertStatus(204);
        frontend.callApi("POST", "/repositories", "{'name':'acme/app'}").assertStatus(201);
        frontend.callApi("PATCH", path, "{'permission':'read'}").assertStatus(200);

        assertThat(runFailingGit("ls-remote " + getUrl("acme/app"))).contains("not found");
        frontend.callApi("PATCH", path, "{'repositories':['acme/app']}").assertStatus(200);
        runGit("ls-remote " + getUrl("acme/app"));
    }

    @Test
    void keyOfFrontendWhoseClockIsAheadDoesNotOpenNextRepository() throws Exception {
        frontend.callApi("PATCH", "/ssh-keys/" + keyId, "{'repositories':['acme/app']}")
                .assertStatus(200);
        frontend.clockOffset = Duration.ofSeconds(-30);

        frontend.callApi("DELETE", APP, "").assertStatus(204);
        frontend.callApi("POST", "/repositories", "{'name':'acme/app'}").assertStatus(201);

        assertThat(runFailingGit("ls-remote " + getUrl("acme/app"))).contains("grant id:ID");
    }

    @Test
    void keyChangesOnlyItsRefs() throws Exception {
        String path = "/ssh-keys/" + keyId;
        String push = "-C work push " + getUrl("acme/app");
        runGit("init -q -b main work");
        commitFile("file", "content");
        frontend.callApi("PATCH", path, "{'refs':['refs/heads/own/*']}").assertStatus(200);

        JsonNode key = frontend.callApi("PATCH", path, "{'permission':'admin','repositories':['*']}")
                .getJson();

        assertThat(key.get("refs")).hasToString("[\"refs/heads/own/*\"]");
        assertThat(runFailingGit(push + " main main:own/a")).contains("main -> main (the grant's refs do not include");
        commitFile("large", generateRandomContent(4 << 20));
        assertThat(runFailingGit(push + " main")).contains("main -> main (the grant's refs do not include");
        assertThat(read("refs").getJson().findValuesAsText("name")).containsExactly("refs/heads/own/a");
        for (String refs : List.of("'refs/heads/a'", "[1]", "[null]", "['main']")) {
            frontend.callApi("PATCH", path, "{'refs':" + refs + "}").assertStatus(400);
        }
        assertThat(frontend.callApi("PATCH", path, "{'refs':null}").getJson().has("refs"))
                .isFalse();
        runGit(push + " main");
    }

    @Test
    void keyWithRefsNeedsClusterVersion4AndHasAFormatOfItsOwn() throws Exception {
        var metadata = (InMemoryMetadataTable) frontend.metadata;
        String body = "{'refs':['refs/heads/own']}";

        metadata.setClusterVersion(3);
        frontend.callApi("PATCH", "/ssh-keys/" + keyId, body).assertStatus(400);
        frontend.callApi("PATCH", "/ssh-keys/" + keyId, "{}").assertStatus(200);
        assertThat(readKeyRecord()).startsWith("\1").doesNotContain("refs");
        metadata.setClusterVersion(4);
        frontend.callApi("PATCH", "/ssh-keys/" + keyId, body).assertStatus(200);
        assertThat(readKeyRecord()).startsWith("\2");
    }

    @Test
    void keyThatLosesItsRefDuringUploadPushesNothing() throws Exception {
        runGit("init -q -b main work");
        commitFile("file", "content");
        AtomicBoolean isChanged = new AtomicBoolean();
        // The store's first write precedes the commit.
        frontend.storeMetadataInterceptor.beforeCall = methodName -> {
            if (methodName.equals("write") && !isChanged.getAndSet(true)) {
                assertThatCode(() -> frontend.callApi("PATCH", "/ssh-keys/" + keyId, "{'refs':['refs/heads/own']}")
                                .assertStatus(200))
                        .doesNotThrowAnyException();
            }
        };

        assertThat(runFailingGit("-C work push " + getUrl("acme/app") + " main"))
                .contains("needs write permission on the ref refs/heads/main");
        assertThat(read("refs").getJson().get("refs")).isEmpty();
    }

    @Test
    void countsAndLimitsTheSubjectOfAKey() throws Exception {
        frontend.callApi("PATCH", "/ssh-keys/" + keyId, "{'subject':'robot'}").assertStatus(200);
        runGit("ls-remote " + getUrl("acme/app"));

        frontend.callApi("PUT", "/limits/subjects/robot", "{'requests_per_second':0}")
                .assertStatus(200);

        assertThat(runFailingGit("ls-remote " + getUrl("acme/app"))).contains("blocked the subject 'robot'");
        waitUntil(() -> frontend.callApi("GET", "/usage", "")
                .getText()
                .matches("(?s).*\"robot\",\"request_count\":2,\"refusal_count\":1,[^,]+,\"sent_bytes\":[1-9].*"));
    }

    @Test
    void recoveryDisablesKeyUntilItIsUpdated() throws Exception {
        String path = "/ssh-keys/" + keyId;
        Runnable rollback = ((InMemoryMetadataTable) frontend.metadata).createRollback();
        frontend.callApi("DELETE", path, "").assertStatus(204);
        rollback.run();

        assertThat(runFailingGit("ls-remote " + getUrl("acme/app"))).contains("Permission denied");
        assertThat(frontend.callApi("GET", "/ssh-keys", "")
                        .getJson()
                        .at("/ssh_keys/0/disabled")
                        .asBoolean())
                .isTrue();

        assertThat(frontend.callApi("PATCH", path, "{}")
                        .assertStatus(200)
                        .getJson()
                        .has("disabled"))
                .isFalse();
        frontend.callApi("PATCH", APP, "{'confirm_settings':true}").assertStatus(200);
        runGit("ls-remote " + getUrl("acme/app"));
    }

    @ParameterizedTest
    @CsvSource({"ecdsa,256", "rsa,2048"})
    void acceptsKeyOnlyWhileRegistered(String type, int bitCount) throws Exception {
        String publicKey = generateKey(type, bitCount);
        assertThat(runFailingGit("ls-remote " + getUrl("acme/app"))).contains("Permission denied");

        String id = addKey(publicKey).assertStatus(201).getJson().get("id").asText();
        runGit("ls-remote " + getUrl("acme/app"));
        addKey(publicKey).assertStatus(409);
        assertThat(runSuccessfully("ssh-keygen -l -f " + type))
                .contains("SHA256:" + id.replace('-', '+').replace('_', '/'));

        frontend.callApi("DELETE", "/ssh-keys/" + id, "").assertStatus(204);
        frontend.callApi("GET", "/ssh-keys/" + id, "").assertStatus(404);
        assertThat(runFailingGit("ls-remote " + getUrl("acme/app"))).contains("Permission denied");
    }

    @Test
    void reportsOutageAndServesNobodyWhileKeysCannotBeRead() throws Exception {
        generateKey("ecdsa", 256);
        frontend.interceptor.injectFailure("read", new UnavailableException("no quorum"));

        assertThat(runFailingGit("ls-remote " + getUrl("acme/app"))).contains("retry later: no quorum");
        assertThat(frontend.interceptor.openCount).hasValue(0);
    }

    @Test
    void loginsThatWaitForTheirKeysDelayNoOtherConnection() throws Exception {
        CountDownLatch waitingLogins = new CountDownLatch(8);
        CompletableFuture<Object> keyRead = new CompletableFuture<>();
        frontend.interceptor.replacements.put("read", () -> {
            waitingLogins.countDown();
            return keyRead.get();
        });
        try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<String>> outputs = Stream.generate(
                            () -> clients.submit(() -> runFailingGit("ls-remote " + getUrl("acme/app"))))
                    .limit(waitingLogins.getCount())
                    .toList();
            try {
                assertThat(waitingLogins.await(30, TimeUnit.SECONDS)).isTrue();
                frontend.interceptor.replacements.clear();
                runGit("ls-remote " + getUrl("acme/app"));
            } finally {
                keyRead.complete(new ReadResult(0, List.of(List.of())));
            }
            assertThat(outputs).allSatisfy(output -> assertThat(output.get()).contains("Permission denied"));
        }
    }

    @Test
    void moreIdleConnectionsThanTheLimitKeepNobodyOut() throws Exception {
        List<Socket> sockets = new ArrayList<>();
        try {
            while (sockets.size() < frontend.maxConnections / 8) {
                sockets.add(new Socket(
                        InetAddress.getLoopbackAddress(),
                        frontend.server.getSshPort().orElseThrow()));
            }
            runGit("ls-remote " + getUrl("acme/app"));
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    @Test
    void enforcesGrantOfKey() throws Exception {
        runGit("init -q -b main work");
        commitFile("file", "content");
        frontend.callApi("POST", "/repositories", "{'name':'other/app'}").assertStatus(201);
        frontend.callApi("PATCH", "/ssh-keys/" + keyId, "{'permission':'read'}").assertStatus(200);

        assertThat(runFailingGit("-C work push " + getUrl("acme/app") + " main"))
                .contains("needs write permission");
        assertThat(runFailingGit("ls-remote " + getUrl("other/app"))).contains("repository other/app not found");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " echo text", " git-upload-archive 'acme/app.git'"})
    void runsNoOtherCommand(String command) throws Exception {
        String commandLine = environment.get("GIT_SSH_COMMAND") + " -T -p "
                + frontend.server.getSshPort().orElseThrow() + " git@127.0.0.1" + command;

        ProcessResult result = runProcess(commandLine.split(" "));

        assertThat(result.output()).contains("runs only git-upload-pack and git-receive-pack");
        assertThat(result.exitCode()).isOne();
    }

    @Test
    void deletedKeyGetsNoAnswerInARunningCommand() throws Exception {
        Process client = startService("upload-pack");
        try {
            PacketLineIn packets = new PacketLineIn(client.getInputStream());
            assertThat(packets.readString()).isEqualTo("version 2");
            frontend.callApi("DELETE", "/ssh-keys/" + keyId, "").assertStatus(204);

            try (OutputStream input = client.getOutputStream()) {
                input.write(TestFrontend.encodeLines("command=ls-refs", "0001", "symrefs", "unborn", "0000")
                        .getBytes(UTF_8));
            }

            assertThat(client.getInputStream())
                    .asString(UTF_8)
                    .contains("not registered")
                    .doesNotContain("HEAD");
        } finally {
            client.destroyForcibly();
        }
    }

    @ParameterizedTest
    @CsvSource({"0, false, PACK", "2, false, PACK", "2, true, not our ref"})
    void fetchGetsReplacedTipOnlyFromItsLastAdvertisement(int version, boolean listsAgain, String expected)
            throws Exception {
        runGit("init -q -b main work");
        String advertisedId = commitFile("file", "content");
        pushAll();
        frontend.callApi("PATCH", APP, "{'allow_force_push':true}").assertStatus(200);
        String commandLine = environment.get("GIT_SSH_COMMAND") + " -o SetEnv=GIT_PROTOCOL=version=" + version + " -p "
                + frontend.server.getSshPort().orElseThrow() + " git@127.0.0.1 git-upload-pack acme/app.git";
        String listing = version == 2 ? TestFrontend.encodeLines("command=ls-refs", "0001", "0000") : "";
        String fetch = version == 2
                ? TestFrontend.encodeLines("command=fetch", "0001", "want " + advertisedId, "done", "0000")
                : TestFrontend.encodeLines("want " + advertisedId, "0000", "done");
        Process client = new ProcessBuilder(commandLine.split(" ")).start();
        try {
            try (OutputStream input = client.getOutputStream()) {
                input.write(listing.getBytes(UTF_8));
                input.flush();
                PacketLineIn packets = new PacketLineIn(client.getInputStream());
                String line;
                do {
                    line = packets.readString();
                } while (!line.startsWith(advertisedId));
                runGit("-C work commit -q --amend -m amended");
                runGit("-C work push -q --force " + frontend.getGitUrl() + " main");
                input.write(((listsAgain ? listing : "") + fetch).getBytes(UTF_8));
            }

            assertThat(client.getInputStream()).asString(UTF_8).contains(expected);
        } finally {
            client.destroyForcibly();
        }
    }

    @Test
    void repositoryThatBecomesPrivateSendsNoPackInARunningCommand() throws Exception {
        runGit("init -q -b main work");
        String commitId = commitFile("file", "content");
        pushAll();
        frontend.callApi("PATCH", "/ssh-keys/" + keyId, "{'repositories':['other/*']}")
                .assertStatus(200);
        frontend.callApi("PATCH", APP, "{'public':true}").assertStatus(200);
        Process client = startService("upload-pack");
        try {
            try (OutputStream input = client.getOutputStream()) {
                input.write(TestFrontend.encodeLines("command=ls-refs", "0000").getBytes(UTF_8));
                input.flush();
                assertThat(new Scanner(client.getInputStream(), UTF_8).findWithinHorizon(commitId, 0))
                        .isNotNull();
                frontend.callApi("PATCH", APP, "{'public':false}").assertStatus(200);
                input.write(TestFrontend.encodeLines("command=fetch", "0001", "want " + commitId, "done", "0000")
                        .getBytes(UTF_8));
            }

            assertThat(client.getInputStream())
                    .asString(UTF_8)
                    .contains("not found")
                    .doesNotContain("PACK");
        } finally {
            client.destroyForcibly();
        }
    }

    @Test
    void keyThatIsDeletedDuringUploadPushesNothing() throws Exception {
        runGit("init -q -b main work");
        String commitId = commitFile("file", "content");
        runScript("echo main | git pack-objects -q --revs --stdout > ../pack");
        Process client = startService("receive-pack");
        try {
            try (OutputStream input = client.getOutputStream()) {
                input.write(
                        TestFrontend.encodeLines(ZERO_ID + " " + commitId + " refs/heads/main\0report-status", "0000")
                                .getBytes(UTF_8));
                input.flush();
                waitUntil(() -> frontend.interceptor.openCount.get() == 2);
                frontend.callApi("DELETE", "/ssh-keys/" + keyId, "").assertStatus(204);
                Files.copy(directory.resolve("pack"), input);
            }
            assertThat(client.getInputStream()).asString(UTF_8).contains("not registered");
        } finally {
            client.destroyForcibly();
        }
        assertThat(read("refs").getText()).doesNotContain(commitId);
    }

    @Test
    void refusesCorruptPackOnAnOpenStream() throws Exception {
        // 10,000 empty blobs, enough for the store to read ahead, and a wrong trailer.
        String pack = "PACK\0\0\0\2\0\0\47\20" + "0x\234\3\0\0\0\0\1".repeat(10_000) + "0".repeat(ID_LENGTH / 2);
        String commands =
                TestFrontend.encodeLines(ZERO_ID + " " + UNKNOWN_ID + " refs/tags/blob\0report-status", "0000");
        Process client = startService("receive-pack");
        try {
            client.getOutputStream().write((commands + pack).getBytes(ISO_8859_1));
            client.getOutputStream().flush();

            assertThat(client.getInputStream()).asString(UTF_8).contains("trailer does not match its checksum");
        } finally {
            client.destroyForcibly();
        }
    }

    @Test
    void refusesBadKeysAndPagesTheRest() throws Exception {
        addKey(generateKey("rsa", 1024)).assertStatus(400);
        addKey("ssh-ed25519 AAAA").assertStatus(400);
        frontend.callApi(TestFrontend.createToken(Permission.ADMIN, "acme/*"), "GET", "/ssh-keys", "")
                .assertStatus(403);
        String secondId = addKey(generateKey("ecdsa", 256)).getJson().get("id").asText();

        JsonNode firstPage =
                frontend.callApi("GET", "/ssh-keys?page_size=1", "").getJson();
        JsonNode lastPage = frontend.callApi(
                        "GET",
                        "/ssh-keys?page_token="
                                + firstPage.get("next_page_token").asText(),
                        "")
                .getJson();

        assertThat(Stream.of(firstPage, lastPage).flatMap(page -> page.findValuesAsText("id").stream()))
                .containsExactlyInAnyOrder(keyId, secondId);
    }

    @Test
    void refusesOversizedKeyRecordButReadsAndDeletesExistingOne() throws Exception {
        String patterns = String.join(
                ",",
                Collections.nCopies(1_000, "'" + "a".repeat(100) + "/" + "b".repeat(100) + "/" + "c".repeat(53) + "'"));
        String record = "\1{'public_key':'" + "A".repeat(5_000)
                + "','subject':'user-1','permission':'read','repositories':[%s]}";
        writeKeyRecord(record.formatted(""));
        assertThat(frontend.callApi("PATCH", "/ssh-keys/" + keyId, "{'repositories':[" + patterns + "]}")
                        .getStatus())
                .isEqualTo(413);

        writeKeyRecord(record.formatted(patterns));
        frontend.callApi("GET", "/ssh-keys", "").assertStatus(200);
        frontend.callApi("DELETE", "/ssh-keys/" + keyId, "").assertStatus(204);
    }

    private Process startService(String service) throws IOException {
        String commandLine = environment.get("GIT_SSH_COMMAND") + " -o SetEnv=GIT_PROTOCOL=version=2 -p "
                + frontend.server.getSshPort().orElseThrow() + " git@127.0.0.1 git-" + service + " acme/app.git";
        return new ProcessBuilder(commandLine.split(" ")).start();
    }

    private void removeGrantTime() {
        String record = readKeyRecord().replaceFirst(",\"grant_micros\":\\d+", "");
        assertThat(record).isNotEqualTo(readKeyRecord());
        frontend.metadata.write(
                ByteString.copyFromUtf8("ssh-key/" + keyId.charAt(0)),
                List.of(),
                List.of(new Mutation.Put(ByteString.copyFromUtf8(keyId), ByteString.copyFromUtf8(record))));
    }

    private String readKeyRecord() {
        return frontend.metadata
                .readCell(ByteString.copyFromUtf8("ssh-key/" + keyId.charAt(0)), ByteString.copyFromUtf8(keyId))
                .orElseThrow()
                .value()
                .toStringUtf8();
    }

    private void writeKeyRecord(String record) {
        frontend.metadata.write(
                ByteString.copyFromUtf8("ssh-key/" + keyId.charAt(0)),
                List.of(),
                List.of(new Mutation.Put(
                        ByteString.copyFromUtf8(keyId), ByteString.copyFromUtf8(record.replace('\'', '"')))));
    }

    /** Returns the public key, and makes git use the private one. */
    private String generateKey(String type, int bitCount) throws Exception {
        runProcess("ssh-keygen", "-t", type, "-b", Integer.toString(bitCount), "-N", "", "-f", type);
        environment.put(
                "GIT_SSH_COMMAND",
                "ssh -F none -o BatchMode=yes -o IdentitiesOnly=yes -o HostKeyAlias=packtable -o UserKnownHostsFile="
                        + directory.resolve("known_hosts") + " -i " + directory.resolve(type));
        return Files.readString(directory.resolve(type + ".pub")).strip();
    }

    private TestFrontend.Response addKey(String publicKey) throws Exception {
        return frontend.callApi(
                "POST",
                "/ssh-keys",
                "{'public_key':'" + publicKey + "','subject':'user-1','permission':'write','repositories':['acme/*']}");
    }
}
