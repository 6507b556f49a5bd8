package dev.packtable.store.graph;

import dev.packtable.store.ObjectId;
import dev.packtable.store.TreeCursor;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.support.ScratchSpace;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Compares pairs of trees level by level, for {@link TreeWalker#compareTrees}. Serves one call. Not thread-safe. It reads only
 * the trees that differ, and looks up only the entries that differ.
 */
final class TreeComparison {
    private static final int PAIR_BATCH_SIZE = 256;
    private static final int MAX_REPLACEMENT_COUNT = 50_000;
    private static final int ABSENT = -1;

    /** Two entries at one path. At least one exists. */
    private record Change(
            @Nullable ObjectId addedId, @Nullable ObjectId removedId, boolean isTree) {}

    private final ObjectLoader loader;
    private final BiFunction<List<ObjectId>, List<Integer>, Map<ObjectId, NumberedObject>> resolver;
    private final RoaringBitmap added = new RoaringBitmap();
    private final RoaringBitmap removed = new RoaringBitmap();
    private final Int2IntMap removedByAdded = new Int2IntOpenHashMap();

    /** {@code resolver} returns the live objects among some IDs, and is also given the trees that list them. */
    TreeComparison(
            ObjectLoader loader, BiFunction<List<ObjectId>, List<Integer>, Map<ObjectId, NumberedObject>> resolver) {
        this.loader = loader;
        this.resolver = resolver;
    }

    TreeDifference compareTrees(List<TreePair> roots, int levelCount) {
        List<TreePair> changedRoots = new ArrayList<>();
        roots.stream()
                .filter(pair -> pair.tree() != pair.counterpart())
                .forEach(pair -> addChange(pair.tree(), pair.counterpart(), /* isTree= */ true, changedRoots));
        if (levelCount > 1 && !changedRoots.isEmpty()) {
            loader.loadTipIndex();
        }
        TreeLevels.visitLevels(
                changedRoots, levelCount - 1, PAIR_BATCH_SIZE, (pairs, _, nextLevel) -> compareBatch(pairs, nextLevel));
        return new TreeDifference(added, removed, removedByAdded);
    }

    private void compareBatch(List<TreePair> pairs, List<TreePair> nextLevel) {
        List<Integer> trees = pairs.stream()
                .flatMap(pair -> Stream.of(pair.tree(), pair.counterpart()))
                .filter(tree -> tree != ABSENT)
                .distinct()
                .toList();
        loader.loadObjects(trees);
        List<Change> changes = new ArrayList<>();
        pairs.forEach(pair -> listChanges(readTree(pair.tree()), readTree(pair.counterpart()), changes));
        Map<ObjectId, NumberedObject> objects = resolver.apply(
                changes.stream()
                        .flatMap(change -> Stream.of(change.addedId(), change.removedId()))
                        .filter(Objects::nonNull)
                        .toList(),
                trees);
        for (Change change : changes) {
            addChange(
                    getNumber(change.addedId(), objects),
                    getNumber(change.removedId(), objects),
                    change.isTree(),
                    nextLevel);
        }
    }

    /** One comparison of a tree is enough, since its counterpart reaches whatever that comparison leaves out. */
    private void addChange(int addedNumber, int removedNumber, boolean isTree, List<TreePair> nextLevel) {
        boolean isFirstAddition = addedNumber != ABSENT && added.checkedAdd(addedNumber);
        boolean isFirstRemoval = removedNumber != ABSENT && removed.checkedAdd(removedNumber);
        if (isFirstAddition && removedNumber != ABSENT && removedByAdded.size() < MAX_REPLACEMENT_COUNT) {
            removedByAdded.put(addedNumber, removedNumber);
        }
        if (isTree && (addedNumber == ABSENT ? isFirstRemoval : isFirstAddition)) {
            nextLevel.add(new TreePair(addedNumber, removedNumber));
        }
    }

    private static void listChanges(TreeCursor tree, TreeCursor counterpart, List<Change> changes) {
        while (tree.hasEntry() || counterpart.hasEntry()) {
            boolean isSame = counterpart.hasEntry() && tree.hasSameEntry(counterpart);
            int order = isSame ? 0 : tree.compareName(counterpart);
            if (!isSame) {
                ObjectId addedId = order <= 0 && !tree.isGitlink() ? tree.getId() : null;
                ObjectId removedId = order >= 0 && !counterpart.isGitlink() ? counterpart.getId() : null;
                if (!Objects.equals(addedId, removedId)) {
                    changes.add(new Change(addedId, removedId, (order <= 0 ? tree : counterpart).isTree()));
                }
            }
            if (order <= 0) {
                tree.advance();
            }
            if (order >= 0) {
                counterpart.advance();
            }
        }
    }

    private int getNumber(@Nullable ObjectId id, Map<ObjectId, NumberedObject> objects) {
        if (id == null) {
            return ABSENT;
        }
        NumberedObject object = objects.get(id);
        if (object == null) {
            throw loader.createIndexMissError(id);
        }
        return object.number();
    }

    private TreeCursor readTree(int number) {
        return new TreeCursor(
                number == ABSENT ? new byte[0] : ScratchSpace.toArray(loader.readContent(number)),
                loader.getObjectFormat());
    }
}
