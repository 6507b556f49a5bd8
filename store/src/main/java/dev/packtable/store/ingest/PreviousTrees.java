package dev.packtable.store.ingest;

import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.packtable.store.ObjectId;
import dev.packtable.store.TreeCursor;
import dev.packtable.store.format.ContentReader;
import dev.packtable.store.format.ObjectHasher;
import dev.packtable.store.layout.SpooledPack;
import dev.packtable.store.runtime.Threshold;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Reconstructs, without a read, the trees that a small thin pack replaces and does not name as delta bases. Not thread-safe. Git sends a
 * tree of few entries whole, and a path can have many of those in a row. It also gives a base to only one of the paths that end alike. See journal/ranged-reads.md.
 *
 * <p>In a copy of such a tree, each pushed child is replaced by the base of its delta or by its own reconstruction, or else omitted. A
 * copy is found only by its ID, so a wrong one is never used.
 */
final class PreviousTrees {
    private static final int MAX_TOTAL_BYTES = 256 << 10;
    private static final int MAX_DEPTH = 32;

    private final PackIndex packIndex;
    private final SpooledPack pack;
    private final ThinBases bases;
    private final ContentReader reader;
    private final Int2ObjectMap<Optional<ObjectId>> previousIdsByEntry = new Int2ObjectOpenHashMap<>();
    private final Map<ObjectId, byte[]> treesById = new HashMap<>();
    private int remainingBytes = MAX_TOTAL_BYTES;

    PreviousTrees(PackIndex packIndex, ThinBases bases, ContentReader reader) {
        this.packIndex = packIndex;
        this.bases = bases;
        this.reader = reader;
        pack = packIndex.getPack();
    }

    /** Returns the content of the tree {@code id}, if that is the reconstruction for the pushed tree {@code entry} or its children. */
    byte @Nullable [] findTree(ObjectId id, int entry) {
        if (entry >= 0
                && !bases.isEmpty()
                && !pack.getRuntime().exceeds(Threshold.INLINE_PUSH_OBJECT_COUNT, pack.getEntryCount())) {
            findPreviousId(entry, 0);
        }
        return treesById.get(id);
    }

    private Optional<ObjectId> findPreviousId(int entry, int depth) {
        Optional<ObjectId> id = previousIdsByEntry.get(entry);
        if (id == null) {
            id = bases.findChainBaseId(entry).or(() -> reconstructTree(entry, depth));
            previousIdsByEntry.put(entry, id);
        }
        return id;
    }

    private Optional<ObjectId> reconstructTree(int entry, int depth) {
        if (pack.getType(entry) != OBJ_TREE || pack.getObjectSize(entry) > remainingBytes || depth == MAX_DEPTH) {
            return Optional.empty();
        }
        remainingBytes -= pack.getObjectSize(entry);
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        for (TreeCursor cursor = new TreeCursor(reader.readBytes(entry), pack.getObjectFormat());
                cursor.hasEntry();
                cursor.advance()) {
            int child = cursor.isGitlink() ? PackIndex.NOT_FOUND : packIndex.findEntry(cursor.getId());
            ObjectId childId = child == PackIndex.NOT_FOUND
                    ? cursor.getId()
                    : findPreviousId(child, depth + 1).orElse(null);
            if (childId != null) {
                cursor.copyEntry(childId, output);
            }
        }
        if (output.size() == 0) {
            return Optional.empty();
        }
        byte[] tree = output.toByteArray();
        ObjectId id = ObjectHasher.DEFAULT.computeId(pack.getObjectFormat(), OBJ_TREE, ByteBuffer.wrap(tree));
        treesById.put(id, tree);
        return Optional.of(id);
    }
}
