package dev.packtable.frontend;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.packtable.frontend.admission.AdmissionLimits;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Compares the recursive tree, grep and diff with stock git on generated trees. Paths and contents are byte strings. */
@Tag("both-formats")
final class FileReadsApiTest extends FrontendTestBase {
    private static final List<String> NAMES = List.of("a", "a.b", "a0", "b c", "caf\303\251", "\351", "z");
    private static final List<String> WORDS = List.of(
            "alpha",
            "Alpha",
            "beta(x)",
            "kiss",
            "a.c",
            "abc",
            "\303\251t\303\251",
            "\351",
            " ",
            "\t",
            "\r",
            "\f",
            "42");

    private record File(String mode, String content) {}

    private final Random random = new Random(1);
    private final Map<String, File> files = new TreeMap<>();

    @BeforeEach
    void pushGeneratedTree() throws Exception {
        frontend.admission = AdmissionLimits.createFor(256 << 20, 1);
        environment.put("LC_ALL", "C");
        environment.put("GIT_LITERAL_PATHSPECS", "1");
        startWithOneCommit();
        for (int i = 0; i < 500; i++) {
            files.put(generatePath(i), new File(i % 9 == 0 ? "100755" : "100644", generateText(random.nextInt(40))));
        }
        files.put("a/z/a.b/x", new File("100644", ""));
        files.put("z/a.b/x", new File("100644", ""));
        files.put("a/q\"\\\t", new File("100644", ""));
        files.put("a/link", new File("120000", "alpha"));
        files.put("a/module", new File("160000", UNKNOWN_ID));
        files.put("binary", new File("100644", "alpha\n\0"));
        files.put("late-nul", new File("100644", "x".repeat(8_000) + "\0\nalpha\n"));
        files.put("z/long", new File("100644", "alpha\n" + "y".repeat(1_500_000) + "alpha\n\nalpha"));
        files.put("z/many-blocks", new File("100644", ("-".repeat(99) + "\n").repeat(4_000) + generateText(9)));
        pushFiles("old");
    }

    @Test
    void listsFilesRecursively() throws Exception {
        runScript("git tag -a -m tree of-tree old:a");
        pushAll();

        for (String revision : List.of("old", "of-tree")) {
            for (String path : List.of("", "a", "z/a.b/")) {
                for (int pageSize : List.of(7, 100_000)) {
                    String query =
                            "tree?recursive=true&revision=%s&path=%s&page_size=%d".formatted(revision, path, pageSize);
                    assertThat(readAllPages(query, "entries").stream()
                                    .map(entry -> "%s %s %s\t%s\0"
                                            .formatted(
                                                    entry.get("mode").asText(),
                                                    entry.get("type").asText(),
                                                    entry.get("id").asText(),
                                                    getBytes(entry, "path")))
                                    .collect(Collectors.joining()))
                            .as(query)
                            .isNotEmpty()
                            .isEqualTo(readScriptBytes("git ls-tree -rz " + revision + " " + path));
                }
            }
        }
        assertThat(read("tree?recursive=true&size=true&revision=old&path=z&page_size=1000")
                        .getJson()
                        .findValuesAsText("size_bytes"))
                .contains("1500018");
        frontend.callApi("GET", APP + "/-/tree?recursive=true&revision=old&path=binary", "")
                .assertStatus(404);
        frontend.callApi("GET", APP + "/-/tree?recursive=true&last_commit=true", "")
                .assertStatus(400);
        for (String query : List.of("recursive=true&page_size=100001", "page_size=1001")) {
            frontend.callApi("GET", APP + "/-/tree?" + query, "").assertStatus(400);
        }
    }

    /** Each level has enough trees, and the diff enough files, for several slices. The caches start empty. */
    @Test
    void readsThousandsOfDirectoriesInParallel() throws Exception {
        for (String branch : List.of("first", "second")) {
            for (int i = 0; i < 1_500; i++) {
                String path = "wide/%d/%d/%s".formatted(i % 300, i, i % 20 == 0 ? branch : "file");
                files.put(path, new File("100644", ("line " + i + "\n").repeat(9) + branch + "\n"));
                files.remove("wide/%d/%d/%s".formatted(i % 300, i, branch.equals("second") ? "first" : "second"));
            }
            pushFiles(branch);
        }

        clearCaches();
        JsonNode listing = read("tree?recursive=true&revision=second&path=wide").getJson();
        assertThat(listing.findValuesAsText("path"))
                .hasSize(1_500)
                .isEqualTo(readScriptBytes("git ls-tree -r --name-only second wide")
                        .lines()
                        .toList());
        assertThat(listing.get("next_page_token").isNull()).isTrue();
        clearCaches();
        assertThat(readAllPages("diff?base=first&revision=second&page_size=1000", "files").stream()
                        .map(change -> getBytes(change, "patch"))
                        .collect(Collectors.joining()))
                .contains("rename from wide/")
                .isEqualTo(readScriptBytes("git diff --full-index first second"));
    }

    /** Each search also uses the filters that the earlier ones have cached. */
    @Test
    void searchesFiles() throws Exception {
        for (String pattern :
                List.of("alpha", "a.c", "beta(x)kiss", "\351", "\303\251t", "\r", "abcabc\n4242", "yalpha", "absent")) {
            assertGrepEqualsGit(pattern, "", "", "-F");
        }
        assertGrepEqualsGit("ALPHAaLPHA", "", "&ignore_case=true", "-Fi");
        for (String regex :
                List.of("^[a4].$", "^alpha$", "a\\.c4?2", "kissx*abc|(beta|42){2}", "[0-9]{4}", "^[^ -~]")) {
            assertGrepEqualsGit(regex, "", "&regex=true", "-E");
        }
        // With -E, git also reports an empty line after the last line feed.
        assertGrepEqualsGit("^$", "", "&regex=true", "-P");
        assertGrepEqualsGit("KISS+ALPHA$", "", "&regex=true&ignore_case=true", "-Ei");
        for (String path : List.of("a", "a/", "z/long", "a/link", "absent")) {
            assertGrepEqualsGit("alpha", path, "", "-F");
        }
    }

    @Test
    void endsGrepPageAtItsSizeInMatchesOrBytes() throws Exception {
        assertThat(read("grep?revision=old&pattern=alpha").getJson().get("matches"))
                .hasSize(100);
        assertThat(read("grep?revision=old&pattern=alpha&path=z/long").getJson().findValuesAsText("line_number"))
                .containsExactly("1", "2");
        assertThat(read("grep?revision=old&pattern=alpha&path=late-nul&page_size=1")
                        .getJson()
                        .get("next_page_token")
                        .isNull())
                .isTrue();
        String token = read("grep?revision=old&pattern=alpha")
                .getJson()
                .get("next_page_token")
                .asText();
        for (String query : List.of(
                "grep",
                "grep?regex=true&pattern=(",
                "grep?pattern=a&page_token=AA",
                "grep?pattern=a&path=binary&page_token=" + token,
                "tree?recursive=true&page_token=" + token)) {
            frontend.callApi("GET", APP + "/-/" + query, "").assertStatus(400);
        }
    }

    @Test
    void diffsByPathPageAndWhitespace() throws Exception {
        for (String path : List.copyOf(files.keySet())) {
            File file = files.get(path);
            switch (path.contains("file") ? random.nextInt(12) : -1) {
                case 0 -> files.remove(path);
                case 1 -> files.put(generatePath(1_000 + random.nextInt(1_000_000)), files.remove(path));
                case 2 ->
                    files.put(
                            path,
                            new File(
                                    file.mode(),
                                    file.content().replace(" ", "\t ").replace("\r", "")));
                case 3 ->
                    files.put(
                            path,
                            new File(
                                    file.mode(),
                                    file.content().replace("\t", "").replace("4242", "24") + generateText(2)));
                case 4 ->
                    files.put(
                            path,
                            new File(
                                    file.mode(),
                                    generateText(1)
                                            + file.content().replace("\f", "").stripTrailing()));
                default -> {}
            }
        }
        files.remove("late-nul");
        files.put("late-nul/file", new File("100644", "now a directory\n"));
        files.put("binary", new File("100644", "alpha \n\0"));
        files.put("a/module", new File("160000", "2".repeat(ID_LENGTH)));
        pushFiles("new");

        for (String path : List.of("", "a", "z/a.b", "late-nul", "binary", "absent")) {
            for (boolean ignoresWhitespace : List.of(false, true)) {
                String query = "diff?base=old&revision=new&path=" + path + "&ignore_whitespace=" + ignoresWhitespace;
                List<JsonNode> changes = readAllPages(query, "files");
                assertThat(changes.stream()
                                .map(change -> getBytes(change, "patch"))
                                .collect(Collectors.joining()))
                        .as(query)
                        .isEqualTo(readScriptBytes(
                                "git diff --full-index " + (ignoresWhitespace ? "-w" : "") + " old new -- " + path));
                assertThat(readAllPages(query + "&page_size=7", "files")).isEqualTo(changes);
                changes.forEach(change -> ((ObjectNode) change).remove(List.of("patch", "patch_base64")));
                assertThat(readAllPages(query + "&patch=false", "files")).isEqualTo(changes);
            }
        }
        assertThat(read("diff?base=old&revision=new&page_size=7").getJson().get("files"))
                .hasSize(7);
    }

    /** The last deleted file takes the slot of the first, which is before that of the equally similar second one. */
    @Test
    void breaksTieOfRenamesBySlotOfCandidate() throws Exception {
        String common = "common line\n".repeat(20);
        for (String name : List.of("a", "b", "c", "d", "e")) {
            files.put("tie/" + name, new File("100644", (name.matches("[be]") ? common : "") + name + "\n"));
        }
        pushFiles("before");
        files.keySet().removeIf(path -> path.startsWith("tie/"));
        files.put("tie/new", new File("100644", common + "n\n"));
        pushFiles("after");

        assertThat(String.join(
                        "", read("diff?base=before&revision=after").getJson().findValuesAsText("patch")))
                .contains("rename from tie/e")
                .isEqualTo(readScriptBytes("git diff --full-index before after"));
    }

    private void clearCaches() throws Exception {
        frontend.send(TestFrontend.ADMIN_TOKEN, "DELETE", "/cache", new byte[0]).assertStatus(204);
    }

    private void assertGrepEqualsGit(String pattern, String path, String parameters, String gitOptions)
            throws Exception {
        Files.writeString(directory.resolve("pattern"), pattern, ISO_8859_1);
        String expected = readScriptBytes(
                "git grep -nIz " + gitOptions + " -e \"$(cat ../pattern)\" old -- " + path + " || test $? = 1");
        for (int pageSize : List.of(97, 1_000)) {
            String query = "grep?revision=old&page_size=%d&pattern=%s&path=%s%s"
                    .formatted(pageSize, URLEncoder.encode(pattern, ISO_8859_1), path, parameters);
            List<String> actual = readAllPages(query, "matches").stream()
                    .map(match -> "old:" + getBytes(match, "path") + "\0" + match.get("line_number") + "\0"
                            + getBytes(match, "line"))
                    .toList();
            assertThat(actual).as(query).isEqualTo(expected.isEmpty() ? List.of() : List.of(expected.split("\n")));
        }
    }

    private String generatePath(int index) {
        StringBuilder path = new StringBuilder();
        for (int depth = random.nextInt(5); depth > 0; depth--) {
            path.append(NAMES.get(random.nextInt(NAMES.size()))).append('/');
        }
        return path + NAMES.get(random.nextInt(NAMES.size())) + "file" + index;
    }

    private String generateText(int lineCount) {
        List<String> lines = new ArrayList<>();
        for (int i = 0; i <= lineCount; i++) {
            lines.add(random.ints(random.nextInt(5), 0, WORDS.size())
                    .mapToObj(WORDS::get)
                    .collect(Collectors.joining()));
        }
        return String.join("\n", lines);
    }

    private void pushFiles(String branch) throws Exception {
        StringBuilder commands =
                new StringBuilder("commit refs/heads/" + branch + "\ncommitter A <a@example.com> 1 +0000\ndata 0\n");
        files.forEach((path, file) -> commands.append(
                file.mode().equals("160000")
                        ? "M 160000 %s %s\n".formatted(file.content(), path)
                        : "M %s inline %s\ndata %d\n%s\n"
                                .formatted(file.mode(), path, file.content().length(), file.content())));
        Files.writeString(directory.resolve("commands"), commands, ISO_8859_1);
        runScript("git fast-import --quiet < ../commands");
        pushAll();
    }
}
