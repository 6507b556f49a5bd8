package dev.packtable.chaos.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.packtable.chaos.record.RefChange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.CommitBuilder;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.PersonIdent;
import org.eclipse.jgit.lib.TreeFormatter;
import org.jspecify.annotations.Nullable;

/**
 * A commit that changes one to three files. Immutable. Each object that it introduces is unique, so a repository reaches
 * such an object only if it reaches the commit.
 */
public final class GeneratedCommit {
    /** Occurs verbatim in the pack entry of each large blob, so that a fault can find chunk bytes. */
    public static final String CHUNK_MARKER = "packtable-chaos-marker";

    public static final int DEFAULT_TEXT_BLOB_BYTES = 1024;

    static final int MIN_LARGE_BLOB_BYTES = 140 << 10;

    /** The parent of root commits. Its ID is the zero ID. */
    static final GeneratedCommit NONE = new GeneratedCommit();

    private static final int FILE_COUNT = 12;
    private static final int BLOBS_PER_LARGE_BLOB = 100;
    private static final PersonIdent AUTHOR =
            new PersonIdent("Chaos", "chaos@example.com", Instant.ofEpochSecond(1_700_000_000), ZoneOffset.UTC);

    /** {@code base} is the previous version of the same path. */
    record NewObject(RawObject object, @Nullable RawObject base) {}

    final String id;
    final GeneratedCommit parent;
    final List<NewObject> newObjects = new ArrayList<>();
    private final SortedMap<String, RawObject> files = new TreeMap<>();
    private final @Nullable RawObject tree;

    private GeneratedCommit() {
        id = RefChange.ZERO_ID;
        parent = this;
        tree = null;
    }

    GeneratedCommit(GeneratedCommit parent, RandomGenerator random) {
        this(parent, DEFAULT_TEXT_BLOB_BYTES, random);
    }

    GeneratedCommit(GeneratedCommit parent, int textBlobBytes, RandomGenerator random) {
        this.parent = parent;
        files.putAll(parent.files);
        for (int fileIndex :
                random.ints(random.nextInt(1, 4), 0, FILE_COUNT).distinct().toArray()) {
            String path = "file-" + fileIndex;
            RawObject blob = new RawObject(OBJ_BLOB, generateContent(files.get(path), textBlobBytes, random));
            newObjects.add(new NewObject(blob, files.put(path, blob)));
        }
        TreeFormatter entries = new TreeFormatter();
        files.forEach((path, blob) -> entries.append(path, FileMode.REGULAR_FILE, blob.id));
        tree = new RawObject(OBJ_TREE, entries.toByteArray());
        RawObject commit = encodeCommit(tree, parent);
        newObjects.add(new NewObject(tree, parent.tree));
        newObjects.add(new NewObject(commit, null));
        id = commit.id.name();
    }

    SortedMap<String, RawObject> getFiles() {
        return Collections.unmodifiableSortedMap(files);
    }

    /** Returns this commit and its ancestors, newest first. */
    Stream<GeneratedCommit> streamAncestry() {
        return Stream.iterate(this, commit -> commit != NONE, commit -> commit.parent);
    }

    /** Returns incompressible bytes with {@link #CHUNK_MARKER} in the middle if they are too many to be stored inline. */
    static byte[] generateBinary(int sizeBytes, RandomGenerator random) {
        byte[] content = new byte[sizeBytes];
        random.nextBytes(content);
        if (sizeBytes >= MIN_LARGE_BLOB_BYTES) {
            ByteBuffer.wrap(content).put(sizeBytes / 2, CHUNK_MARKER.getBytes(US_ASCII));
        }
        return content;
    }

    static RawObject encodeCommit(RawObject tree, GeneratedCommit parent) {
        CommitBuilder builder = new CommitBuilder();
        builder.setTreeId(tree.id);
        builder.setAuthor(AUTHOR);
        builder.setCommitter(AUTHOR);
        if (parent != NONE) {
            builder.setParentId(ObjectId.fromString(parent.id));
        }
        try {
            return new RawObject(OBJ_COMMIT, builder.build());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static byte[] generateContent(@Nullable RawObject previous, int textBlobBytes, RandomGenerator random) {
        if (random.nextInt(BLOBS_PER_LARGE_BLOB) == 0) {
            return generateBinary(random.nextInt(MIN_LARGE_BLOB_BYTES, 2 * MIN_LARGE_BLOB_BYTES), random);
        }
        byte[] content = previous != null && previous.content.length == textBlobBytes
                ? previous.content.clone()
                : HexFormat.of()
                        .formatHex(generateBinary(textBlobBytes / 2, random))
                        .getBytes(US_ASCII);
        byte[] nonce = HexFormat.of().toHexDigits(random.nextLong()).getBytes(US_ASCII);
        return ByteBuffer.wrap(content)
                .put(random.nextInt(textBlobBytes - nonce.length), nonce)
                .array();
    }
}
