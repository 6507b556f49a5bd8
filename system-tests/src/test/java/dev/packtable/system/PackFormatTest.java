package dev.packtable.system;

import static dev.packtable.system.GitObjects.createBlob;
import static dev.packtable.system.GitObjects.createCommit;
import static dev.packtable.system.GitObjects.createRandomBlob;
import static dev.packtable.system.GitObjects.createRawCommit;
import static dev.packtable.system.GitObjects.createTag;
import static dev.packtable.system.GitObjects.createTree;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Every pack that {@code git index-pack --fix-thin} accepts. */
@Tag("both-formats")
class PackFormatTest extends ProtocolTestBase {
    @Test
    void acceptsThinPack() throws Exception {
        RawObject base = createBlob("base content");
        RawObject parent = createCommit(base);
        pushRef(MAIN, parent);
        RawObject tree = createTree(Map.of("file", createBlob("base content, extended")));
        RawObject commit = createCommit(tree, parent);

        pushPack(
                commit,
                new PackBuilder().add(commit, tree).addRefDelta(base, PackBuilder.encodeDelta(12, 12, ", extended")));

        assertThat(source.cloneFrom(readUrl, "--depth=1", "--branch=topic")
                        .directory()
                        .resolve("file"))
                .hasContent("base content, extended");
        assertSurvivesCompaction();
    }

    @Test
    void acceptsDeltaThatPrecedesItsBase() throws Exception {
        RawObject base = createBlob("base content");
        RawObject tree = createTree(Map.of("base", base, "derived", createBlob("base!")));
        RawObject commit = createCommit(tree);

        pushPack(
                commit,
                new PackBuilder()
                        .addRefDelta(base, PackBuilder.encodeDelta(12, 4, "!"))
                        .add(tree, base, commit));

        assertSurvivesCompaction();
    }

    @Test
    void acceptsRepeatedAndUnreachableObjects() throws Exception {
        RawObject blob = createBlob("");
        RawObject tree = createTree(Map.of("file", blob));
        RawObject commit = createCommit(tree);

        pushPack(commit, new PackBuilder().add(commit, blob, tree, blob, createBlob("unreachable")));

        source.assertMirroredBy(readUrl);
    }

    @Test
    void acceptsLongDeltaChainThroughUnreachableBases() throws Exception {
        int chainLength = 5000;
        PackBuilder pack = new PackBuilder().add(createBlob("x"));
        Map<String, RawObject> files = new HashMap<>();
        for (int size = 2; size <= chainLength; size++) {
            pack.addDeltaOnPrevious(PackBuilder.encodeDelta(size - 1, size - 1, "x"));
            if (size > 100) {
                files.put("file-" + size, createBlob("x".repeat(size)));
            }
        }
        RawObject tree = createTree(files);
        RawObject commit = createCommit(tree);

        pushPack(commit, pack.add(tree, commit));

        assertSurvivesCompaction();
    }

    @Test
    void acceptsObjectsOfEveryTypeLargerThanChunk() throws Exception {
        RawObject blob = createRandomBlob(9 << 20);
        RawObject smallBlob = createBlob("small");
        String text = HexFormat.of().formatHex(blob.getContent(), 0, 2 << 20);
        Map<String, RawObject> files = new HashMap<>(Map.of("large", blob));
        for (int offset = 0; offset + 200 < text.length(); offset += 200) {
            files.put(text.substring(offset, offset + 200), smallBlob);
        }
        String identity = GitObjects.formatIdentity(GitObjects.START_TIME);
        RawObject commit = createRawCommit(
                createTree(files), List.of(), "author " + identity + "\ncommitter " + identity + "\n\n" + text);

        pushRefs(Map.of(MAIN, commit, "refs/tags/v1", createTag("v1", commit, "tagger " + identity + "\n\n" + text)));

        assertSurvivesCompaction();
    }

    /** Pushes a pack, after checking that stock git accepts it too. */
    private void pushPack(RawObject tip, PackBuilder builder) throws Exception {
        byte[] pack = builder.build();
        source.executeWithInput(pack, "index-pack", "--stdin", "--fix-thin").expectSuccess();
        source.run("update-ref", TOPIC, tip.getId());
        assertAccepted(wire.createRef(TOPIC, tip, pack), TOPIC);
    }
}
