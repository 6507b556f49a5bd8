package dev.packtable.store.ingest;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.ObjectId;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.format.ContentReader;
import dev.packtable.store.format.Limits;
import dev.packtable.store.format.ObjectHasher;
import dev.packtable.store.fsck.HeaderRules;
import dev.packtable.store.fsck.TreeRules;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.layout.SpooledPack;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.runtime.Parallel;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.segment.HeaderExtent;
import dev.packtable.store.support.ProgressCounter;
import dev.packtable.store.support.ScratchSpace;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/** Computes the type and ID of every entry of a scanned pack, in parallel, and applies the fsck rules. */
final class DeltaResolver {

    private static final int ROOT_BATCH_SIZE = 8;

    private final ObjectHasher hasher;
    private final SpooledPack pack;
    private final DeltaChildren children;
    private final PushDefects defects;
    private final ProgressCounter progress;

    DeltaResolver(
            ObjectHasher hasher,
            SpooledPack pack,
            DeltaChildren children,
            PushDefects defects,
            ProgressListener listener) {
        this.defects = defects;
        this.hasher = hasher;
        this.pack = pack;
        this.children = children;
        progress = new ProgressCounter(listener, "Resolving objects", pack.getEntryCount());
    }

    /** Resolves the entries whose chains end in the pack. */
    void resolveSelfContained() {
        int[] wholeEntries = IntStream.range(0, pack.getEntryCount())
                .filter(entry -> pack.getType(entry) != 0)
                .toArray();
        resolveFromRoots(wholeEntries.length, (pending, i) -> pending.push(wholeEntries[i]));
    }

    /** Resolves all other entries. {@code basesById} are the missing bases that {@code state} reaches. */
    void resolveThin(RepositoryState state, Map<ObjectId, NumberedObject> basesById) {
        var bases = List.copyOf(basesById.entrySet());
        if (!bases.isEmpty() && !pack.getRuntime().exceeds(Threshold.SLICED_BASE_COUNT, bases.size())) {
            state.getLoader()
                    .runRelocating(loader -> loader.loadRecentSegments(state::isProbablyNeeded, HeaderExtent.OUTLINE));
            state.getLoader()
                    .loadBases(
                            bases.stream().map(base -> base.getValue().number()).toList());
        }
        resolveFromRoots(bases.size(), (pending, i) -> {
            NumberedObject base = bases.get(i).getValue();
            pushChildren(SpooledPack.toPoolKey(base.number()), bases.get(i).getKey(), base.type(), pending);
        });
        List<ObjectId> missingBases = children.listMissingBases();
        if (!missingBases.isEmpty()) {
            throw new InvalidRequestException("the pack has unresolved deltas: base "
                    + Collections.min(missingBases).name() + " is missing");
        }
        defects.refuseNewDefects();
    }

    private boolean isParallel() {
        return pack.getRuntime().exceeds(Threshold.INLINE_PUSH_OBJECT_COUNT, pack.getEntryCount());
    }

    private void resolveFromRoots(int rootCount, ObjIntConsumer<IntArrayList> pushRoot) {
        int batchSize = isParallel() ? ROOT_BATCH_SIZE : Math.max(1, rootCount);
        Parallel.forEachIndex(pack.getRuntime(), rootCount, batchSize, () -> {
            ContentReader reader = pack.createDepthFirstReader();
            TreeRules rules = new TreeRules(pack.getObjectFormat());
            IntArrayList pending = new IntArrayList();
            return i -> {
                pushRoot.accept(pending, i);
                while (!pending.isEmpty()) {
                    int entry = pending.popInt();
                    pushChildren(entry, resolveEntry(entry, reader, rules), pack.getType(entry), pending);
                }
            };
        });
    }

    private ObjectId resolveEntry(int entry, ContentReader reader, TreeRules rules) {
        int type = pack.getType(entry);
        if (type != OBJ_BLOB) {
            Limits.checkObjectSize(pack.getObjectSize(entry), Limits.MAX_NON_BLOB_BYTES);
        }
        ByteBuffer content = reader.read(entry);
        ObjectId id = hasher.computeId(pack.getObjectFormat(), type, content);
        switch (type) {
            case OBJ_TREE -> rules.checkTree(ScratchSpace.toArray(content), defects.forObject(type, id));
            case OBJ_COMMIT ->
                HeaderRules.checkCommit(ScratchSpace.toArray(content), id.getFormat(), defects.forObject(type, id));
            case OBJ_TAG ->
                HeaderRules.checkTag(ScratchSpace.toArray(content), id.getFormat(), defects.forObject(type, id));
            default -> {}
        }
        pack.setId(entry, id);
        progress.increment();
        return id;
    }

    private void pushChildren(int baseKey, ObjectId baseId, int type, IntArrayList pending) {
        children.takeChildren(baseKey, baseId, delta -> {
            pack.setBaseKey(delta, baseKey);
            pack.setType(delta, type);
            pending.push(delta);
        });
    }
}
