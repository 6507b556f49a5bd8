package dev.packtable.chaos.workload;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.packtable.chaos.record.Outcome;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;

class BrowseQueryTest {
    private final Random random = new Random(1);
    private final GeneratedCommit root = new GeneratedCommit(GeneratedCommit.NONE, random);
    private final GeneratedCommit topic = new GeneratedCommit(root, random);
    private final GeneratedCommit merge =
            new GeneratedCommit(root, topic, GeneratedCommit.DEFAULT_TEXT_BLOB_BYTES, random);

    @Test
    void commitWithoutSecondParent() throws IOException {
        Map<String, Object> answer = new HashMap<>(describeCommit(merge));
        assertThat(checkJson(BrowseQuery.ofCommit(merge), answer)).isEqualTo(Outcome.OK);
        answer.put("parent_ids", List.of(root.id));
        assertThat(checkJson(BrowseQuery.ofCommit(merge), answer)).isEqualTo(Outcome.CORRUPT_OBJECTS);
    }

    @Test
    void logInWrongOrderOrIncomplete() throws IOException {
        assertThat(checkLog(merge, topic, root)).isEqualTo(Outcome.OK);
        assertThat(checkLog(merge, root, topic)).isEqualTo(Outcome.CORRUPT_OBJECTS);
        assertThat(checkLog(merge, topic, topic)).isEqualTo(Outcome.CORRUPT_OBJECTS);
        assertThat(checkLog(merge, topic)).isEqualTo(Outcome.CORRUPT_OBJECTS);
    }

    @Test
    void treeWithoutEntries() throws IOException {
        assertThat(checkJson(BrowseQuery.ofTree(merge, random), Map.of("entries", List.of())))
                .isEqualTo(Outcome.CORRUPT_OBJECTS);
        assertThat(checkJson(BrowseQuery.ofFiles(merge), Map.of("entries", List.of())))
                .isEqualTo(Outcome.CORRUPT_OBJECTS);
        assertThat(checkJson(
                        BrowseQuery.ofGrep(merge, "absent"),
                        Map.of("matches", List.of(Map.of("path", "a", "line_number", 1)))))
                .isEqualTo(Outcome.CORRUPT_OBJECTS);
    }

    @Test
    void diffThatOmitsFile() throws IOException {
        var files = root.tree.listFiles().entrySet().stream()
                .map(file -> Map.of(
                        "new_file",
                        Map.of("path", file.getKey(), "id", file.getValue().id.name())))
                .toList();
        assertThat(checkJson(BrowseQuery.ofDiff(root), Map.of("files", files))).isEqualTo(Outcome.OK);
        assertThat(checkJson(BrowseQuery.ofDiff(root), Map.of("files", files.subList(1, files.size()))))
                .isEqualTo(Outcome.CORRUPT_OBJECTS);
    }

    @Test
    void archiveOfAnotherCommit() throws IOException {
        ByteArrayOutputStream archive = new ByteArrayOutputStream();
        try (ZipOutputStream zip = new ZipOutputStream(archive)) {
            for (var file : topic.tree.listFiles().entrySet()) {
                zip.putNextEntry(new ZipEntry("name/" + file.getKey()));
                zip.write(file.getValue().content);
            }
        }
        assertThat(BrowseQuery.ofArchive(topic)
                        .checkAnswer(archive.toByteArray())
                        .outcome())
                .isEqualTo(Outcome.OK);
        assertThat(BrowseQuery.ofArchive(merge)
                        .checkAnswer(archive.toByteArray())
                        .outcome())
                .isEqualTo(Outcome.CORRUPT_OBJECTS);
    }

    private Outcome checkLog(GeneratedCommit... commits) throws IOException {
        return checkJson(
                BrowseQuery.ofLog(merge, 10),
                Map.of(
                        "commits",
                        Stream.of(commits).map(BrowseQueryTest::describeCommit).toList()));
    }

    private static Map<String, Object> describeCommit(GeneratedCommit commit) {
        return Map.of("id", commit.id, "tree_id", commit.tree.object.id.name(), "parent_ids", commit.listParentIds());
    }

    private static Outcome checkJson(BrowseQuery query, Object answer) throws IOException {
        return query.checkAnswer(new ObjectMapper().writeValueAsBytes(answer)).outcome();
    }
}
