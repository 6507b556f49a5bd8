package dev.packtable.frontend.browse;

import static java.util.Objects.requireNonNull;

import dev.packtable.store.GitObject;
import dev.packtable.store.ObjectId;
import dev.packtable.store.RequestMemory;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/** Reads and parses trees in parallel, into the shared cache. It keeps its last batch, which the cache may evict. Not thread-safe. */
final class TreeBatch {
    static final int MAX_LEVEL_TREE_COUNT = 4_096;

    private static final int MAX_BATCH_BYTES = 8 << 20;
    private static final int SLICE_TREE_COUNT = 128;
    private static final int TREE_OVERHEAD_BYTES = 200;

    private final RepositoryBrowser browser;
    private final AtomicLong reservedBytes = new AtomicLong();
    private final AtomicInteger entryCount = new AtomicInteger();
    private Map<ObjectId, ParsedTree> trees = Map.of();

    TreeBatch(RepositoryBrowser browser) {
        this.browser = browser;
    }

    /** Returns null unless the last batch or the cache has the tree. */
    @Nullable
    ParsedTree findTree(ObjectId id) {
        ParsedTree tree = trees.get(id);
        return tree != null ? tree : browser.getBulkReader().findCached(new ParsedTree.Key(id));
    }

    /**
     * Returns the first of {@code ids}. It also reads the others, and then the missing subtrees level by level, until the batch is full or has
     * {@code maxEntryCount} entries.
     */
    ParsedTree readTrees(List<ObjectId> ids, int maxEntryCount) {
        trees = new ConcurrentHashMap<>(ids.size());
        RequestMemory.releaseMemory(reservedBytes.getAndSet(0));
        entryCount.set(0);
        ObjectId requiredId = ids.getFirst();
        for (List<ObjectId> level = ids; !level.isEmpty(); level = listMissingSubtrees(level, maxEntryCount)) {
            browser.getWorkers().forEachSlice(level, SLICE_TREE_COUNT, slice -> loadSlice(slice, requiredId));
        }
        return requireNonNull(trees.get(requiredId));
    }

    private List<ObjectId> listMissingSubtrees(List<ObjectId> level, int maxEntryCount) {
        Set<ObjectId> missing = new LinkedHashSet<>();
        // A tree has at least one entry.
        int maxCount = isFull() ? 0 : Math.min(MAX_LEVEL_TREE_COUNT, maxEntryCount - entryCount.get());
        for (ObjectId id : level) {
            ParsedTree tree = trees.get(id);
            for (int i = 0; tree != null && i < tree.getEntryCount() && missing.size() < maxCount; i++) {
                if (tree.isTree(i) && findTree(tree.getId(i)) == null) {
                    missing.add(tree.getId(i));
                }
            }
        }
        return List.copyOf(missing);
    }

    private @Nullable Runnable loadSlice(List<ObjectId> ids, ObjectId requiredId) {
        if (isFull() && !ids.getFirst().equals(requiredId)) {
            return null;
        }
        Map<ObjectId, GitObject> objects = browser.getReader().findObjects(ids);
        browser.getWorkers().loadObjects(objects.values());
        return () -> {
            for (ObjectId id : ids) {
                if (id.equals(requiredId) || !isFull()) {
                    readTree(
                            id,
                            requireNonNull(objects.get(id), "a tree is missing; run verify"),
                            id.equals(requiredId));
                }
            }
        };
    }

    private boolean isFull() {
        return reservedBytes.get() >= MAX_BATCH_BYTES;
    }

    private void readTree(ObjectId id, GitObject object, boolean isRequired) {
        // The size of an open object is known without another read.
        try (InputStream content = object.openStream()) {
            long sizeBytes = TREE_OVERHEAD_BYTES + ParsedTree.HEAP_BYTES_PER_CONTENT_BYTE * object.getSize();
            if (isRequired || sizeBytes <= MAX_BATCH_BYTES) {
                RequestMemory.reserveMemory(sizeBytes);
                reservedBytes.addAndGet(sizeBytes);
                byte[] bytes = new byte[Math.toIntExact(object.getSize())];
                IOUtils.readFully(content, bytes);
                ParsedTree tree = ParsedTree.parse(bytes, id.getFormat());
                trees.put(id, tree);
                entryCount.addAndGet(tree.getEntryCount());
                browser.getBulkReader().addToCache(new ParsedTree.Key(id), tree);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
