package dev.packtable.system;

import static dev.packtable.system.GitObjects.createBlob;
import static dev.packtable.system.GitObjects.createChain;
import static dev.packtable.system.GitObjects.createCommit;
import static dev.packtable.system.GitObjects.createRandomBlob;
import static dev.packtable.system.GitObjects.createTag;
import static dev.packtable.system.GitObjects.createTree;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The forms of {@code git clone} and {@code git fetch}. */
@Tag("both-formats")
class FetchTest extends ProtocolTestBase {
    private static final int OBJECTS_PER_COMMIT = 4;

    private final List<RawObject> history = createChain("main", 6);

    @Test
    void clonesEmptyRepositoryWithUnbornHead() throws Exception {
        writer.getApi().updateRepository(repository, Map.of("default_branch", "trunk"));

        GitClient clone = source.cloneFrom(readUrl);

        assertThat(clone.listRefs()).isEmpty();
        // Only v2 can advertise an unborn HEAD.
        assertThat(clone.run("symbolic-ref", "HEAD").equals("refs/heads/trunk")).isEqualTo(protocol == Protocol.V2);
    }

    @Test
    void advertisesHeadAndPeeledTagsLikeStockGit() throws Exception {
        writer.getApi().updateRepository(repository, Map.of("default_branch", "main"));
        pushRef(TOPIC, history.get(1));
        assertThat(source.run("ls-remote", "--symref", readUrl)).isEqualTo(source.run("ls-remote", "--symref", "."));

        pushRefs(Map.of(
                MAIN, history.get(2), "refs/tags/nested", createTag("nested", createTag("inner", history.get(0)))));
        assertThat(source.run("ls-remote", "--symref", readUrl)).isEqualTo(source.run("ls-remote", "--symref", "."));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "--depth=1; --depth=5; --depth=6; --depth=7",
                "--depth=6; --depth=2",
                "--depth=7; --depth=1; --unshallow",
                "--depth=1; --deepen=1; --deepen=3; --deepen=1; --deepen=1",
                "--depth=2 --no-single-branch; --deepen=1; --unshallow",
                "--shallow-since=1700000005; --shallow-since=1700000003; --shallow-since=1700000000",
                "--shallow-since=1699999999",
                "--shallow-exclude=v4; --shallow-exclude=topic; --unshallow",
                "--shallow-exclude=topic --shallow-since=1700000004",
            })
    void movesShallowBoundaryLikeStockGit(String steps) throws Exception {
        pushRefs(Map.of(
                MAIN,
                history.getLast(),
                TOPIC,
                createChain("topic", 2, history.get(1)).getLast(),
                "refs/tags/v4",
                createTag("v4", history.get(4))));
        ClientPair clients = new ClientPair(TestClients.useNewestGit(source), readUrl);

        Stream.of(steps.split("; ")).forEach(options -> clients.transferAndCompare(List.of(options.split(" "))));
    }

    @Test
    void refusesShallowRequestThatSelectsNoCommit() throws Exception {
        pushRef(MAIN, history.getLast());

        source.createSibling()
                .execute("clone", "--shallow-since=1700000006", readUrl, ".")
                .expectFailure();
        source.createSibling()
                .execute("clone", "--shallow-exclude=main", readUrl, ".")
                .expectFailure();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "blob:none",
                "blob:limit=99",
                "blob:limit=100",
                "blob:limit=101",
                "blob:limit=1k",
                "tree:0",
                "tree:1",
                "tree:2",
                "tree:3",
                "combine:tree:3+blob:limit=100"
            })
    void filtersLikeStockGitAndServesLazyFetches(String filter) throws Exception {
        RawObject tree = createTree(Map.of(
                "small",
                createRandomBlob(99),
                "a/medium",
                createRandomBlob(100),
                "a/b/large",
                createRandomBlob(1024),
                "a/b/small",
                createRandomBlob(98),
                "large",
                createRandomBlob(1024)));
        pushRef(MAIN, createCommit(tree, history.get(1)));
        ClientPair clients = new ClientPair(source, readUrl);

        clients.transferAndCompare(List.of("--filter=" + filter));

        GitClient clone = clients.getActualClient();
        clone.run("checkout", "main");
        assertThat(clone.directory().resolve("a/b/large"))
                .hasBinaryContent(createRandomBlob(1024).getContent());
        assertThat(clone.run("show", "main~2:directory/file")).isEqualTo("main 0");
    }

    @Test
    void cloneWithAStricterFilterNeedsNoLazyFetchOfADeltaBase() throws Exception {
        String content = HexFormat.of().formatHex(createRandomBlob(4096).getContent());
        RawObject first = createCommit(createTree(Map.of("file", createBlob(content))), history.get(1));
        pushRef(MAIN, first);
        GitClient clone = source.createSibling();
        clone.run("clone", "--filter=blob:none", "--no-checkout", readUrl, ".");
        pushRef(MAIN, createCommit(createTree(Map.of("file", createBlob(content + "edit"))), first));

        clone.run("fetch", "--filter=blob:limit=1m", "origin");

        assertThat(clone.run("rev-list", "--objects", "--missing=print", "origin/main"))
                .contains("?" + clone.run("rev-parse", "origin/main~:file").strip());
        assertThat(clone.run("show", "origin/main:file")).isEqualTo(content + "edit");
        clone.run("fsck");
    }

    @Test
    void followsOnlyTagsOfFetchedObjects() throws Exception {
        pushRef(MAIN, history.get(1));
        ClientPair clients = new ClientPair(source, readUrl);
        clients.transferAndCompare(List.of("--single-branch"));
        pushRefs(Map.of(
                MAIN,
                history.get(3),
                "refs/tags/old",
                createTag("old", history.get(0)),
                "refs/tags/nested",
                createTag("nested", createTag("inner", history.get(2))),
                "refs/tags/lightweight",
                history.get(3),
                "refs/tags/ahead",
                createTag("ahead", history.get(5))));

        clients.transferAndCompare(List.of());

        assertThat(clients.getActualClient().run("tag").lines()).containsExactly("lightweight", "nested", "old");
    }

    @Test
    void fetchesAnyReachableObjectById() throws Exception {
        pushRef(MAIN, history.getLast());
        RawObject blob = createBlob("main 2\n");

        for (RawObject object : List.of(blob, createTree(Map.of("file", blob)), history.get(2))) {
            GitClient client = GitClient.initBare(source.createSibling().directory(), protocol);
            client.run("fetch", readUrl, object.getId());

            assertThat(client.listStoredObjects())
                    .hasSameElementsAs(RawObject.collectClosure(List.of(object)).stream()
                            .map(RawObject::getId)
                            .toList());
        }
    }

    @Test
    void negotiatesOverSeveralRoundsAndFrontends() throws Exception {
        pushRef(MAIN, history.get(1));
        GitClient client = GitClient.initBare(source.createSibling().directory(), protocol);
        client.setRef(TOPIC, createChain("local", 300, history.get(0)).getLast());

        try (LoadBalancer balancer = new LoadBalancer(List.of(writer, reader), _ -> {})) {
            int objectCount = ClientPair.countReceivedObjects(
                    client, git -> git.run("fetch", balancer.getGitUrl(repository), MAIN));

            assertThat(balancer.getRequestBodies())
                    .filteredOn(body -> body.contains("have "))
                    .hasSizeGreaterThan(2);
            assertThat(objectCount).isEqualTo(OBJECTS_PER_COMMIT);
        }
    }

    @Test
    void servesTipThatMovedAfterAdvertisement() throws Exception {
        pushRef(MAIN, history.get(2));
        Set<String> advertisedObjects = source.listReachableObjects();
        Consumer<String> moveTip = body -> {
            if (body.contains("want ")) {
                pushRef(MAIN, history.get(5));
            }
        };

        try (LoadBalancer balancer = new LoadBalancer(List.of(writer, reader), moveTip)) {
            assertThat(source.cloneFrom(balancer.getGitUrl(repository)).listStoredObjects())
                    .isEqualTo(advertisedObjects);
        }
        assertThat(source.listRemoteRefs(readUrl))
                .containsExactly(history.get(5).getId() + "\t" + MAIN);
    }
}
