package dev.packtable.store.pack;

import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.format.PackHeader;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.StoreServices;
import java.io.IOException;
import java.io.OutputStream;
import org.roaringbitmap.RoaringBitmap;

/** A destination of a pack that also learns which of its bytes are copies of stored chunks. */
public abstract class PackRecorder extends OutputStream {
    /**
     * Announces that {@code size} bytes at {@code position} of the pack are those at {@code offset} of {@code chunk}. Positions
     * ascend, and a call precedes the write of its bytes.
     */
    protected abstract void recordCopy(long position, ChunkAddress chunk, int offset, int size);

    /** Writes a self-contained pack of {@code objects} to this stream, without its trailer. */
    protected final void writeContent(StoreServices services, ObjectLoader loader, RoaringBitmap objects)
            throws IOException {
        PackPlan plan = new PackPlan(
                services,
                loader,
                objects,
                ClientBases.of(new RoaringBitmap()),
                PackPlan.Shape.HISTORY,
                /* useOffsetDeltas= */ true);
        write(PackHeader.of(plan.getObjectCount()).encode());
        new SectionWriter(services, plan, _ -> {}).writeTo(this);
    }
}
