package dev.packtable.frontend.browse;

import dev.packtable.store.BulkReader;
import dev.packtable.store.ObjectId;
import dev.packtable.store.TreeEntry;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@code git diff}. Its list of files, with the renames, is cached, so that a later page costs only its own patches.
 * Not thread-safe.
 */
public final class CommitDiff {
    /** {@code maxPathCount} limits the changed files and directories. The page has up to {@code pageSize} files from the index {@code start}. */
    public record Options(
            String path, int maxPathCount, int start, int pageSize, boolean ignoresWhitespace, boolean needsText) {}

    private record ChangesKey(TreeEntry oldRoot, TreeEntry newRoot, String path, int maxPathCount)
            implements BulkReader.CacheKey<TreeDiff> {
        @Override
        public int getSizeBytes(TreeDiff value) {
            return path.length()
                    + value.changes().stream()
                            .mapToInt(change ->
                                    change.getSizeBytes() + change.oldPath().length())
                            .sum();
        }
    }

    private final StoreObjectReader reader;
    private final PatchFormatter formatter;
    private final TreeDiff diff;
    private final Options options;

    /** Compares {@code commit} with {@code base}, or with an empty tree if {@code base} is null. */
    public CommitDiff(RepositoryBrowser browser, @Nullable ObjectId base, ObjectId commit, Options options)
            throws IOException {
        this.options = options;
        reader = browser.getReader();
        formatter = new PatchFormatter(reader, options.ignoresWhitespace(), options.needsText());
        ChangesKey key = new ChangesKey(
                base == null ? TreeEntry.ABSENT : browser.readRoot(base),
                browser.readRoot(commit),
                options.path(),
                options.maxPathCount());
        TreeDiff changes = browser.getBulkReader().findCached(key);
        if (changes == null) {
            TreeDiff paths = TreeDiff.compute(reader, key.oldRoot(), key.newRoot(), key.path(), key.maxPathCount());
            // Renames shift the indexes, so this is only most of the page.
            List<PathChange> page = paths.changes().stream()
                    .skip(options.start())
                    .limit(options.pageSize())
                    .toList();
            changes = new TreeDiff(Renames.detectRenames(reader, paths.changes(), page), paths.isTruncated());
            browser.getBulkReader().addToCache(key, changes);
        }
        diff = changes;
    }

    public boolean isTruncated() {
        return diff.isTruncated();
    }

    public Patches readPatches() {
        return new Patches(options.start(), options.pageSize());
    }

    /** Computes each patch as it is consumed, so that only one is in memory. */
    public final class Patches implements Iterator<FilePatch> {
        private final int limit;
        private int index;
        private int prefetchedEnd;
        private int returnedCount;
        private @Nullable FilePatch nextPatch;

        private Patches(int start, int limit) {
            this.limit = limit;
            index = start;
        }

        @Override
        public boolean hasNext() {
            List<PathChange> changes = diff.changes();
            while (nextPatch == null && returnedCount < limit && index < changes.size()) {
                if (index >= prefetchedEnd) {
                    prefetchedEnd = Math.min(changes.size(), index + limit);
                    reader.preloadObjects(changes.subList(index, prefetchedEnd).stream()
                            .flatMap(PathChange::streamEntries)
                            .filter(TreeEntry::isBlob)
                            .map(TreeEntry::id));
                }
                FilePatch patch = formatter.formatPatch(changes.get(index++));
                nextPatch = patch.isEmpty() ? null : patch;
            }
            return nextPatch != null;
        }

        @Override
        public FilePatch next() {
            FilePatch patch = hasNext() ? nextPatch : null;
            if (patch == null) {
                throw new NoSuchElementException();
            }
            nextPatch = null;
            returnedCount++;
            return patch;
        }

        /** Returns the {@code start} of the next page, after the last patch of this one. */
        public OptionalInt getNextIndex() {
            return index < diff.changes().size() ? OptionalInt.of(index) : OptionalInt.empty();
        }
    }
}
