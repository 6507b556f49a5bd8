package dev.packtable.system;

import static dev.packtable.system.GitObjects.createBlob;
import static dev.packtable.system.GitObjects.createCommit;
import static dev.packtable.system.GitObjects.createRandomBlob;
import static dev.packtable.system.GitObjects.createTag;
import static dev.packtable.system.GitObjects.createTree;
import static dev.packtable.system.ProtocolTestBase.MAIN;
import static dev.packtable.system.ProtocolTestBase.TOPIC;
import static dev.packtable.system.ProtocolTestBase.assertAccepted;
import static dev.packtable.system.ProtocolTestBase.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.RepositoryName;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A repository must not reveal or use the objects of another member of its pool. Each request also goes to a control
 * repository, which has the same refs in a pool without those objects, and the two answers must be equal.
 */
@ParameterizedClass(name = "{0}, compacted: {1}")
@CsvSource({"V0, false", "V0, true", "V2, false", "V2, true"})
@Tag("both-formats")
class IsolationTest {
    private static final String PRIVATE_TEXT =
            HexFormat.of().formatHex(createRandomBlob(500).getContent());
    private static final int OBJECTS_PER_COMMIT = 3;

    private final RawObject sharedCommit = createCommit(createBlob("shared"));
    private final RawObject privateBlob = createBlob(PRIVATE_TEXT);
    private final RawObject privateTree = createTree(Map.of("file", privateBlob));
    private final RawObject privateParent = createCommit(createBlob("private parent"), sharedCommit);
    private final RawObject privateCommit = createCommit(privateTree, privateParent);
    private final RawObject privateTag = createTag("private", sharedCommit);
    private final List<RawObject> privateObjects =
            List.of(privateBlob, privateTree, privateParent, privateCommit, privateTag);
    private final String wantShared = "want " + sharedCommit.getId();

    @Parameter(0)
    Protocol protocol;

    @Parameter(1)
    boolean isCompacted;

    private Frontend frontend;
    private GitClient git;
    private RepositoryName subject;
    private RepositoryName sibling;
    private RepositoryName control;

    @BeforeEach
    void createPools(@TempDir Path directory) throws Exception {
        frontend = TestCluster.getShared().getFrontend(0);
        git = GitClient.initBare(directory.resolve("source.git"), protocol);
        RepositoryName upstream = frontend.createRepository();
        control = frontend.createRepository();
        pushClosure(upstream, MAIN, sharedCommit);
        pushClosure(control, MAIN, sharedCommit);
        subject = frontend.createFork(upstream);
        sibling = frontend.createFork(upstream);
        pushClosure(sibling, "refs/heads/private", privateCommit);
        pushClosure(sibling, "refs/tags/private", privateTag);
        if (isCompacted) {
            frontend.runMaintenance(upstream, MaintenanceTask.COMPACT);
        }
        // This also loads the private objects into the front end's caches.
        assertThat(connectTo(sibling)
                        .fetch("want " + privateCommit.getId(), "include-tag", "done")
                        .countObjects())
                .isEqualTo(3 * OBJECTS_PER_COMMIT + 1);
    }

    @Test
    void cannotBeFetched() throws Exception {
        for (RawObject object : privateObjects) {
            assertThat(fetchFromBoth("want " + object.getId(), "done").pack()).isEmpty();
            assertThat(fetchFromBoth(wantShared, "want " + object.getId(), "deepen 1", "done")
                            .pack())
                    .isEmpty();
            git.execute("fetch", frontend.getGitUrl(subject), object.getId()).expectFailure();
        }
        assertThat(git.listStoredObjects()).isEmpty();
    }

    @Test
    void isNotAcknowledgedOrSubtractedAsHave() throws Exception {
        for (RawObject object : privateObjects) {
            assertThat(fetchFromBoth(wantShared, "have " + object.getId()).lines())
                    .contains("NAK")
                    .noneMatch(line -> line.startsWith("ACK"));
            assertThat(fetchFromBoth(wantShared, "thin-pack", "have " + object.getId(), "done")
                            .countObjects())
                    .isEqualTo(OBJECTS_PER_COMMIT);
        }
    }

    @Test
    void cannotBeDeepenedFrom() throws Exception {
        String shallowLine = "shallow " + privateCommit.getId();

        assertThat(List.of(
                        fetchFromBoth(wantShared, shallowLine, "deepen " + Integer.MAX_VALUE, "done"),
                        fetchFromBoth(wantShared, shallowLine, "deepen 1", "deepen-relative", "done")))
                .allSatisfy(response -> {
                    assertThat(response.countObjects()).isEqualTo(OBJECTS_PER_COMMIT);
                    assertThat(response.toString()).doesNotContain(privateCommit.getId(), privateParent.getId());
                });
        assertThat(fetchFromBoth(wantShared, "deepen-not " + privateCommit.getId(), "done")
                        .pack())
                .isEmpty();
    }

    @Test
    void isNotIncludedAsTag() throws Exception {
        assertThat(fetchFromBoth(wantShared, "include-tag", "done").countObjects())
                .isEqualTo(OBJECTS_PER_COMMIT);

        git.setRef(MAIN, sharedCommit);
        git.assertMirroredBy(frontend.getGitUrl(subject));
    }

    @Test
    void cannotBeNamedByPushedRef() throws Exception {
        for (RawObject object : privateObjects) {
            assertRefused(pushToBoth("refs/tags/copy", object, new PackBuilder()));
        }
    }

    @Test
    void cannotBeNamedByPushedObject() throws Exception {
        for (RawObject entry : List.of(privateBlob, privateTree)) {
            RawObject tree = createTree(Map.of("copy", entry));
            RawObject commit = createCommit(tree, sharedCommit);
            assertRefused(pushToBoth(TOPIC, commit, new PackBuilder().add(commit, tree)));
            assertRefused(pushToBoth("refs/tags/tree", tree, new PackBuilder().add(tree)));
        }
        for (RawObject commit : List.of(
                createCommit(privateTree, sharedCommit),
                createCommit(createBlob("shared"), privateCommit),
                privateParent)) {
            assertRefused(pushToBoth(TOPIC, commit, new PackBuilder().add(commit)));
        }
        for (RawObject object : privateObjects) {
            RawObject tag = createTag("copy", object);
            assertRefused(pushToBoth("refs/tags/copy", tag, new PackBuilder().add(tag)));
        }
    }

    @Test
    void cannotBeUsedAsDeltaBase() throws Exception {
        RawObject tree = createTree(Map.of("file", createBlob(PRIVATE_TEXT + "!")));
        RawObject commit = createCommit(tree, sharedCommit);
        byte[] delta = PackBuilder.encodeDelta(PRIVATE_TEXT.length(), PRIVATE_TEXT.length(), "!");

        assertRefused(
                pushToBoth(TOPIC, commit, new PackBuilder().add(commit, tree).addRefDelta(privateBlob, delta)));
        // Neither an unreferenced delta nor a wrong base size may reveal that the base exists.
        assertRefused(pushToBoth(TOPIC, sharedCommit, new PackBuilder().addRefDelta(privateBlob, delta)));
        assertRefused(pushToBoth(
                TOPIC, sharedCommit, new PackBuilder().addRefDelta(privateBlob, PackBuilder.encodeDelta(1, 1, "!"))));
    }

    @Test
    void becomesReachableOnlyWithItsBytes() throws Exception {
        RawObject commit = createCommit(privateTree, sharedCommit);

        assertAccepted(pushToBoth(TOPIC, commit, new PackBuilder().add(commit, privateTree, privateBlob)), TOPIC);

        git.setRefs(Map.of(MAIN, sharedCommit, TOPIC, commit));
        git.assertMirroredBy(frontend.getGitUrl(subject));
        assertThat(fetchFromBoth("want " + privateCommit.getId(), "done").pack())
                .isEmpty();
    }

    @Test
    void becomesUnreachableWhenItsBranchIsDeleted() throws Exception {
        git.run("push", frontend.getGitUrl(sibling), ":refs/heads/private");

        assertThat(connectTo(sibling)
                        .fetch("want " + privateCommit.getId(), "done")
                        .pack())
                .isEmpty();
        assertThat(connectTo(frontend.createFork(sibling))
                        .fetch("want " + privateBlob.getId(), "done")
                        .pack())
                .isEmpty();
    }

    @Test
    void isNotInheritedFromRefsOutsideBranchesAndTags() throws Exception {
        pushClosure(subject, "refs/changes/1", privateCommit);
        subject = frontend.createFork(subject);

        assertThat(fetchFromBoth("want " + privateCommit.getId(), "done").pack())
                .isEmpty();
    }

    private WireClient connectTo(RepositoryName name) {
        return new WireClient(frontend, name, protocol);
    }

    private void pushClosure(RepositoryName name, String refName, RawObject target) throws Exception {
        assertAccepted(connectTo(name).createRef(refName, target, PackBuilder.buildClosure(target)), refName);
    }

    private WireClient.Response fetchFromBoth(String... arguments) throws Exception {
        return assertSameAnswer(
                connectTo(subject).fetch(arguments), connectTo(control).fetch(arguments));
    }

    private WireClient.Response pushToBoth(String refName, RawObject target, PackBuilder pack) throws Exception {
        return assertSameAnswer(
                connectTo(subject).createRef(refName, target, pack.build()),
                connectTo(control).createRef(refName, target, pack.build()));
    }

    private static WireClient.Response assertSameAnswer(WireClient.Response actual, WireClient.Response expected) {
        assertThat(actual).hasToString(expected.toString());
        return actual;
    }
}
