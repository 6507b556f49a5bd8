package dev.packtable.store.pack;

import dev.packtable.store.ObjectFormat;
import dev.packtable.store.PackResponse;
import dev.packtable.store.ShallowUpdate;
import dev.packtable.store.format.PackHeader;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.runtime.Threshold;
import java.io.IOException;
import java.io.OutputStream;
import java.security.MessageDigest;

/** Streams a planned pack: its header, its entries and its trailer. Not thread-safe. */
final class PackStreamer implements PackResponse {

    private final StoreServices services;
    private final PackPlan plan;
    private final TrailerCache trailers;
    private final ShallowUpdate shallowUpdate;

    PackStreamer(StoreServices services, PackPlan plan, ShallowUpdate shallowUpdate, TrailerCache trailers) {
        this.services = services;
        this.plan = plan;
        this.shallowUpdate = shallowUpdate;
        this.trailers = trailers;
    }

    @Override
    public ShallowUpdate getShallowUpdate() {
        return shallowUpdate;
    }

    @Override
    public int getObjectCount() {
        return plan.getObjectCount();
    }

    @Override
    public long getEstimatedBytes() {
        return plan.getEstimatedBytes();
    }

    @Override
    public long estimateHeapBytes() {
        long windowBytes = Math.min(getEstimatedBytes(), plan.getReadStrategy().getWindowBytes());
        return Math.max(PackResponse.super.estimateHeapBytes(), (1 << 20) + windowBytes + getObjectCount());
    }

    @Override
    public void writeTo(OutputStream output) throws IOException {
        ObjectFormat format = plan.getLoader().getObjectFormat();
        if (services.runtime().exceeds(Threshold.UNCACHED_TRAILER_OBJECT_COUNT, getObjectCount())) {
            output.write(trailers.writeContent(
                    format, this::writeContent, PackPrefix.listPrefixes(plan), getEstimatedBytes(), output));
        } else {
            MessageDigest digest = format.createDigest();
            writeContent(new HashingOutputStream(output, digest), _ -> {});
            output.write(digest.digest());
        }
    }

    private void writeContent(OutputStream output, PackPrefix.Listener listener) throws IOException {
        output.write(PackHeader.of(getObjectCount()).encode());
        new SectionWriter(services, plan, listener).writeTo(output);
    }
}
