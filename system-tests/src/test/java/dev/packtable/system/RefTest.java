package dev.packtable.system;

import static dev.packtable.system.GitObjects.createBlob;
import static dev.packtable.system.GitObjects.createChain;
import static dev.packtable.system.GitObjects.createTag;
import static dev.packtable.system.GitObjects.createTree;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.eclipse.jgit.lib.Constants.R_HEADS;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ref names, ref targets, and races between creators. */
@Tag("both-formats")
class RefTest extends ProtocolTestBase {
    private static final int RACE_COUNT = 15;

    private final List<RawObject> history = createChain("main", 3);

    @Test
    void acceptsEveryNameThatGitAllows() throws Exception {
        Stream<String> names = Stream.of(
                "heads/main",
                "heads/MAIN",
                "heads/HEAD",
                "heads/@",
                "heads/-dash",
                "heads/a.b",
                "heads/a.lockx",
                "heads/a./b",
                "heads/a-b",
                "heads/a/b",
                "heads/a0",
                "heads/!\"#$%&'()+,;<=>]`{|}",
                "heads/refs/heads/nested",
                "heads/" + history.getFirst().getId(),
                "heads/" + "deep/".repeat(100) + "x".repeat(200),
                "heads/" + new String("функция-機能".getBytes(UTF_8), ISO_8859_1),
                "heads/latin-\u00e9\u00ff",
                "heads/con",
                "heads/aux.txt",
                "tags/main",
                "notes/commits",
                "remotes/origin/main",
                "changes/01/1/1");

        pushRefs(names.collect(Collectors.toMap("refs/"::concat, _ -> history.getLast())));

        assertSurvivesCompaction();
    }

    @Test
    void acceptsEveryTargetThatGitAllows() throws Exception {
        RawObject blob = createBlob("public key");
        pushRefs(Map.of(
                "refs/tags/blob", createBlob("lightweight"),
                "refs/tags/tree", createTree(Map.of("a/b", createBlob("in a tree"))),
                "refs/tags/annotated-blob", createTag("annotated-blob", blob),
                "refs/tags/annotated-tree", createTag("annotated-tree", createTree(Map.of("c/d", blob))),
                "refs/tags/nested", createTag("nested", createTag("middle", createTag("inner", history.getLast()))),
                "refs/custom/blob", createBlob("custom")));

        assertSurvivesCompaction();
    }

    @Test
    void refusesBranchThatIsNotCommit() throws Exception {
        RawObject blob = createBlob("content");

        assertRefused(wire.createRef(TOPIC, blob, new PackBuilder().add(blob).build()));
        assertThat(source.listRemoteRefs(readUrl)).isEmpty();
    }

    @Test
    void refusesEveryNameThatGitForbids() throws Exception {
        pushRef(MAIN, history.getLast());
        Stream<String> branches = Stream.of(
                "",
                "a..b",
                ".a",
                "a/.b",
                "a.",
                "a.lock",
                "a.lock/b",
                "a/",
                "a//b",
                "a b",
                "a~",
                "a^",
                "a:",
                "a?",
                "a*",
                "a[",
                "a\\b",
                "a@{b",
                "a\tb",
                "a\nb",
                "a\177",
                "main/child");

        for (String name : Stream.concat(
                        branches.map(R_HEADS::concat),
                        Stream.of("HEAD", "main", "heads/main", "refs/heads", "/refs/heads/a"))
                .toList()) {
            assertRefused(wire.createRef(name, history.getLast(), new PackBuilder().build()));
        }
        source.assertMirroredBy(readUrl);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "/child"})
    void letsExactlyOneOfTwoConflictingCreatorsWin(String secondSuffix) throws Exception {
        pushRef(MAIN, history.getLast());
        List<String> expectedRefs = new ArrayList<>(source.listRefs());

        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int raceIndex = 0; raceIndex < RACE_COUNT; raceIndex++) {
                String name = "refs/heads/race-" + raceIndex;
                Future<Optional<String>> first = executor.submit(() -> tryCreateRef(writer, name, history.get(0)));
                Future<Optional<String>> second =
                        executor.submit(() -> tryCreateRef(reader, name + secondSuffix, history.get(1)));
                List<String> winners = Stream.of(first.get(), second.get())
                        .flatMap(Optional::stream)
                        .toList();

                assertThat(winners).hasSize(1);
                expectedRefs.addAll(winners);
            }
        }
        assertThat(source.listRemoteRefs(readUrl)).containsExactlyInAnyOrderElementsOf(expectedRefs);
    }

    private Optional<String> tryCreateRef(Frontend frontend, String name, RawObject target) throws Exception {
        WireClient.Response response =
                new WireClient(frontend, repository, protocol).createRef(name, target, new PackBuilder().build());
        if (response.lines().contains("ok " + name)) {
            return Optional.of(target.getId() + "\t" + name);
        }
        assertRefused(response);
        return Optional.empty();
    }
}
