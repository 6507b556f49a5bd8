package dev.packtable.store.pack;

import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.SegmentEntry;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.segment.DataChunk;
import dev.packtable.store.segment.ObjectInfo;
import java.util.BitSet;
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

    /** {@code object} describes {@code entry}, whose size must pass {@link PackPlan#qualifiesForNewDelta}. */
    boolean contains(int entry, ObjectInfo object) {
        ObjectLoader loader = plan.getLoader();
        SegmentEntry segment = loader.getSegmentOrThrow(object.number());
        return (object.baseHint() != DeltaSource.NO_BASE && object.baseHint() != chunk.getBaseNumber(entry))
                || runtime.exceeds(
                        Threshold.INCREMENTAL_PUSH_OBJECT_COUNT,
                        segment.record().getObjectCount())
                || loader.getSegment(segment).getExternalBases().isEmpty()
                || getBasesOfClientObjects().get(entry);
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
