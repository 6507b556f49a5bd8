package dev.packtable.system;

import static dev.packtable.system.GitObjects.createBlob;
import static dev.packtable.system.GitObjects.createCommit;
import static dev.packtable.system.GitObjects.createRawTree;
import static dev.packtable.system.GitObjects.createTree;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_OFS_DELTA;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Malformed packs and requests get an error that blames the client, and change nothing. */
class BadInputTest extends ProtocolTestBase {
    private static final int BASE_SIZE = 1 << 16;

    private final RawObject baseBlob = createBlob("b".repeat(BASE_SIZE));
    private final RawObject baseCommit = createCommit(baseBlob);
    private final RawObject blob = createBlob("bbbb!");
    private final RawObject tree = createTree(Map.of("file", blob));
    private final RawObject commit = createCommit(tree, baseCommit);

    @BeforeEach
    void pushBaseCommit() {
        pushRef(MAIN, baseCommit);
    }

    @AfterEach
    void assertNothingChanged() throws Exception {
        source.assertMirroredBy(writeUrl);
        assertThat(reader.getPoolObjectCount(repository)).isEqualTo(3);
        assertAccepted(wire.createRef(TOPIC, commit, createValidPack().build()), TOPIC);
    }

    @Test
    void refusesPackTruncatedAtAnyOffset() throws Exception {
        byte[] pack = createValidPack().build();

        for (int length = pack.length - 1; length >= 0; length -= 3) {
            assertPackRefused(Arrays.copyOf(pack, length));
        }
    }

    @Test
    void refusesPackWithFlippedBitInHeaderEntryOrTrailer() throws Exception {
        byte[] pack = createValidPack().build();

        for (int offset = pack.length - 1; offset >= 0; offset -= 3) {
            byte[] corruptPack = pack.clone();
            corruptPack[offset] ^= (byte) (1 << (offset % 8));
            assertPackRefused(corruptPack);
        }
    }

    @Test
    void refusesWrongObjectCount() throws Exception {
        for (int countError : new int[] {-3, -1, 1, 50_000_000, Integer.MAX_VALUE - 3, -4}) {
            assertPackRefused(createValidPack().buildWithCountError(countError));
        }
    }

    @Test
    void refusesMoreCommitsThanTheHeapHolds() throws Exception {
        PackBuilder pack = createValidPack();
        RawObject tip = commit;
        for (int index = 0; index < 500_000; index++) {
            tip = createCommit(tree, tip);
            pack.add(tip);
        }

        assertRefused(wire.createRef(TOPIC, tip, pack.build()));
    }

    @Test
    void refusesDeeplyNestedTags() throws Exception {
        PackBuilder pack = createValidPack();
        RawObject tag = commit;
        for (int depth = 1; depth <= 101; depth++) {
            tag = GitObjects.createTag("nested", tag);
            pack.add(tag);
        }

        assertRefused(wire.createRef("refs/tags/nested", tag, pack.build()));
    }

    @Test
    void refusesBadDelta() throws Exception {
        byte[] validDelta = PackBuilder.encodeDelta(BASE_SIZE, 4, "!");
        List<byte[]> deltas = List.of(
                PackBuilder.encodeDelta(BASE_SIZE - 1, 4, "!"),
                PackBuilder.encodeDelta(BASE_SIZE, BASE_SIZE + 1, "!"),
                Arrays.copyOf(validDelta, validDelta.length - 1),
                Arrays.copyOf(validDelta, validDelta.length - 2),
                Arrays.copyOf(validDelta, validDelta.length + 1),
                new byte[0]);

        for (byte[] delta : deltas) {
            assertPackRefused(createValidPack().addRefDelta(baseBlob, delta).build());
        }
    }

    @Test
    void refusesOffsetDeltaWithoutEntryAtItsBaseOffset() throws Exception {
        byte[] delta = PackBuilder.encodeDelta(5, 4, "?");

        for (byte[] distance : List.of(new byte[] {0}, new byte[] {1}, new byte[] {-1, -1, 127})) {
            assertPackRefused(createValidPack()
                    .addEntry(OBJ_OFS_DELTA, delta.length, distance, delta)
                    .build());
        }
    }

    @Test
    void refusesDeltaCycle() throws Exception {
        assertPackRefused(new PackBuilder()
                .add(commit, tree)
                .addRefDelta(createBlob("bbbb?"), PackBuilder.encodeDelta(5, 4, "!"))
                .addRefDelta(blob, PackBuilder.encodeDelta(5, 4, "?"))
                .build());
        assertPackRefused(new PackBuilder()
                .add(commit, tree)
                .addRefDelta(blob, PackBuilder.encodeDelta(5, 5, ""))
                .build());
    }

    @Test
    void refusesDecompressionBomb() throws Exception {
        byte[] zeros = new byte[(TestCluster.FRONTEND_HEAP_MIB + 16) << 20];
        byte[] deltaOf128GiB = PackBuilder.encodeRepeatingDelta(BASE_SIZE, BASE_SIZE, 1 << 21, "");

        assertPackRefused(
                createValidPack().addEntry(OBJ_BLOB, 10, new byte[0], zeros).build());
        assertPackRefused(createValidPack()
                .addEntry(OBJ_TREE, zeros.length, new byte[0], zeros)
                .build());
        assertPackRefused(createValidPack()
                .addEntry(OBJ_BLOB, 1L << 50, new byte[0], new byte[10])
                .build());
        assertPackRefused(createValidPack().addRefDelta(baseBlob, deltaOf128GiB).build());
    }

    @Test
    void refusesMissingMistypedOrMalformedObject() throws Exception {
        RawObject treeWithBlobAsSubtree = createRawTree(GitObjects.formatTreeEntry("40000", "directory", baseBlob));
        RawObject treeWithTreeAsFile = createRawTree(GitObjects.formatTreeEntry("100644", "file", tree));

        assertPackRefused(new PackBuilder().add(commit, tree).build());
        assertPackRefused(
                createValidPack().addEntry(5, 1, new byte[0], new byte[1]).build());
        for (RawObject badTree :
                List.of(treeWithBlobAsSubtree, treeWithTreeAsFile, createRawTree("100644 truncated\0abc"))) {
            RawObject tip = createCommit(badTree, commit);
            assertRefused(wire.createRef(
                    TOPIC, tip, createValidPack().add(tip, badTree).build()));
        }
        for (RawObject badCommit : List.of(
                createCommit(tree, baseBlob),
                createCommit(baseBlob, List.of(), 0),
                new RawObject(OBJ_COMMIT, new byte[10], List.of()))) {
            assertRefused(wire.createRef(
                    TOPIC, badCommit, createValidPack().add(badCommit).build()));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {WireClient.UPLOAD_PACK, WireClient.RECEIVE_PACK})
    void refusesMalformedPktLine(String service) throws Exception {
        for (String body : List.of(
                "zzzz",
                "00",
                "0003",
                "-001",
                "ffffwant",
                "0032want 1234",
                WireClient.encodeLine("unknown command") + WireClient.FLUSH)) {
            assertRefused(wire.post(service, body.getBytes(ISO_8859_1)));
        }
    }

    @Test
    void refusesMalformedFetchArgument() throws Exception {
        for (String argument : List.of(
                "want 1234",
                "have " + "z".repeat(40),
                "shallow x",
                "deepen -1",
                "deepen 99999999999",
                "deepen-not absent")) {
            assertRefused(wire.fetch("want " + baseCommit.getId(), argument, "done"));
        }
    }

    private PackBuilder createValidPack() {
        return new PackBuilder().add(commit, tree, blob);
    }

    private void assertPackRefused(byte[] pack) throws Exception {
        assertRefused(wire.createRef(TOPIC, commit, pack));
    }
}
