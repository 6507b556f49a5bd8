package dev.packtable.store.pool;

import com.google.protobuf.ByteString;
import dev.packtable.store.chunk.CachePriority;
import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.chunk.ChunkLease;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.runtime.Parallel;
import dev.packtable.table.CellKey;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a file of the chunks in the off-heap cache, and reads those chunks from storage again after a restart.
 * Thread-safe. The file holds only addresses, so its loss or corruption costs only time.
 */
public final class CacheRefill implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CacheRefill.class);
    private static final Duration SAVE_INTERVAL = Duration.ofMinutes(5);
    private static final int BATCH_SIZE = 16;

    private final StoreServices services;
    private final Path file;
    private volatile boolean hasEnded;

    public CacheRefill(StoreServices services, Path directory) {
        this.services = services;
        file = directory.resolve("cached-chunks-v1.gz");
    }

    /** Loads the listed chunks of live segments, and then saves the list periodically. A failure is only logged. */
    public void refillCache() {
        try {
            List<ChunkAddress.Stored> addresses = readAddresses();
            Map<PoolId, Set<ByteString>> writeIdsByPool = new ConcurrentHashMap<>();
            Parallel.forEachBatch(services.runtime(), addresses.size(), BATCH_SIZE, (start, end) -> {
                if (!services.chunks().isOffHeapCacheFull()) {
                    List<ChunkAddress> batch = List.copyOf(addresses.subList(start, end).stream()
                            .filter(address -> isLive(address, writeIdsByPool))
                            .toList());
                    services.chunks().leaseAll(batch, CachePriority.NORMAL).forEach(ChunkLease::close);
                }
            });
            LOG.info(
                    "refilled the cache with {} MiB",
                    services.caches().offHeap().getUsedBytes() >> 20);
        } catch (NoSuchFileException _) {
            LOG.debug("{} does not exist, so the cache starts empty", file);
        } catch (IOException | RuntimeException e) {
            LOG.warn("cannot refill the cache from {}: {}", file, e.toString());
        }
        hasEnded = true;
        scheduleSave();
    }

    /** Saves the list, unless the refill is still using the previous one. */
    @Override
    public void close() {
        if (hasEnded) {
            saveAddresses();
        }
    }

    private boolean isLive(ChunkAddress.Stored address, Map<PoolId, Set<ByteString>> writeIdsByPool) {
        Set<ByteString> writeIds = writeIdsByPool.get(address.getPool());
        if (writeIds == null) {
            writeIds = services.readPool(address.getPool())
                    .map(read -> read.loader().listWriteIds())
                    .orElse(Set.of());
            writeIdsByPool.put(address.getPool(), writeIds);
        }
        return writeIds.contains(address.key().column());
    }

    private void scheduleSave() {
        services.runtime().schedule(SAVE_INTERVAL, () -> {
            saveAddresses();
            scheduleSave();
        });
    }

    /** Writes each chunk's row, column and size. The gzip format provides the checksum. */
    private synchronized void saveAddresses() {
        Path newFile = file.resolveSibling(file.getFileName() + ".new");
        try {
            try (var output = new DataOutputStream(
                    new BufferedOutputStream(new GZIPOutputStream(Files.newOutputStream(newFile))))) {
                for (ChunkAddress.Stored address : services.caches().offHeap().listAddresses()) {
                    for (ByteString part :
                            List.of(address.key().row(), address.key().column())) {
                        output.writeByte(part.size());
                        part.writeTo(output);
                    }
                    output.writeInt(address.size());
                }
            }
            Files.move(newFile, file, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            LOG.warn("cannot save the list of cached chunks to {}: {}", file, e.toString());
        }
    }

    private List<ChunkAddress.Stored> readAddresses() throws IOException {
        try (InputStream compressed = Files.newInputStream(file);
                InputStream content = new GZIPInputStream(compressed)) {
            DataInputStream input = new DataInputStream(new ByteArrayInputStream(content.readAllBytes()));
            List<ChunkAddress.Stored> addresses = new ArrayList<>();
            while (input.available() > 0) {
                addresses.add(
                        new ChunkAddress.Stored(new CellKey(readKeyPart(input), readKeyPart(input)), input.readInt()));
            }
            return addresses;
        }
    }

    private static ByteString readKeyPart(DataInputStream input) throws IOException {
        return ByteString.copyFrom(input.readNBytes(input.readUnsignedByte()));
    }
}
