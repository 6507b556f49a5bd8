package dev.packtable.store.staticpack;

import dev.packtable.store.ObjectId;
import dev.packtable.store.StaleSnapshotException;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.StaticPackCell;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.table.CellKey;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads and hashes the current static packs of a pool, and discards each that fails. No object is lost with one. */
public record StaticPackVerifier(StoreServices services) {
    private static final Logger LOG = LoggerFactory.getLogger(StaticPackVerifier.class);
    private static final int REPAIR_BATCH_SIZE = 16;

    /** {@code chunkRepairer} first gets the chunks that belong to each pack alone. */
    public void verifyPacks(ObjectLoader loader, Consumer<List<CellKey>> chunkRepairer) {
        for (StaticPackCell cell : StaticPackCell.readAll(services.metadata(), loader.getPoolId())) {
            StoredPack pack = new StoredPack(services, cell);
            if (cell.isCurrent(loader.getManifest())) {
                cell.listKeys(services.chunks()).stream()
                        .gather(Gatherers.windowFixed(REPAIR_BATCH_SIZE))
                        .forEach(chunkRepairer);
                try {
                    if (pack.findObjects(loader).isPresent() && !matchesHash(pack)) {
                        LOG.error("discarding static pack {}, whose bytes do not match its hash", pack.getName());
                        cell.delete(services.metadata());
                    }
                } catch (StaleSnapshotException _) {
                    // The read has discarded the pack.
                }
            }
        }
    }

    private static boolean matchesHash(StoredPack pack) {
        ObjectId hash = pack.getHash();
        MessageDigest digest = hash.getFormat().createDigest();
        long trailerOffset = pack.getSizeBytes() - digest.getDigestLength();
        ByteArrayOutputStream trailer = new ByteArrayOutputStream();
        try {
            pack.writeRange(new DigestOutputStream(OutputStream.nullOutputStream(), digest), 0, trailerOffset);
            pack.writeRange(trailer, trailerOffset, pack.getSizeBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return Arrays.equals(digest.digest(), hash.toByteArray())
                && Arrays.equals(trailer.toByteArray(), hash.toByteArray());
    }
}
