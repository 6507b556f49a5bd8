package dev.packtable.frontend.browse;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.packtable.store.GitObject;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.treewalk.CanonicalTreeParser;
import org.jspecify.annotations.Nullable;

/**
 * Visits a tree and everything under it in pre-order, like JGit's {@code TreeWalk}, but looks up the objects of the next
 * several hundred entries at once. Not thread-safe.
 */
final class BatchedTreeWalk {
    private static final int BATCH_SIZE = 512;
    private static final int ENTRY_OVERHEAD_BYTES = 128;

    /** {@code path} is a byte string. {@code object} is null for a submodule, and inside this class also before the lookup. */
    record Entry(
            String path,
            FileMode mode,
            ObjectId id,
            @Nullable GitObject object) {
        private boolean needsLookup() {
            return object == null && mode.getObjectType() != OBJ_COMMIT;
        }

        private int getSizeBytes() {
            return ENTRY_OVERHEAD_BYTES + path.length();
        }
    }

    private final StoreObjectReader reader;
    private final Deque<Entry> pending = new ArrayDeque<>();
    /** The memory reserved for entries that have since been visited, which new entries can use. */
    private int spareBytes;

    BatchedTreeWalk(StoreObjectReader reader, String rootPath, ObjectId treeId) {
        this.reader = reader;
        pending.add(new Entry(rootPath, FileMode.TREE, treeId, null));
    }

    /** Returns null at the end. */
    @Nullable
    Entry readNextEntry() throws IOException {
        if (pending.isEmpty()) {
            return null;
        }
        if (pending.getFirst().needsLookup()) {
            lookUpBatch();
        }
        spareBytes += pending.getFirst().getSizeBytes();
        return pending.removeFirst();
    }

    /** Looks up the first entries, and inserts each tree's children after it. */
    private void lookUpBatch() throws IOException {
        List<Entry> batch = new ArrayList<>();
        while (batch.size() < BATCH_SIZE && !pending.isEmpty()) {
            batch.add(pending.removeFirst());
        }
        Map<ObjectId, GitObject> objects = reader.findObjects(
                batch.stream().filter(Entry::needsLookup).map(Entry::id).toList());
        for (Entry entry : batch.reversed()) {
            GitObject object = entry.object();
            if (entry.needsLookup()) {
                object = requireNonNull(objects.get(entry.id()), entry.id()::name);
                if (object.getType() == OBJ_TREE) {
                    listChildren(entry.path(), object).reversed().forEach(pending::addFirst);
                }
            }
            pending.addFirst(new Entry(entry.path(), entry.mode(), entry.id(), object));
        }
    }

    private List<Entry> listChildren(String path, GitObject tree) throws IOException {
        CanonicalTreeParser parser = new CanonicalTreeParser();
        try (InputStream content = tree.openStream()) {
            parser.reset(content.readAllBytes());
        }
        List<Entry> children = new ArrayList<>();
        for (; !parser.eof(); parser.next(1)) {
            children.add(new Entry(
                    path + "/" + new String(parser.getEntryPathBuffer(), 0, parser.getEntryPathLength(), ISO_8859_1),
                    parser.getEntryFileMode(),
                    parser.getEntryObjectId(),
                    null));
            spareBytes -= children.getLast().getSizeBytes();
            if (spareBytes < 0) {
                reader.reserveMemory(-spareBytes);
                spareBytes = 0;
            }
        }
        return children;
    }
}
