package dev.packtable.store.pack;

import static dev.packtable.store.format.DeltaSource.NO_BASE;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;

import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.SegmentEntry;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.segment.DataChunk;
import dev.packtable.store.segment.ObjectInfo;
import java.util.BitSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides which entries of one chunk get a new delta in a thin pack although they could be copied. Not thread-safe.
 *
 * <p>The search for a base reads trees level by level. A small thin push already has deltas against the previous versions,
 * and its whole objects are new files, so a search would find nothing better. A segment without external bases
 * is from a client that sends no thin packs, such as JGit.
 */
final class NewDeltaCandidates {

    private final StoreRuntime runtime;
    private final PackPlan plan;
    private final DataChunk chunk;
    private @Nullable BitSet basesOfClientObjects;

    NewDeltaCandidates(StoreRuntime runtime, PackPlan plan, DataChunk chunk) {
        this.runtime = runtime;
        this.plan = plan;
        this.chunk = chunk;
    }

    /** {@code storedBytes} must pass {@link PackPlan#qualifiesForNewDelta}. {@code infoReader} describes {@code entry}. */
    boolean contains(int entry, int storedBytes, Supplier<ObjectInfo> infoReader) {
        int base = chunk.getBaseNumber(entry);
        if (base == NO_BASE
                ? chunk.getTypeCode(entry) == OBJ_COMMIT || chunk.getTypeCode(entry) == OBJ_TAG
                : !plan.qualifiesForReplacement(storedBytes)) {
            return false;
        }
        ObjectLoader loader = plan.getLoader();
        SegmentEntry segment = loader.getSegmentOrThrow(chunk.getNumber(entry));
        if (runtime.exceeds(
                        Threshold.INCREMENTAL_PUSH_OBJECT_COUNT,
                        segment.record().getObjectCount())
                || loader.getSegment(segment).getExternalBases().isEmpty()
                || getBasesOfClientObjects().get(entry)) {
            return plan.getClientBases().canCompareTrees();
        }
        int hint = infoReader.get().baseHint();
        return hint != NO_BASE && hint != base;
    }

    /** Returns the entries on which the stored form of one of the client's objects depends, as an older version's does. */
    private BitSet getBasesOfClientObjects() {
        if (basesOfClientObjects == null) {
            basesOfClientObjects = new BitSet();
            for (int entry = chunk.getEntryCount() - 1; entry >= 0; entry--) {
                int base = chunk.getLocalBase(entry);
                if (base >= 0
                        && (basesOfClientObjects.get(entry)
                                || plan.getClientBases().contains(chunk.getNumber(entry)))) {
                    basesOfClientObjects.set(base);
                }
            }
        }
        return basesOfClientObjects;
    }
}
