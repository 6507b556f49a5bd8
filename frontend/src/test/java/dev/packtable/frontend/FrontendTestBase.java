package dev.packtable.frontend;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test its own front end and directory, and runs client programs there without the user's configuration. */
abstract class FrontendTestBase {
    static final int ID_LENGTH = TestFrontend.FORMAT.getHexLength();
    static final String ZERO_ID = "0".repeat(ID_LENGTH);
    static final String UNKNOWN_ID = "1".repeat(ID_LENGTH);
    static final String APP = "/repositories/acme/app";

    record ProcessResult(int exitCode, String output) {}

    final TestFrontend frontend = new TestFrontend();
    final Map<String, String> environment = new HashMap<>();

    @TempDir
    Path directory;

    @AfterEach
    void stopFrontend() {
        frontend.close();
    }

    static void waitUntil(Callable<Boolean> condition) {
        await().pollInterval(Duration.ofMillis(10))
                .atMost(Duration.ofMinutes(1))
                .until(condition);
    }

    /** Starts the front end, and pushes one commit from the work tree {@code work}. Returns the commit's ID. */
    String startWithOneCommit() throws Exception {
        frontend.start(directory);
        runGit("init -q -b main work");
        String commitId = commitFile("README", "first\n");
        runGit("-C work push -q " + frontend.getGitUrl() + " main");
        return commitId;
    }

    String commitFile(String path, String content) throws Exception {
        Path file = directory.resolve("work").resolve(path);
        Files.createDirectories(file.getParent());
        Files.writeString(file, content, ISO_8859_1);
        runGit("-C work add -A");
        runGit("-C work commit -q -m update");
        return runGit("-C work rev-parse HEAD");
    }

    static String generateRandomContent(int byteCount) {
        byte[] bytes = new byte[byteCount];
        new Random(byteCount).nextBytes(bytes);
        return new String(bytes, ISO_8859_1);
    }

    String runGit(String arguments) throws Exception {
        return runSuccessfully("git " + arguments);
    }

    String runFailingGit(String arguments) throws Exception {
        ProcessResult result = runProcess(("git " + arguments).split(" "));
        assertThat(result.exitCode()).as(result.output()).isNotZero();
        return result.output();
    }

    String runSuccessfully(String commandLine) throws Exception {
        ProcessResult result = runProcess(commandLine.split(" "));
        assertThat(result.exitCode()).as("%s: %s", commandLine, result.output()).isZero();
        return result.output();
    }

    ProcessResult runProcess(String... command) throws Exception {
        Path outputFile = Files.createTempFile(directory, "output", ".txt");
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile());
        builder.environment().keySet().retainAll(Set.of("PATH", "GIT_DEFAULT_HASH"));
        builder.environment()
                .putAll(Map.of(
                        "HOME",
                        directory.toString(),
                        "GIT_CONFIG_NOSYSTEM",
                        "1",
                        "GIT_TERMINAL_PROMPT",
                        "0",
                        "GIT_AUTHOR_NAME",
                        "Author",
                        "GIT_COMMITTER_NAME",
                        "Committer",
                        "EMAIL",
                        "test@example.com"));
        builder.environment().putAll(environment);
        Process process = builder.start();
        try {
            process.getOutputStream().close();
            assertThat(process.waitFor(Duration.ofMinutes(1)))
                    .as("%s ends", List.of(command))
                    .isTrue();
            return new ProcessResult(process.exitValue(), new String(Files.readAllBytes(outputFile), UTF_8).strip());
        } finally {
            process.destroyForcibly();
        }
    }

    /** Runs a shell script in the work tree, and returns its output. */
    String runScript(String script) throws Exception {
        ProcessResult result = runProcess("bash", "-ec", "cd work\n" + script);
        assertThat(result.exitCode()).as(result.output()).isZero();
        return result.output();
    }

    /** Pushes every branch and tag of the work tree to {@code acme/app}. */
    void pushAll() throws Exception {
        runGit("-C work push -q " + frontend.getGitUrl() + " refs/heads/*:refs/heads/* refs/tags/*:refs/tags/*");
    }

    TestFrontend.Response read(String path) throws Exception {
        return frontend.callApi("GET", APP + "/-/" + path, "").assertStatus(200);
    }

    /** Returns the items of all pages of a listing. {@code path} has a query. */
    List<JsonNode> readAllPages(String path, String itemsField) throws Exception {
        List<JsonNode> items = new ArrayList<>();
        for (String token = ""; token != null; ) {
            JsonNode page = read(path + "&page_token=" + token).getJson();
            page.required(itemsField).forEach(items::add);
            token = page.required("next_page_token").textValue();
        }
        return items;
    }

    /** Returns the exact bytes of a text field, one per character. */
    static String getBytes(JsonNode item, String field) {
        return new String(
                item.has(field + "_base64")
                        ? Base64.getDecoder().decode(item.get(field + "_base64").asText())
                        : item.required(field).asText().getBytes(UTF_8),
                ISO_8859_1);
    }

    /** Like {@link #runScript}, and returns the exact bytes of the output, one per character. */
    String readScriptBytes(String script) throws Exception {
        runScript("{ " + script + "\n} > ../script-output");
        return Files.readString(directory.resolve("script-output"), ISO_8859_1);
    }
}
