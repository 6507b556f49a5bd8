package dev.packtable.system;

import static dev.packtable.system.GitObjects.createBlob;
import static dev.packtable.system.GitObjects.createCommit;
import static dev.packtable.system.GitObjects.createRawCommit;
import static dev.packtable.system.GitObjects.createRawTree;
import static dev.packtable.system.GitObjects.createTag;
import static dev.packtable.system.GitObjects.createTree;
import static dev.packtable.system.GitObjects.formatTreeEntry;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Unusual histories, harmless defects and dangerous trees. */
class HistoryTest extends ProtocolTestBase {
    private static final String IDENTITY = GitObjects.formatIdentity(GitObjects.START_TIME);
    private static final String IDENTITY_HEADERS = "author " + IDENTITY + "\ncommitter " + IDENTITY + "\n";

    private final RawObject blob = createBlob("content");
    private final RawObject tree = createTree(Map.of("file", blob));

    @Test
    void storesSubmodulesSymlinksAndEmptyTrees() throws Exception {
        RawObject modules = createBlob("[submodule \"library\"]\n\tpath = library\n\turl = ../library.git\n");
        RawObject absentCommit = createCommit(createBlob("in another repository"));
        RawObject root = createRawTree(
                formatTreeEntry("100644", ".gitmodules", modules)
                        + formatTreeEntry("160000", "library", absentCommit)
                        + formatTreeEntry("120000", "link", blob)
                        + formatTreeEntry("100755", "script", blob),
                modules,
                blob);

        pushRef(MAIN, createCommit(root, createCommit(createTree(Map.of()))));

        assertSurvivesCompaction();
    }

    @Test
    void storesOctopusMergeOfSeveralRoots() throws Exception {
        RawObject[] roots = IntStream.range(0, 70)
                .mapToObj(index -> createCommit(createBlob("root " + index)))
                .toArray(RawObject[]::new);
        RawObject octopus = createCommit(tree, roots);

        pushRef(MAIN, createCommit(tree, octopus, octopus));

        assertSurvivesCompaction();
        new ClientPair(source, readUrl).transferAndCompare(List.of("--depth=3"));
    }

    @Test
    void fetchesAcrossSkewedCommitDates() throws Exception {
        ClientPair clients = new ClientPair(source, readUrl);
        List<RawObject> parents = List.of();

        for (long time : new long[] {4_000_000_000L, 0, GitObjects.START_TIME, 1L << 40, 1}) {
            parents = List.of(createCommit(createTree(Map.of("file", createBlob("at " + time))), parents, time));
            pushRef(MAIN, parents.getFirst());
            clients.transferAndCompare(List.of());
        }
        assertSurvivesCompaction();
    }

    @Test
    void storesSignedCommitsAndNonUtf8Text() throws Exception {
        RawObject signed = createRawCommit(
                tree,
                List.of(),
                IDENTITY_HEADERS
                        + "gpgsig -----BEGIN PGP SIGNATURE-----\n \n parent abcd\n -----END PGP SIGNATURE-----\n\nSigned\n");
        String mergeTag = "mergetag "
                + new String(createTag("v1", signed).getContent(), ISO_8859_1)
                        .strip()
                        .replace("\n", "\n ");
        RawObject latin1 = createRawCommit(
                createTree(Map.of("caf\u00e9/\u00ff\u00fe", blob)),
                List.of(signed),
                IDENTITY_HEADERS.replace("Test", "T\u00e9st") + "encoding ISO-8859-1\n" + mergeTag
                        + "\n\nR\u00e9sum\u00e9\n");

        pushRef(MAIN, latin1);

        assertSurvivesCompaction();
    }

    @Test
    void acceptsHarmlessOldDefects() throws Exception {
        pushRefs(Map.of(
                "refs/heads/zero-padded-mode",
                        createCommit(createRawTree(formatTreeEntry("040000", "directory", tree), tree)),
                "refs/heads/group-writable-mode",
                        createCommit(createRawTree(formatTreeEntry("100664", "file", blob), blob)),
                "refs/heads/long-time-zone", createDefectiveCommit("+0000", "+051800"),
                "refs/heads/bad-time-zone", createDefectiveCommit("+0000", "--700"),
                "refs/heads/no-space-before-date", createDefectiveCommit("> ", ">"),
                "refs/tags/no-tagger", createTag("no-tagger", createCommit(tree), "")));

        assertSurvivesCompaction();
    }

    @ParameterizedTest
    @ValueSource(strings = {".git", ".GIT", ".git.", "git~1", ".git\u00e2\u0080\u008c", "..", ".", "a/b"})
    void refusesDangerousTreeEntry(String name) throws Exception {
        RawObject dangerousTree = createRawTree(formatTreeEntry("40000", name, tree), tree);
        source.setRef(MAIN, createCommit(tree, createCommit(createTree(Map.of("nested", dangerousTree)))));

        assertThat(source.execute("push", writeUrl, MAIN).expectFailure())
                .contains("remote rejected", dangerousTree.getId());

        assertThat(source.listRemoteRefs(readUrl)).isEmpty();
        assertThat(reader.getPoolObjectCount(repository)).isZero();
    }

    private RawObject createDefectiveCommit(String correctText, String defectiveText) {
        return createRawCommit(
                tree, List.of(), IDENTITY_HEADERS.replace(correctText, defectiveText) + "\nOld commit\n");
    }
}
