package dev.packtable.frontend;

import static dev.packtable.frontend.TestFrontend.ADMIN_TOKEN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.frontend.access.Permission;
import dev.packtable.frontend.admission.AdmissionLimits;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Compares the queries of history with stock git. */
@Tag("both-formats")
final class HistoryApiTest extends FrontendTestBase {
    private static final int COMMIT_COUNT = 120;
    private static final List<String> FILES =
            List.of("top", "other", "a/x", "a/y", "a/deep/x", "b/x", "b/y", "b/deep/x");

    @BeforeEach
    void startFrontend() throws Exception {
        frontend.admission = AdmissionLimits.createFor(128 << 20, 1);
        startWithOneCommit();
    }

    @Test
    void agreesWithGitOnRandomHistory() throws Exception {
        Random random = new Random(1);
        importHistory(generateHistory(random));

        for (int sample = 0; sample < 15; sample++) {
            String base = "c" + random.nextInt(1, COMMIT_COUNT);
            String tip = "c" + random.nextInt(COMMIT_COUNT / 2, COMMIT_COUNT);
            String file = FILES.get(random.nextInt(FILES.size()));
            String parent = file.substring(0, Math.max(0, file.lastIndexOf('/')));

            JsonNode comparison =
                    read("compare?base=" + base + "&revision=" + tip).getJson();
            assertThat(comparison.get("merge_base_id").asText())
                    .isEqualTo(runGit("-C work merge-base " + base + " " + tip));
            assertThat(comparison.get("behind_count") + "\t" + comparison.get("ahead_count"))
                    .isEqualTo(runGit("-C work rev-list --count --left-right " + base + "..." + tip));
            assertThat(readLog("revision=" + tip + "&exclude=" + base))
                    .isEqualTo(runGit("-C work rev-list " + base + ".." + tip));
            for (String path : List.of(file, parent.isEmpty() ? "a/" : parent)) {
                assertThat(readLog("revision=" + tip + "&path=" + path))
                        .isEqualTo(runGit("-C work rev-list " + tip + " -- " + path));
                assertThat(readLog("revision=" + tip + "&path=" + path + "&exclude=" + base))
                        .isEqualTo(runGit("-C work rev-list " + base + ".." + tip + " -- " + path));
            }
            for (JsonNode entry : read("tree?last_commit=true&revision=" + tip + "&path=" + parent)
                    .getJson()
                    .get("entries")) {
                String path = Path.of(parent, entry.get("name").asText()).toString();
                assertThat(entry.get("last_commit_id").asText())
                        .as("%s:%s", tip, path)
                        .isEqualTo(runGit("-C work rev-list -1 " + tip + " -- " + path));
            }
            assertBlameEqualsGit(tip, file);
        }
    }

    @Test
    void filtersLogByAuthorAndDate() throws Exception {
        Random random = new Random(2);
        importHistory(Pattern.compile("committer A <a@example.com> ([0-9]+)")
                .matcher(generateHistory(random))
                .replaceAll(match -> "author Zoë.%d <u%d@example.com> 5 +0000\ncommitter A <a@example.com> %d"
                        .formatted(
                                random.nextInt(3),
                                random.nextInt(9),
                                Integer.parseInt(match.group(1))
                                        + 1_000_000_000
                                        - (random.nextInt(20) == 0 ? 30 : 0))));

        for (int sample = 0; sample < 20; sample++) {
            String author = List.of("", "ë.1", "2 <u", "u7@example.com>", "Zo..", "zoë", "5 +")
                    .get(sample % 7);
            Instant since = Instant.ofEpochSecond(1_001_000_000 + random.nextInt(COMMIT_COUNT - 20));
            Instant until = since.plusSeconds(random.nextInt(COMMIT_COUNT));
            String path = sample % 3 == 0 ? "a" : "";
            Files.writeString(directory.resolve("author"), author);

            assertThat(readLog("revision=c119&path=%s&author=%s&since=%s&until=%s"
                            .formatted(
                                    path,
                                    URLEncoder.encode(author, UTF_8),
                                    since.minusMillis(500),
                                    until.atOffset(ZoneOffset.ofHours(2)))))
                    .as("sample %d", sample)
                    .isEqualTo(
                            runScript("git rev-list -F --author=\"$(cat ../author)\" --since=%s --until=%s c119 -- %s"
                                    .formatted(since, until, path)));
        }
        assertThat(readLog("revision=c119&author=Zo").lines()).hasSizeGreaterThan(40);
        frontend.callApi("GET", APP + "/-/log?since=yesterday", "").assertStatus(400);
    }

    @Test
    void blameListsEachCommitOnce() throws Exception {
        String firstId = commitFile("file", "a\nb\nc\n");
        String secondId = commitFile("file", "a\nB\nc\n");
        pushAll();

        assertThat(read("blame?path=file&commit=true").getJson().get("commits"))
                .containsExactly(
                        read("commit?revision=" + firstId).getJson(),
                        read("commit?revision=" + secondId).getJson());
        assertThat(read("blame?path=file").getJson().has("commits")).isFalse();
    }

    /** The excluded commits are older than the merge, so git simplifies it before it learns that its parent is excluded. */
    @Test
    void logSimplifiesMergeByParentThatIsExcludedLater() throws Exception {
        runScript("""
                run_git() { GIT_COMMITTER_DATE="$((2000000000 + ++seconds)) +0000" git "$@" > /dev/null; }
                git checkout -qb side; echo side > README; run_git commit -am side
                git checkout -qb topic main; git checkout -q main
                for i in 1 2 3 4; do run_git commit --allow-empty -m $i; done
                git checkout -q topic; run_git merge --no-ff -s ours side
                """);
        pushAll();

        for (String base : runGit("-C work rev-list main").lines().toList()) {
            assertThat(readLog("revision=topic&path=README&exclude=" + base))
                    .isEqualTo(runGit("-C work rev-list " + base + "..topic -- README"));
        }
    }

    /** Above 256 edits from each end git ends its search early, and above 65,536 lines it also splits at long matches. */
    @Test
    void blameMatchesLinesAsGitDoesAfterManyEdits() throws Exception {
        Random random = new Random(1);
        for (int lineCount : List.of(1_000, 6_000, 40_000)) {
            int[] lines = random.ints(lineCount, 0, lineCount / 10).toArray();
            for (int version = 0; version < 2; version++) {
                commitFile(
                        "file" + lineCount,
                        Arrays.stream(lines).mapToObj(line -> line + "\n").collect(Collectors.joining()));
                for (int swap = 0; swap < Math.min(40, lineCount / 300); swap++) {
                    int length = random.nextInt(10, 120);
                    System.arraycopy(
                            lines,
                            random.nextInt(lineCount - length),
                            lines,
                            random.nextInt(lineCount - length),
                            length);
                }
            }
            pushAll();

            assertBlameEqualsGit("main", "file" + lineCount);
        }
    }

    @Test
    void blameFollowsRenames() throws Exception {
        runScript("""
                seq 20 > old; git add -A; git commit -qm add; sed -i 3s/$/a/ old; git commit -qam edit
                mkdir new; git mv old new/name; sed -i 9s/$/b/ new/name; : > empty; git add -A; git commit -qm rename
                """);
        pushAll();

        assertBlameEqualsGit("main", "new/name");
        assertBlameEqualsGit("main", "empty");
        assertThat(readLog("path=old")).hasLineCount(3);
    }

    @Test
    void abbreviationIsAmbiguousOnlyAmongOwnObjects() throws Exception {
        frontend.callApi("POST", "/repositories", "{'name':'user/app','fork_of':'acme/app'}")
                .assertStatus(201);
        String prefix = runGit("-C work rev-parse main:README").substring(0, 4);
        commitFile(
                "collision",
                IntStream.iterate(0, i -> i + 1)
                        .mapToObj(Integer::toString)
                        .filter(text -> TestFrontend.FORMAT
                                .computeId(OBJ_BLOB, text.getBytes(UTF_8))
                                .name()
                                .startsWith(prefix))
                        .findFirst()
                        .orElseThrow());
        runGit("-C work push " + frontend.getGitUrl(ADMIN_TOKEN, "user/app") + " main");

        assertThat(read("objects/" + prefix).getText()).isEqualTo("first\n");
        assertThat(read("commit?revision=" + runGit("-C work rev-parse --short main~"))
                        .getJson()
                        .get("id")
                        .asText())
                .isEqualTo(runGit("-C work rev-parse main~"));
        assertThat(frontend.callApi("GET", "/repositories/user/app/-/objects/" + prefix, "")
                        .assertStatus(400)
                        .getText())
                .contains("ambiguous");
    }

    @Test
    void abbreviationFindsObjectsOfHiddenRefsOnlyForAdmin() throws Exception {
        String visibleId = runGit("-C work rev-parse main");
        String branchId = commitFile("fix", "first");
        String pullId = commitFile("fix", "second");
        runGit("-C work push " + frontend.getGitUrl() + " main~:refs/heads/security/fix main:refs/pull/1/head");
        String token = TestFrontend.createToken(Permission.WRITE, "acme/app");
        String objects = APP + "/-/objects/";
        frontend.callApi(token, "GET", objects + pullId.substring(0, 8), "").assertStatus(200);

        frontend.callApi("PATCH", APP, "{'hidden_ref_prefixes':['refs/heads/security/','refs/pull/']}")
                .assertStatus(200);

        frontend.callApi(token, "GET", objects + visibleId.substring(0, 8), "").assertStatus(200);
        for (String id : List.of(branchId, pullId, runGit("-C work rev-parse main:fix"))) {
            frontend.callApi(token, "GET", objects + id.substring(0, 8), "").assertStatus(404);
            frontend.callApi(token, "GET", APP + "/-/commit?revision=" + id.substring(0, 8), "")
                    .assertStatus(404);
            frontend.callApi(token, "GET", objects + id, "").assertStatus(200);
            frontend.callApi("GET", objects + id.substring(0, 8), "").assertStatus(200);
        }
    }

    private void assertBlameEqualsGit(String revision, String path) throws Exception {
        List<String> actual = new ArrayList<>();
        for (JsonNode range :
                read("blame?revision=" + revision + "&path=" + path).getJson().get("ranges")) {
            assertThat(range.get("start_line").asInt()).isEqualTo(actual.size() + 1);
            actual.addAll(Collections.nCopies(
                    range.get("line_count").asInt(), range.get("commit_id").asText()));
        }
        assertThat(actual)
                .as("%s:%s", revision, path)
                .isEqualTo(runGit("-C work blame -sl --root " + revision + " -- " + path)
                        .lines()
                        .map(line -> line.substring(0, ID_LENGTH))
                        .toList());
    }

    private String readLog(String query) throws Exception {
        return readAllPages("log?page_size=20&" + query, "commits").stream()
                .map(commit -> commit.get("id").asText())
                .collect(Collectors.joining("\n"));
    }

    private void importHistory(String commands) throws Exception {
        Files.writeString(directory.resolve("commands"), commands);
        runScript("git fast-import --quiet < ../commands");
        pushAll();
    }

    /** Files have few versions, so there are reverts. Merges take either side, and some commits duplicate a directory. */
    private static String generateHistory(Random random) {
        StringBuilder commands = new StringBuilder();
        List<int[]> versionsByCommit = new ArrayList<>();
        for (int commit = 0; commit < COMMIT_COUNT; commit++) {
            int[] parents = commit == 0
                    ? new int[0]
                    : random.ints(random.nextInt(3) == 0 ? random.nextInt(2, 4) : 1, Math.max(0, commit - 4), commit)
                            .distinct()
                            .toArray();
            int[] versions = new int[FILES.size()];
            Arrays.setAll(
                    versions,
                    file -> parents.length == 0 || random.nextInt(7) == 0
                            ? random.nextInt(16)
                            : versionsByCommit.get(parents[random.nextInt(parents.length)])[file]);
            if (random.nextInt(10) == 0) {
                System.arraycopy(versions, FILES.indexOf("a/x"), versions, FILES.indexOf("b/x"), 3);
            }
            versionsByCommit.add(versions);
            commands.append("commit refs/heads/c%d\nmark :%d\ncommitter A <a@example.com> %d +0000\ndata 0\n"
                    .formatted(commit, commit + 1, 1_000_000 + commit));
            for (int i = 0; i < parents.length; i++) {
                commands.append(i == 0 ? "from :" : "merge :")
                        .append(parents[i] + 1)
                        .append('\n');
            }
            for (int file = 0; file < versions.length; file++) {
                int version = versions[file];
                commands.append("M %s inline %s\ndata <<END\na%d\nb%d\nc%d\nEND\n"
                        .formatted(
                                version < 8 ? "644" : "755", FILES.get(file), version & 1, version & 2, version & 4));
            }
        }
        return commands.toString();
    }
}
