package dev.packtable.chaos.workload;

import static dev.packtable.testkit.client.WrongAnswerException.checkEqual;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.packtable.chaos.record.Outcome;
import dev.packtable.chaos.record.Response;
import dev.packtable.testkit.client.WrongAnswerException;
import dev.packtable.testkit.pack.PackEntry;
import dev.packtable.testkit.process.Parallel;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.jspecify.annotations.Nullable;

/**
 * A request to a browse endpoint, with a check of its answer against the generated commit.
 *
 * @param resource the path and query after {@code REPO/-/}
 * @param check throws {@link WrongAnswerException}, or {@link IOException} for a malformed body
 */
record BrowseQuery(String resource, Parallel.ElementTask<byte[]> check) {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final int MAX_LOG_PAGE_SIZE = 200;
    private static final int BINARY_PROBE_BYTES = 8_000;

    static BrowseQuery selectQuery(GeneratedCommit commit, RandomGenerator random) {
        return switch (random.nextInt(7)) {
            case 0 -> ofCommit(commit);
            case 1 -> ofLog(commit, random.nextInt(1, MAX_LOG_PAGE_SIZE));
            case 2 -> ofTree(commit, random);
            case 3 -> ofDiff(commit);
            case 4 -> ofFiles(commit);
            case 5 -> ofGrep(commit, Integer.toString(random.nextInt(100)));
            default -> ofArchive(commit);
        };
    }

    /** Returns the outcome of a request whose complete response was {@code body}. */
    Response checkAnswer(byte[] body) {
        try {
            check.run(body);
            return Response.OK;
        } catch (IOException | WrongAnswerException e) {
            return Response.of(Outcome.CORRUPT_OBJECTS, resource + ": " + e.getMessage());
        }
    }

    static BrowseQuery ofCommit(GeneratedCommit commit) {
        return ofCommit(commit.id, commit.tree, commit.listParentIds());
    }

    static BrowseQuery ofCommit(String id, GeneratedTree tree, List<String> parentIds) {
        return new BrowseQuery("commit?revision=" + id, body -> checkCommit(id, tree, parentIds, JSON.readTree(body)));
    }

    /** Accepts any order among commits of the same second. */
    static BrowseQuery ofLog(GeneratedCommit commit, int pageSize) {
        return new BrowseQuery("log?revision=" + commit.id + "&page_size=" + pageSize, body -> {
            List<GeneratedCommit> ancestry = commit.streamAncestry().toList();
            Map<String, GeneratedCommit> unlistedCommits = new HashMap<>();
            ancestry.forEach(ancestor -> unlistedCommits.put(ancestor.id, ancestor));
            JsonNode entries = JSON.readTree(body).path("commits");
            checkEqual("commit count", Math.min(pageSize, ancestry.size()), entries.size());
            for (int index = 0; index < entries.size(); index++) {
                GeneratedCommit listed =
                        unlistedCommits.remove(entries.path(index).path("id").asText());
                if (listed == null) {
                    throw new WrongAnswerException("commit " + index + " is repeated or not an ancestor");
                }
                checkEqual("time of commit " + index, ancestry.get(index).time, listed.time);
                checkCommit(listed.id, listed.tree, listed.listParentIds(), entries.path(index));
            }
        });
    }

    /** Lists a random directory of {@code commit}. */
    static BrowseQuery ofTree(GeneratedCommit commit, RandomGenerator random) {
        List<String> path = new ArrayList<>();
        GeneratedTree tree = commit.tree;
        while (!tree.directories.isEmpty() && random.nextBoolean()) {
            var directory = ClientRound.selectElement(List.copyOf(tree.directories.entrySet()), random);
            path.add(directory.getKey());
            tree = directory.getValue();
        }
        List<List<String>> expected = new ArrayList<>();
        tree.directories.forEach((name, directory) -> expected.add(List.of(name, "tree", directory.object.id.name())));
        tree.files.forEach((name, blob) -> expected.add(List.of(name, "blob", blob.id.name())));
        return new BrowseQuery("tree?revision=" + commit.id + "&path=" + String.join("/", path), body -> {
            List<List<String>> actual = new ArrayList<>();
            for (JsonNode entry : JSON.readTree(body).path("entries")) {
                actual.add(Stream.of("name", "type", "id")
                        .map(field -> entry.path(field).asText())
                        .toList());
            }
            checkEqual("entries", expected, actual);
        });
    }

    static BrowseQuery ofFiles(GeneratedCommit commit) {
        return new BrowseQuery("tree?recursive=true&revision=" + commit.id, body -> {
            List<String> expected = new ArrayList<>();
            listBlobIds(commit).forEach((path, id) -> expected.add(path + " " + id));
            checkFirstPage(JSON.readTree(body), "entries", "id", expected);
        });
    }

    static BrowseQuery ofGrep(GeneratedCommit commit, String pattern) {
        return new BrowseQuery("grep?pattern=" + pattern + "&revision=" + commit.id, body -> {
            List<String> expected = new ArrayList<>();
            commit.tree.listFiles().forEach((path, blob) -> {
                String content = new String(blob.content, US_ASCII);
                if (content.indexOf(0, 0, Math.min(content.length(), BINARY_PROBE_BYTES)) < 0) {
                    List<String> lines = List.of(content.split("\n", -1));
                    IntStream.range(0, lines.size())
                            .filter(index -> lines.get(index).contains(pattern))
                            .forEach(index -> expected.add(path + " " + (index + 1)));
                }
            });
            checkFirstPage(JSON.readTree(body), "matches", "line_number", expected);
        });
    }

    /** Each of {@code expected} is an item's path and its {@code valueField}. */
    private static void checkFirstPage(JsonNode page, String itemsField, String valueField, List<String> expected) {
        List<String> actual = page.path(itemsField)
                .valueStream()
                .map(item ->
                        item.path("path").asText() + " " + item.path(valueField).asText())
                .toList();
        boolean isLastPage = !page.path("next_page_token").isTextual();
        checkEqual(
                itemsField,
                isLastPage
                        ? expected
                        : expected.stream().limit(Math.max(1, actual.size())).toList(),
                actual);
    }

    /** Applies the diff to the files of the first parent, so that any pairing of renames is accepted. */
    static BrowseQuery ofDiff(GeneratedCommit commit) {
        return new BrowseQuery("diff?revision=" + commit.id, body -> {
            Map<String, RawObject> newFiles = commit.tree.listFiles();
            Map<String, String> idsByPath = listBlobIds(commit.getFirstParent());
            Map<String, String> addedIdsByPath = new HashMap<>();
            for (JsonNode change : JSON.readTree(body).path("files")) {
                JsonNode oldFile = change.path("old_file");
                JsonNode newFile = change.path("new_file");
                checkEqual("an unchanged file is listed", false, oldFile.equals(newFile));
                if (oldFile.isObject() && !change.path("change").asText().equals("copy")) {
                    checkEqual(
                            "ID of " + oldFile,
                            idsByPath.remove(oldFile.path("path").asText()),
                            oldFile.path("id").asText());
                }
                if (newFile.isObject()) {
                    addedIdsByPath.put(
                            newFile.path("path").asText(), newFile.path("id").asText());
                    checkPatch(change, newFiles.get(newFile.path("path").asText()));
                }
            }
            idsByPath.putAll(addedIdsByPath);
            checkEqual("files after the diff", listBlobIds(commit), idsByPath);
        });
    }

    static BrowseQuery ofArchive(GeneratedCommit commit) {
        return new BrowseQuery("archive?format=zip&revision=" + commit.id, body -> {
            Map<String, String> idsByPath = new TreeMap<>();
            try (ZipInputStream zip = new ZipInputStream(new ByteArrayInputStream(body))) {
                for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                    if (!entry.isDirectory()) {
                        String path = entry.getName().substring(entry.getName().indexOf('/') + 1);
                        idsByPath.put(
                                path,
                                PackEntry.hashObject(OBJ_BLOB, zip.readAllBytes())
                                        .name());
                    }
                }
            }
            checkEqual("files", listBlobIds(commit), idsByPath);
        });
    }

    /** A generated text file has one line, so a patch that has a hunk adds the whole of {@code newBlob}. */
    private static void checkPatch(JsonNode change, @Nullable RawObject newBlob) {
        String patch = change.path("patch").asText();
        if (newBlob != null
                && patch.contains("@@ -")
                && !patch.contains("\n+" + new String(newBlob.content, US_ASCII) + "\n")) {
            throw new WrongAnswerException("the patch does not add the content of blob " + newBlob.id.name());
        }
    }

    private static void checkCommit(String id, GeneratedTree tree, List<String> parentIds, JsonNode actual) {
        checkEqual("id", id, actual.path("id").asText());
        checkEqual("tree_id", tree.object.id.name(), actual.path("tree_id").asText());
        checkEqual(
                "parent_ids",
                parentIds,
                actual.path("parent_ids").valueStream().map(JsonNode::asText).toList());
    }

    private static Map<String, String> listBlobIds(GeneratedCommit commit) {
        Map<String, String> idsByPath = new TreeMap<>();
        commit.tree.listFiles().forEach((path, blob) -> idsByPath.put(path, blob.id.name()));
        return idsByPath;
    }
}
