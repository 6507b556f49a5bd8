package dev.packtable.store.ingest;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.packtable.store.ObjectFormat;
import dev.packtable.store.RequestCancellation;
import dev.packtable.store.TreeCursor;
import dev.packtable.store.format.ContentReader;
import dev.packtable.store.format.Limits;
import dev.packtable.store.fsck.Defect;
import dev.packtable.store.fsck.HeaderRules;
import dev.packtable.store.fsck.TreeRules;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.layout.SpooledPack;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.segment.ObjectInfo;
import dev.packtable.store.support.ScratchSpace;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.roaringbitmap.RoaringBitmap;

/**
 * Applies the object checks to what a push adds to its repository although the pool already stores it. Another member may
 * have imported such an object with its defects. Serves one attempt of a push.
 */
final class AdoptedObjectChecker {
    private final ObjectLoader loader;

    private final SpooledPack pack;
    private final PoolMatch match;
    private final PushedHistory history;
    private final PushDefects defects;
    private final ReservedEntryChecker reservedEntries;
    private final AtomicLong treeBytes = new AtomicLong();
    private volatile boolean hasDefectiveEntry;

    AdoptedObjectChecker(
            ObjectLoader loader, SpooledPack pack, PoolMatch match, PushedHistory history, PushDefects defects) {
        this.loader = loader;
        this.pack = pack;
        this.match = match;
        this.history = history;
        this.defects = defects;

        reservedEntries = new ReservedEntryChecker(
                history.getReferences(), key -> pack.createReader().read(key));
    }

    /** Throws like {@link PushDefects#refuseNewDefects}. */
    void checkObjects(RoaringBitmap adopted) {
        // The objects of the pack have had all checks but those of reserved names.
        pack.forEachContent(
                entry -> pack.getType(entry) == OBJ_TREE && adopted.contains(match.numbers()[entry]),
                (content, _) -> scanTree(ScratchSpace.toArray(content)));
        ContentReader reader = loader.createReader();
        loader.filterByType(RoaringBitmap.andNot(adopted, match.duplicates()), type -> type != OBJ_BLOB).stream()
                .boxed()
                .gather(Gatherers.windowFixed(ObjectLoader.BATCH_SIZE))
                .forEach(numbers -> checkStoredObjects(numbers, reader));
        if (hasDefectiveEntry) {
            diffTrees(loader.filterGraphObjects(adopted));
        }
        defects.refuseNewDefects();
    }

    private void checkStoredObjects(List<Integer> numbers, ContentReader reader) {
        RequestCancellation.checkCancelled();
        loader.loadObjects(numbers);
        for (int number : numbers) {
            ObjectInfo info = loader.readInfo(number);
            byte[] content = reader.readBytes(number);
            Consumer<Defect> objectDefects = defects.forObject(info.type(), info.id());
            ObjectFormat format = info.id().getFormat();
            switch (info.type()) {
                case OBJ_COMMIT -> HeaderRules.checkCommit(content, format, objectDefects);
                case OBJ_TAG -> HeaderRules.checkTag(content, format, objectDefects);
                default -> {
                    new TreeRules(format).checkTree(content, objectDefects);
                    scanTree(content);
                }
            }
        }
    }

    private void scanTree(byte[] tree) {
        treeBytes.addAndGet(tree.length);
        for (TreeCursor cursor = new TreeCursor(tree, loader.getObjectFormat()); cursor.hasEntry(); cursor.advance()) {
            if (!reservedEntries.findDefects(cursor).isEmpty()) {
                hasDefectiveEntry = true;
            }
        }
    }

    /** Reports the defective entries that no parent has. This takes index lookups for each tree, unlike the scan. */
    private void diffTrees(RoaringBitmap commitsAndTags) {
        Graph graph = new Graph(loader);
        TreeDiffer differ = history.createDiffer(new AtomicLong(Limits.getMaxComparedTreeBytes(treeBytes.get())));
        graph.forEachNode(commitsAndTags, node -> {
            ObjectInfo root = loader.readInfo(node.getRoot());
            if (root.type() == OBJ_TREE) {
                RequestCancellation.checkCancelled();
                var _ = differ.findIntroduced(
                        history.getReferences().getHandle(root.id(), OBJ_TREE),
                        IntArrayList.toList(node.getParentsList().stream()
                                .mapToInt(parent -> SpooledPack.toPoolKey(
                                        graph.getNode(parent).getRoot()))));
            }
        });
        history.getReferences().resolvePending();
    }
}
