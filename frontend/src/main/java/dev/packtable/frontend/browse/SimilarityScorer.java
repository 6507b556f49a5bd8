package dev.packtable.frontend.browse;

import dev.packtable.store.GitObject;
import dev.packtable.store.RequestCancellation;
import dev.packtable.store.TreeEntry;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Computes git's similarity scores for one rename detection, and bounds their cost. Not thread-safe. */
final class SimilarityScorer {
    static final int MAX_SCORE = 60_000;
    static final int MIN_RENAME_SCORE = MAX_SCORE / 2;

    private static final long MAX_HASHED_BYTES = 256 << 20;
    private static final long MAX_SIGNATURE_BYTES = 16 << 20;
    private static final long MAX_COMPARED_SIGNATURE_BYTES = 4L << 30;

    /** A score is unknown, because computing it would exceed a limit. */
    static final class LimitException extends Exception {}

    private final StoreObjectReader reader;
    private final BiPredicate<String, GitObject> isBinary;
    private final Map<String, GitObject> blobsByPath = new HashMap<>();
    private final Map<String, SimilaritySignature> signaturesByPath = new HashMap<>();
    private @Nullable SpanTable table;
    private long hashedBytes;
    private long signatureBytes;
    private long comparedBytes;

    /** {@code isBinary} takes a path and its blob. */
    SimilarityScorer(StoreObjectReader reader, BiPredicate<String, GitObject> isBinary) {
        this.reader = reader;
        this.isBinary = isBinary;
    }

    /** Returns 0 without reading the files if their types or sizes rule out {@link #MIN_RENAME_SCORE}. */
    int computeScore(PathChange deletion, PathChange addition) throws IOException, LimitException {
        if (!deletion.oldEntry().isRegularFile() || !addition.newEntry().isRegularFile()) {
            return 0;
        }
        GitObject oldBlob = getBlob(deletion.oldPath(), deletion.oldEntry());
        GitObject newBlob = getBlob(addition.newPath(), addition.newEntry());
        long maxBytes = Math.max(oldBlob.getSize(), newBlob.getSize());
        if (maxBytes == 0 || maxBytes > 2 * Math.min(oldBlob.getSize(), newBlob.getSize())) {
            return 0;
        }
        RequestCancellation.checkCancelled();
        SimilaritySignature oldSignature = getSignature(deletion.oldPath(), oldBlob);
        SimilaritySignature newSignature = getSignature(addition.newPath(), newBlob);
        comparedBytes += oldSignature.getSizeBytes() + newSignature.getSizeBytes();
        if (comparedBytes > MAX_COMPARED_SIGNATURE_BYTES) {
            throw new LimitException();
        }
        return (int) (getTable().countCommonBytes(oldSignature, newSignature) * MAX_SCORE / maxBytes);
    }

    private SpanTable getTable() {
        if (table == null) {
            table = new SpanTable();
        }
        return table;
    }

    private GitObject getBlob(String path, TreeEntry entry) {
        return blobsByPath.computeIfAbsent(path, _ -> reader.getObject(entry.id()));
    }

    private SimilaritySignature getSignature(String path, GitObject blob) throws IOException, LimitException {
        SimilaritySignature signature = signaturesByPath.get(path);
        if (signature == null) {
            hashedBytes += blob.getSize();
            if (hashedBytes > MAX_HASHED_BYTES || signatureBytes > MAX_SIGNATURE_BYTES) {
                throw new LimitException();
            }
            signature = getTable().computeSignature(blob, isBinary.test(path, blob));
            signatureBytes += signature.getSizeBytes();
            reader.reserveWorkingMemory(SpanTable.HEAP_BYTES + signatureBytes);
            signaturesByPath.put(path, signature);
        }
        return signature;
    }
}
