package dev.packtable.cli.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.packtable.store.ObjectId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Creates the commits that a {@link WarmUp} pushes. It encodes no pack: it commits through the API, and fetches the result. */
final class WarmUpHistory {
    private static final String SOURCE = "warm-up/source";
    private static final int FILE_COUNT = 384;
    private static final int MAX_FILES_PER_COMMIT = 5;

    /** {@code pack} is thin, unless this is the first commit. */
    record Commit(String parentId, String id, String pack) {}

    private final Random random = new Random(0);
    private final WarmUpClient client;

    private WarmUpHistory(WarmUpClient client) {
        this.client = client;
    }

    /** Returns a commit of all files, and then {@code editCount} commits that each change a few. */
    static List<Commit> createCommits(WarmUpClient client, int editCount) throws IOException {
        WarmUpHistory history = new WarmUpHistory(client);
        client.callApi("", Map.of("name", SOURCE));
        List<Commit> commits = new ArrayList<>();
        commits.add(history.createCommit(ObjectId.zeroId().name(), IntStream.range(0, FILE_COUNT)));
        for (int i = 0; i < editCount; i++) {
            commits.add(history.createCommit(
                    commits.getLast().id(),
                    history.random.ints(0, FILE_COUNT).distinct().limit(1 + i % MAX_FILES_PER_COMMIT)));
        }
        return commits;
    }

    private Commit createCommit(String parentId, IntStream fileIndexes) throws IOException {
        Map<String, ?> request = Map.of(
                "ref",
                WarmUpClient.BRANCH,
                "old_id",
                parentId,
                "message",
                "Edit files",
                "author",
                Map.of("name", "Warm-up", "email", "warm-up@example.com"),
                "changes",
                fileIndexes.mapToObj(this::createChange).toList());
        String id = client.callApi("/" + SOURCE + "/-/commits", request)
                .required("commit_id")
                .asText();
        return new Commit(parentId, id, client.fetchPack(SOURCE, id, "have " + parentId, "done"));
    }

    /** The versions of a file differ only in their last line, so they are stored as deltas. */
    private Map<String, String> createChange(int fileIndex) {
        String content = new Random(fileIndex)
                        .longs(1 << fileIndex % 9)
                        .mapToObj(value -> value + "\n")
                        .collect(Collectors.joining())
                + random.nextLong();
        return Map.of(
                "path",
                "module" + fileIndex % 3 + "/package" + fileIndex % 32 + "/file" + fileIndex,
                "content_base64",
                Base64.getEncoder().encodeToString(content.getBytes(ISO_8859_1)));
    }
}
