package dev.packtable.store.pack;

import com.google.protobuf.ByteString;
import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.segment.ChunkSelection;
import dev.packtable.store.support.Codecs;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * The start of a pack, which the packs of other requests can have too.
 *
 * @param chunkCount the number of chunks that the first pass has copied at its end, or {@link #WHOLE_PACK}
 * @param fingerprint a digest of all that determines its bytes
 */
record PackPrefix(int chunkCount, ByteString fingerprint) {
    static final int WHOLE_PACK = -1;

    /** Bounds the number of a pack's prefixes. */
    private static final int PACK_BYTES_PER_MIN_STEP_BYTE = 32;

    private static final int MIN_SNAPSHOT_STEP_COUNT = 8;

    interface Listener {
        /** Runs after each chunk and after the last entry, unless the pack has been planned again. */
        void handlePrefixEnd(int chunkCount) throws IOException;
    }

    /**
     * Returns the prefixes that end with a large segment or with its leading complete chunks, and then the whole pack. What the first pass copies from a segment does
     * not depend on the newer ones, in which pushes and compactions make nearly all their changes. In a thin pack it does.
     */
    static List<PackPrefix> listPrefixes(PackPlan plan) {
        List<PackPrefix> prefixes = plan.isThin() ? new ArrayList<>() : listSegmentPrefixes(plan);
        prefixes.add(new PackPrefix(WHOLE_PACK, plan.computeFingerprint()));
        return prefixes;
    }

    private static List<PackPrefix> listSegmentPrefixes(PackPlan plan) {
        List<PackPrefix> prefixes = new ArrayList<>();
        MessageDigest digest = Codecs.createDigest("SHA-256");
        addLongs(digest, plan.getObjectCount(), plan.allowsOffsetDeltas() ? 1 : 0);
        int chunkCount = 0;
        long stepBytes = 0;
        for (var segment : plan.getSelectionsBySegment().entrySet()) {
            digest.update(segment.getKey().getWriteId().asReadOnlyByteBuffer());
            for (List<ChunkSelection> step : splitIntoSteps(segment.getValue(), plan.getShape())) {
                addLongs(digest, step.size());
                step.forEach(selection -> addSelection(digest, selection));
                chunkCount += step.size();
                stepBytes += ChunkSelection.estimateTotalBytes(step);
                if (stepBytes * PACK_BYTES_PER_MIN_STEP_BYTE > plan.getEstimatedBytes()) {
                    prefixes.add(new PackPrefix(chunkCount, ByteString.copyFrom(Codecs.peekDigest(digest))));
                    stepBytes = 0;
                }
            }
        }
        return prefixes;
    }

    /** The next snapshot usually has the same object count, so it shares the chunks before the first one that it changes. */
    private static List<List<ChunkSelection>> splitIntoSteps(List<ChunkSelection> chunks, PackPlan.Shape shape) {
        int completeCount =
                (int) chunks.stream().takeWhile(ChunkSelection::isComplete).count();
        int stride = shape == PackPlan.Shape.SNAPSHOT
                ? Integer.highestOneBit(chunks.size()) / MIN_SNAPSHOT_STEP_COUNT
                : completeCount;
        return Stream.concat(
                        chunks.subList(0, completeCount).stream().gather(Gatherers.windowFixed(Math.max(1, stride))),
                        Stream.of(chunks.subList(completeCount, chunks.size())))
                .toList();
    }

    private static void addSelection(MessageDigest digest, ChunkSelection selection) {
        // A local index has the numbers of its entries, so it identifies the chunk within its pool.
        switch (selection.chunk().index()) {
            case ChunkAddress.Stored stored -> digest.update(stored.getId().asReadOnlyByteBuffer());
            case ChunkAddress.Inline inline -> digest.update(inline.content());
        }
        int entryCount = selection.entries().cardinality();
        addLongs(digest, entryCount, selection.entries().length());
        if (entryCount < selection.entries().length()) {
            digest.update(selection.entries().toByteArray());
        }
    }

    private static void addLongs(MessageDigest digest, long... values) {
        digest.update(Codecs.encodeLongs(values).asReadOnlyByteBuffer());
    }
}
