package dev.packtable.store;

import static dev.packtable.store.StoreFixture.UPSTREAM;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.eclipse.jgit.lib.Constants.OBJECT_ID_LENGTH;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_OFS_DELTA;
import static org.eclipse.jgit.lib.Constants.OBJ_REF_DELTA;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;
import static org.eclipse.jgit.lib.Constants.R_TAGS;

import dev.packtable.store.format.EntryHeader;
import dev.packtable.store.format.Payload;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.ScratchSpace;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.eclipse.jgit.lib.Constants;
import org.junit.jupiter.api.Test;

/**
 * Any pack is either refused as invalid, or stored so that it verifies and can be cloned. {@link #fuzzerTestOneInput} is
 * a Jazzer target; the test runs it on seeded mutations of a valid input.
 */
public final class PackFuzzTest {
    private static final Path SCRATCH_DIRECTORY = Path.of("target", "scratch");
    private static final TestHistory UNUSED_HISTORY = new TestHistory();

    /**
     * The input is a series of records: a type byte, a length byte and content. The target deflates the content and adds
     * the trailer, so that mutations reach the parsers behind the checksums. Type 0 appends its content unchanged.
     */
    public static void fuzzerTestOneInput(byte[] data) throws IOException {
        pushAndVerify(data);
    }

    /** Returns the number of objects that were stored. */
    private static long pushAndVerify(byte[] data) throws IOException {
        List<RefCommand> commands = new ArrayList<>();
        byte[] pack = encodePack(data, commands);
        StoreFixture fixture = new StoreFixture(SCRATCH_DIRECTORY, UNUSED_HISTORY);
        try {
            StoreFixture.pushCommands(fixture.store.open(UPSTREAM), commands, pack);
        } catch (InvalidRequestException e) {
            assertThat(fixture.store.open(UPSTREAM).listRefs("", "")).isEmpty();
            return 0;
        }
        Repository repository = fixture.store.open(UPSTREAM);
        byte[] clone = StoreFixture.fetchPack(repository, StoreFixture.listTips(repository), List.of());
        MaintenanceReport report = fixture.runMaintenance(UPSTREAM, MaintenanceTask.VERIFY);
        assertThat(report.affectedRepositories()).isEmpty();
        assertThat(report.verifiedObjectCount())
                .isEqualTo(ByteBuffer.wrap(clone).getInt(8));
        return report.verifiedObjectCount();
    }

    /** Adds a command to {@code commands} for each whole object. */
    private static byte[] encodePack(byte[] data, List<RefCommand> commands) {
        ByteArrayOutputStream entries = new ByteArrayOutputStream();
        ScratchSpace scratch = new ScratchSpace(SCRATCH_DIRECTORY, StoreFixture.RUNTIME);
        int entryCount = 0;
        int previousOffset = 0;
        for (ByteBuffer input = ByteBuffer.wrap(data); input.remaining() >= 2; entryCount++) {
            int type = input.get() & 7;
            int length = input.get() & 0xff;
            byte[] content = new byte[Math.min(length, input.remaining())];
            input.get(content);
            int offset = entries.size();
            if (type == 0) {
                entries.writeBytes(content);
            } else {
                ObjectId baseId = commands.isEmpty()
                        ? ObjectId.zeroId()
                        : commands.getLast().newId();
                var header = new EntryHeader(
                        type, content.length, offset - previousOffset, type == OBJ_REF_DELTA ? baseId : null);
                entries.writeBytes(ScratchSpace.toArray(header.encode()));
                entries.writeBytes(ScratchSpace.toArray(
                        Payload.deflate(ByteBuffer.wrap(content), scratch).deflated()));
            }
            if (type >= OBJ_COMMIT && type <= OBJ_TAG) {
                ObjectId id = ObjectFormat.SHA_1.computeId(type, ByteBuffer.wrap(content));
                commands.add(new RefCommand(R_TAGS + entryCount, ObjectId.zeroId(), id));
            }
            previousOffset = offset;
        }
        byte[] pack = new byte[12 + entries.size() + OBJECT_ID_LENGTH];
        ByteBuffer output = ByteBuffer.wrap(pack)
                .put(Constants.PACK_SIGNATURE)
                .putInt(2)
                .putInt(entryCount)
                .put(entries.toByteArray());
        output.put(Codecs.createDigest("SHA-1").digest(Arrays.copyOf(pack, output.position())));
        return pack;
    }

    /** A blob, a delta against it, and a tree, a commit and a tag that reach the delta's result. */
    public static byte[] createValidInput() {
        String tree = "100644 file\0"
                + Codecs.encodeId(computeId(OBJ_BLOB, "base text!")).toString(ISO_8859_1);
        String identity = " a <a@example.com> 1 +0000\n";
        String commit = "tree " + computeId(OBJ_TREE, tree).name() + "\nauthor" + identity + "committer" + identity;
        String tag = "object " + computeId(OBJ_COMMIT, commit).name() + "\ntype commit\ntag v1\n";
        String delta = new String(new byte[] {9, 10, (byte) 0x90, 9, 1, '!'}, ISO_8859_1);
        return (encodeRecord(OBJ_BLOB, "base text")
                        + encodeRecord(OBJ_OFS_DELTA, delta)
                        + encodeRecord(OBJ_TREE, tree)
                        + encodeRecord(OBJ_COMMIT, commit)
                        + encodeRecord(OBJ_TAG, tag))
                .getBytes(ISO_8859_1);
    }

    private static String encodeRecord(int type, String content) {
        return "" + (char) type + (char) content.length() + content;
    }

    private static ObjectId computeId(int type, String content) {
        return ObjectFormat.SHA_1.computeId(type, ByteBuffer.wrap(content.getBytes(ISO_8859_1)));
    }

    @Test
    void mutatedInputIsRefusedOrStoredIntact() throws IOException {
        byte[] validInput = createValidInput();
        assertThat(pushAndVerify(validInput)).isEqualTo(5);
        Random random = new Random(1);
        for (int i = 0; i < 500; i++) {
            byte[] input = validInput.clone();
            input[random.nextInt(input.length)] = (byte) random.nextInt();
            fuzzerTestOneInput(input);
        }
    }
}
