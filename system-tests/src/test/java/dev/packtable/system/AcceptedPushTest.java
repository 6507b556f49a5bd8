package dev.packtable.system;

import static dev.packtable.system.GitObjects.createBlob;
import static dev.packtable.system.GitObjects.createCommit;
import static dev.packtable.system.GitObjects.createRawTree;
import static dev.packtable.system.GitObjects.createTag;
import static dev.packtable.system.GitObjects.createTree;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;

import dev.packtable.store.RepositoryName;
import dev.packtable.testkit.pack.ObjectFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Whatever a push accepts, stock git clones and a backup restores. For a longer run, pass {@code -Dmutation.seeds=N}. */
@Tag("both-formats")
class AcceptedPushTest extends TransferTestBase {
    private static final RepositoryName REPOSITORY = new RepositoryName("a/app");
    private static final int MUTANTS_PER_SEED = 300;
    private static final List<String> INSERTIONS = List.of(
            "\n", "\0", " ", "/", ".", "0", "7", "-", "@", "\\", "<", ">", "\u00ff", "HEAD", "HEAD/", ".lock", ".git");
    private static final RawObject BLOB = createBlob("content");
    private static final RawObject EMPTY_TREE = createRawTree("");

    private final RawObject commit = createCommit(BLOB);
    private WireClient client;
    private int acceptedCount;

    @BeforeEach
    void createRepository() throws Exception {
        cluster.getApi().createRepository(REPOSITORY, null, ObjectFormat.CREATION_FIELDS);
        client = new WireClient(cluster.connectAsAdminOf("*"), REPOSITORY, Protocol.V0);
        assertThat(tryCreateRef(MAIN, commit)).isTrue();
    }

    static IntStream listSeeds() {
        return IntStream.rangeClosed(1, Integer.getInteger("mutation.seeds", 1));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void acceptedMutantsAreClonedAndRestored(int seed) throws Exception {
        Random random = new Random(seed);
        RawObject tree = createTree(Map.of("a", BLOB, "a.c", BLOB, "b/c", BLOB, ".gitmodules", BLOB));
        List<RawObject> originals =
                List.of(tree, createCommit(tree, commit), createTag("v1", commit), createShortTag("release"));
        List<String> namespaces = List.of("heads/", "tags/", "notes/", "remotes/origin/", "replace/");
        for (int i = 0; i < MUTANTS_PER_SEED / 2; i++) {
            RawObject original = originals.get(random.nextInt(originals.size()));
            String content = mutateText(new String(original.getContent(), ISO_8859_1), random);
            tryCreateRef(
                    "refs/tags/mutant-" + i,
                    new RawObject(original.getType(), content.getBytes(ISO_8859_1), List.of(original)));
            // A NUL would end the name and start the capabilities.
            String name = mutateText("topic/" + i, random).replace('\0', '\1');
            tryCreateRef("refs/" + namespaces.get(random.nextInt(namespaces.size())) + name, commit);
        }

        assertThat(acceptedCount).isBetween(MUTANTS_PER_SEED / 5, MUTANTS_PER_SEED * 4 / 5);
        assertClonedAndRestored();
    }

    @Test
    void tagHasAtLeast24BytesBesideItsTarget() throws Exception {
        assertThat(createShortTag("").getContent()).hasSize(23 + 2 * ObjectFormat.ID_LENGTH);

        assertThat(tryCreateRef("refs/tags/short", createShortTag(""))).isFalse();
        assertThat(tryCreateRef("refs/tags/a", createShortTag("a"))).isTrue();
        assertClonedAndRestored();
    }

    @Test
    void depthLimitCoversEveryPathToSharedSubtree() throws Exception {
        RawObject lowerHalf = nestTree(createTree(Map.of("file", BLOB)), 1024);
        RawObject deepest = createTree(Map.of("deep", nestTree(lowerHalf, 1023), "shared", lowerHalf));
        RawObject tooDeep = createTree(Map.of("deep", nestTree(lowerHalf, 1024), "shared", lowerHalf));

        assertThat(tryCreateRef("refs/heads/too-deep", createCommit(tooDeep))).isFalse();
        assertThat(tryCreateRef("refs/heads/deepest", createCommit(deepest))).isTrue();
        assertThat(tryCreateRef("refs/heads/child", createCommit(tooDeep, createCommit(deepest))))
                .isFalse();
        assertClonedAndRestored();
    }

    @Test
    void refNameFitsTheFilesOfClone() throws Exception {
        String longPrefix = "refs/heads/" + ("d".repeat(199) + "/").repeat(15);

        assertThat(tryCreateRef("refs/heads/" + "a".repeat(251), commit)).isFalse();
        assertThat(tryCreateRef("refs/heads/" + "a".repeat(256) + "/a", commit)).isFalse();
        assertThat(tryCreateRef(longPrefix + "a".repeat(62), commit)).isFalse();
        assertThat(tryCreateRef("refs/heads/HEAD/a", commit)).isFalse();
        assertThat(tryCreateRef("refs/heads/" + "a".repeat(255) + "/" + "a".repeat(250), commit))
                .isTrue();
        assertThat(tryCreateRef(longPrefix + "a".repeat(61), commit)).isTrue();
        assertClonedAndRestored();
    }

    @Test
    void packMayOmitTheEmptyTree() throws Exception {
        RawObject withEmptyDirectory = createCommit(createTree(Map.of("empty", EMPTY_TREE)), commit);
        for (RawObject tip :
                List.of(EMPTY_TREE, createTag("empty", EMPTY_TREE), withEmptyDirectory, createCommit(EMPTY_TREE))) {
            cluster.deleteRepository(REPOSITORY.value());
            acceptedCount = 0;
            createRepository();
            assertThat(tryCreateRef("refs/tags/tip", tip)).isTrue();
        }
        assertThat(tryCreateRef("refs/heads/second", withEmptyDirectory)).isTrue();
        assertClonedAndRestored();
    }

    private boolean tryCreateRef(String name, RawObject tip) throws Exception {
        List<RawObject> objects = new ArrayList<>(RawObject.collectClosure(List.of(tip)));
        objects.remove(EMPTY_TREE);
        boolean isAccepted = client
                .createRef(name, tip, new PackBuilder().addAll(objects).build())
                .lines()
                .stream()
                .anyMatch(line -> line.startsWith("ok "));
        acceptedCount += isAccepted ? 1 : 0;
        return isAccepted;
    }

    private void assertClonedAndRestored() throws Exception {
        cluster.run("backup", "create", outputDirectory);
        otherCluster.run("backup", "restore", outputDirectory);

        GitClient git = GitClient.initBare(directory.resolve("client.git"), Protocol.V2);
        for (GitClient release : List.of(git, TestClients.useNewestGit(git))) {
            String url = cluster.getGitUrl(REPOSITORY.value());
            release.cloneFrom(url).run("fetch", "--tags");
            List<String> refs = release.cloneFrom(url, "--mirror").listRefs();
            assertThat(refs).hasSize(acceptedCount);
            assertThat(release.cloneFrom(otherCluster.getGitUrl(REPOSITORY.value()), "--mirror")
                            .listRefs())
                    .isEqualTo(refs);
        }
    }

    /** Replaces one or two short ranges with nothing, a special string, a random byte or copies of themselves. */
    private static String mutateText(String original, Random random) {
        StringBuilder text = new StringBuilder(original);
        for (int editCount = random.nextInt(1, 3); editCount > 0; editCount--) {
            int start = random.nextInt(text.length() + 1);
            int end = Math.min(text.length(), start + random.nextInt(random.nextBoolean() ? 2 : 12));
            text.replace(
                    start,
                    end,
                    switch (random.nextInt(4)) {
                        case 0 -> "";
                        case 1 -> INSERTIONS.get(random.nextInt(INSERTIONS.size()));
                        case 2 -> Character.toString(random.nextInt(256));
                        default -> text.substring(start, end).repeat(1 << random.nextInt(1, 10));
                    });
        }
        return text.toString();
    }

    private static RawObject createShortTag(String name) {
        String content = "object %s\ntype blob\ntag %s\n".formatted(BLOB.getId(), name);
        return new RawObject(OBJ_TAG, content.getBytes(ISO_8859_1), List.of(BLOB));
    }

    private static RawObject nestTree(RawObject tree, int levelCount) {
        RawObject root = tree;
        for (int level = 0; level < levelCount; level++) {
            root = createTree(Map.of("d", root));
        }
        return root;
    }
}
