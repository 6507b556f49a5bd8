package dev.packtable.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares the read API with stock git on the same history. */
@Tag("both-formats")
final class ReadApiTest extends FrontendTestBase {
    private static final String SOURCE_TEXT =
            IntStream.range(0, 50).mapToObj("%d\n"::formatted).collect(Collectors.joining());

    private String rootId;

    @BeforeEach
    void pushHistory() throws Exception {
        rootId = startWithOneCommit();
        commitFile("src/old.txt", SOURCE_TEXT);
        Files.createSymbolicLink(directory.resolve("work/link"), Path.of("README"));
        assertThat(directory.resolve("work/README").toFile().setExecutable(true))
                .isTrue();
        commitFile("src/" + "long-directory-name/".repeat(8) + "binary file", generateRandomContent(600_000));
        Files.delete(directory.resolve("work/src/old.txt"));
        environment.put("GIT_AUTHOR_DATE", "1600000000 +0530");
        commitFile("src/new.txt", SOURCE_TEXT + "end\n");
        runGit("-C work tag -a -m release v1");
        runGit("-C work push " + frontend.getGitUrl() + " main v1");
    }

    @Test
    void pagesLogWhileBranchMoves() throws Exception {
        List<String> expectedIds = runGit("-C work rev-list main").lines().toList();
        JsonNode firstPage = read("log?page_size=3").getJson();
        commitFile("later", "later");
        runGit("-C work push " + frontend.getGitUrl() + " main");

        JsonNode lastPage = read("log?page_size=3&page_token="
                        + firstPage.get("next_page_token").asText())
                .getJson();

        assertThat(firstPage.findValuesAsText("id")).isEqualTo(expectedIds.subList(0, 3));
        assertThat(lastPage.findValuesAsText("id")).containsExactly(rootId);
        assertThat(lastPage.get("next_page_token").isNull()).isTrue();
    }

    @Test
    void readsCommitTreeAndBlob() throws Exception {
        JsonNode commit = read("commit?revision=v1").getJson();
        assertThat(commit.at("/author/time").asText()).isEqualTo(runGit("-C work log -1 --format=%aI"));
        assertThat(commit.at("/parent_ids/0").asText()).isEqualTo(runGit("-C work rev-parse main~"));

        assertThat(read("tree")
                        .getJson()
                        .get("entries")
                        .valueStream()
                        .map(entry -> "%s %s %s\t%s"
                                .formatted(
                                        entry.get("mode").asText(),
                                        entry.get("type").asText(),
                                        entry.get("id").asText(),
                                        entry.get("name").asText())))
                .containsExactlyElementsOf(
                        runGit("-C work ls-tree main").lines().toList());
        assertThat(read("raw?path=src/" + "long-directory-name/".repeat(8) + "binary%20file")
                        .getText())
                .isEqualTo(generateRandomContent(600_000));
        for (String path : List.of(
                "raw?path=src",
                "raw?path=README/x",
                "raw?path=src/../README",
                "tree?path=README",
                "commit?revision=main~1",
                "commit?revision=" + commit.get("tree_id").asText())) {
            frontend.callApi("GET", APP + "/-/" + path, "").assertStatus(404);
        }
    }

    @Test
    void diffsWithRenames() throws Exception {
        JsonNode files = read("diff").getJson().get("files");
        Files.writeString(
                directory.resolve("change.patch"), files.at("/0/patch").asText());
        runGit("-C work checkout -q main~");
        runGit("-C work apply --index ../change.patch");

        assertThat(runGit("-C work write-tree")).isEqualTo(runGit("-C work rev-parse main^{tree}"));
        assertThat(files.findValuesAsText("change")).containsExactly("rename");
        assertThat(read("diff?revision=" + rootId).getJson().findValuesAsText("path"))
                .containsExactly("README");
        assertThat(read("diff?base=" + rootId).getJson().get("files")).hasSize(4);
    }

    @Test
    void refusesCommitThatExceedsRequestMemory() throws Exception {
        Files.writeString(directory.resolve("message"), "x".repeat(500_000));
        runGit("-C work commit -q --allow-empty -F ../message");
        runGit("-C work push " + frontend.getGitUrl() + " main");

        frontend.callApi("GET", APP + "/-/log", "").assertStatus(413);
        read("log?revision=v1");
    }

    @Test
    void refusesQueryParameterThatItWouldIgnore() throws Exception {
        assertThat(frontend.callApi("GET", APP + "/-/log?committer=me", "")
                        .assertStatus(400)
                        .getText())
                .contains("unknown query parameter 'committer'");
    }

    @ParameterizedTest
    @CsvSource({"tar,tar -xf", "tar.gz,tar -xzf", "zip,unzip -q"})
    void archivesSameTree(String format, String extractCommand) throws Exception {
        if (!format.equals("zip")) {
            // Latin-1 and UTF-8 bytes, in names that do and do not fit in a tar header.
            String script = "cd work; for length in 1 120; do name=$(printf \"\\351\\303\\251%0${length}d\" 0);"
                    + " echo text > $name && ln -s $name link-$name || exit; done";
            assertThat(runProcess("sh", "-c", script).exitCode()).isZero();
            commitFile("last", "last");
            runGit("-C work push " + frontend.getGitUrl() + " main");
        }
        Files.write(
                directory.resolve("archive"),
                read("archive?format=" + format).http().body());
        runSuccessfully(extractCommand + " archive");
        String extracted = "-C app-" + runGit("-C work rev-parse --short=12 main");
        runGit(extracted + " init -q");
        runGit(extracted + " add -A");

        assertThat(runGit(extracted + " write-tree")).isEqualTo(runGit("-C work rev-parse main^{tree}"));
    }
}
