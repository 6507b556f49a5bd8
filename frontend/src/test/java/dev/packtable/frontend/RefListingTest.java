package dev.packtable.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Listings that consist of cached blocks of ref layers, against those of git. */
@Tag("both-formats")
final class RefListingTest extends FrontendTestBase {
    private static final int REFS_PER_NAMESPACE = 500;
    private static final List<String> NAMESPACES = List.of("refs/heads/b", "refs/notes/n", "refs/tags/t");

    private final Random random = new Random(0);
    private List<String> commitIds;
    private String tagId;

    @Test
    void listingsOfAMovingRepositoryEqualThoseOfGit() throws Exception {
        commitIds = List.of(startWithOneCommit(), commitFile("README", "second\n"));
        frontend.callApi("PATCH", APP, "{\"allow_force_push\": true}").assertStatus(200);
        runGit("-C work tag -a -m release release");
        tagId = runGit("-C work rev-parse release");
        Map<String, String> updates = new HashMap<>();
        NAMESPACES.forEach(namespace -> IntStream.range(0, REFS_PER_NAMESPACE)
                .forEach(index -> updates.put(formatName(namespace, index), selectTarget(namespace, 0))));
        pushAndCompare(updates);

        // The first and last rows of blocks, in the overlay.
        pushAndCompare(Map.of(
                formatName("refs/heads/b", 63),
                ZERO_ID,
                formatName("refs/heads/b", 128),
                ZERO_ID,
                formatName("refs/heads/b", 255) + "x",
                commitIds.getFirst()));

        // The second change is a layer of its own, with whole blocks of deletions.
        pushAndCompare(createRandomUpdates(3));
        pushAndCompare(IntStream.range(100, 300)
                .boxed()
                .collect(Collectors.toMap(index -> formatName("refs/tags/t", index), _ -> ZERO_ID)));
        pushAndCompare(createRandomUpdates(5));
    }

    private Map<String, String> createRandomUpdates(int count) {
        Map<String, String> updates = new HashMap<>();
        for (String namespace : NAMESPACES) {
            random.ints(count, 0, REFS_PER_NAMESPACE)
                    .forEach(index -> updates.put(formatName(namespace, index), selectTarget(namespace, 0.3)));
        }
        return updates;
    }

    private String selectTarget(String namespace, double deletionProbability) {
        if (random.nextDouble() < deletionProbability) {
            return ZERO_ID;
        }
        return namespace.startsWith("refs/tags/") && random.nextBoolean() ? tagId : commitIds.get(random.nextInt(2));
    }

    private void pushAndCompare(Map<String, String> updates) throws Exception {
        Files.write(
                directory.resolve("updates"),
                updates.entrySet().stream()
                        .map(update -> "update " + update.getKey() + " " + update.getValue())
                        .toList());
        runScript("git update-ref --stdin < ../updates");
        runGit("-C work push -q --mirror " + frontend.getGitUrl());
        assertThat(runGit("-C work push --mirror " + frontend.getGitUrl())).isEqualTo("Everything up-to-date");

        for (String options : List.of("", "--heads ", "--tags ", "--refs ")) {
            String expected = runGit("ls-remote " + options + "work");
            for (int version : List.of(0, 2)) {
                assertThat(runGit("-c protocol.version=" + version + " ls-remote " + options + frontend.getGitUrl()))
                        .as("protocol version %d with options '%s'", version, options)
                        .isEqualTo(expected);
            }
        }
    }

    private static String formatName(String namespace, int index) {
        return "%s%03d".formatted(namespace, index);
    }
}
