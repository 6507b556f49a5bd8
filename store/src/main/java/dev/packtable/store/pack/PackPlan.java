package dev.packtable.store.pack;

import com.google.protobuf.ByteString;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.support.Codecs;
import java.security.MessageDigest;
import org.roaringbitmap.RoaringBitmap;

/**
 * Everything that determines the bytes of a pack.
 *
 * @param selected the objects to send
 * @param clientBases objects that are not sent but may be delta bases
 */
record PackPlan(Pool pool, RoaringBitmap selected, RoaringBitmap clientBases, boolean useOffsetDeltas) {
    boolean isUsableBase(int number) {
        return number == DeltaSource.NO_BASE || selected.contains(number) || clientBases.contains(number);
    }

    /** Returns a digest that is equal for two plans only if their packs are. */
    ByteString computeFingerprint() {
        MessageDigest digest = Codecs.createDigest("SHA-256");
        digest.update((byte) (useOffsetDeltas ? 1 : 0));
        digest.update(Codecs.encodeBitmap(selected).asReadOnlyByteBuffer());
        digest.update(Codecs.encodeBitmap(clientBases).asReadOnlyByteBuffer());
        pool.partition(selected)
                .keySet()
                .forEach(segment -> digest.update(segment.getOwner().asReadOnlyByteBuffer()));
        return ByteString.copyFrom(digest.digest());
    }
}
