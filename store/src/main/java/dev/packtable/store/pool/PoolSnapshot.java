package dev.packtable.store.pool;

import dev.packtable.store.ObjectFormat;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.chunk.WriteId;
import dev.packtable.store.proto.ControlRecord;
import dev.packtable.store.support.Codecs;
import dev.packtable.table.Mutation;
import dev.packtable.table.VersionedCell;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/** A pool as of one linearizable read of its metadata. An {@link ObjectLoader} reads the objects that it lists. */
public record PoolSnapshot(PoolId id, Manifest manifest) {
    /** Returns the cells of a new, empty pool. */
    public static List<Mutation> listInitialCells(ObjectFormat format) {
        return List.of(PoolCell.CONTROL.createPut(createControl(format)), PoolCell.NEXT_NUMBER.createPut(0L));
    }

    /** Returns what a read would find right after the write of {@link #listInitialCells}, which has {@code version}. */
    public static PoolSnapshot ofNewPool(PoolId id, ObjectFormat format, long version) {
        VersionedCell control = new VersionedCell(
                PoolCell.CONTROL.getKey(), createControl(format).toByteString(), version);
        return new PoolSnapshot(id, Manifest.EMPTY.advance(version, control, List.of()));
    }

    private static ControlRecord createControl(ObjectFormat format) {
        return ControlRecord.newBuilder()
                .setFormatVersion(Manifest.FORMAT_VERSION)
                .setObjectFormat(Codecs.encodeFormat(format))
                .build();
    }

    public ObjectFormat getObjectFormat() {
        return Codecs.decodeFormat(manifest.getControl().getObjectFormat());
    }

    /** Returns a new write, whose cells can be published until the write floor passes this manifest's version. */
    public WriteId createWriteId(RandomGenerator random) {
        return new WriteId(id, manifest.getVersion(), random.nextLong());
    }

    /** Returns whether GC had removed the same objects in {@code other}. */
    boolean hasSameDead(PoolSnapshot other) {
        return manifest.getControl()
                .getDead()
                .equals(other.manifest.getControl().getDead());
    }

    /** Returns whether this snapshot lacks a segment of {@code earlier}, or has another bitmap of dead objects. */
    boolean replacesDataOf(PoolSnapshot earlier) {
        return !Set.copyOf(manifest.getSegments()).containsAll(earlier.manifest.getSegments()) || !hasSameDead(earlier);
    }
}
