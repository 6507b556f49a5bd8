package dev.packtable.store.staticpack;

import com.google.protobuf.ByteString;
import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.chunk.ChunkWriter;
import dev.packtable.store.pack.PackRecorder;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.StaticPackIndex;
import dev.packtable.store.proto.StaticPackRecord;
import dev.packtable.store.support.Codecs;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Streams one pack like a clone, and stores where its bytes came from. Not thread-safe. */
final class StaticPackRecorder extends PackRecorder {
    private static final Logger LOG = LoggerFactory.getLogger(StaticPackRecorder.class);

    /** The literals of a pack may exceed the stored size of its objects by this much. */
    private static final int UNCOUNTED_LITERAL_BYTES = 1 << 20;

    private record Copy(long position, ChunkAddress.Stored chunk, int offset, int size) {}

    private final StoreServices services;
    private final ObjectLoader loader;
    private final PackContent content;
    private final ChunkWriter chunks;
    private final BlockWriter blocks;
    private final MessageDigest digest;
    private final Queue<Copy> pendingCopies = new ArrayDeque<>();
    private long position;
    private long literalBytes;

    StaticPackRecorder(StoreServices services, ObjectLoader loader, PackContent content) {
        this.services = services;
        this.loader = loader;
        this.content = content;
        chunks = services.createChunkWriter(loader.getSnapshot());
        blocks = new BlockWriter(chunks);
        digest = loader.getObjectFormat().createDigest();
    }

    /** Returns the record of the durable pack, or nothing if it would have too many literals. */
    Optional<StaticPackRecord> recordPack() {
        try {
            writeContent(services, loader, content.objects());
        } catch (IOException e) {
            LOG.info("pool {} gets no static pack: {}", loader.getPoolId(), e.getMessage());
            services.chunks().deleteUnpublished(chunks);
            return Optional.empty();
        }
        byte[] hash = digest.digest();
        blocks.addLiteral(hash, 0, hash.length);
        StaticPackIndex.Builder index = StaticPackIndex.newBuilder().addAllEntries(blocks.finish());
        content.tips().forEach(tip -> index.addTipIds(Codecs.encodeId(tip)));
        StaticPackRecord.Builder record = StaticPackRecord.newBuilder()
                .setHash(ByteString.copyFrom(hash))
                .setSizeBytes(position + hash.length)
                .setObjects(chunks.writeValue(Codecs.encodeBitmap(content.objects())))
                .setIndex(chunks.writeValue(index.build().toByteString()))
                .setEpochMillis(services.runtime().getEpochMillis());
        content.segments().forEach(segment -> record.addSegmentWriteIds(segment.getWriteId()));
        chunks.flush();
        services.runtime()
                .getMetrics()
                .counter("packtable.static.pack.written.bytes")
                .increment((double) chunks.getWrittenBytes());
        return Optional.of(record.build());
    }

    @Override
    protected void recordCopy(long copyPosition, ChunkAddress chunk, int offset, int size) {
        if (size > 0 && chunk instanceof ChunkAddress.Stored stored) {
            pendingCopies.add(new Copy(copyPosition, stored, offset, size));
        }
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        digest.update(bytes, offset, length);
        long startPosition = position;
        long endPosition = position + length;
        while (position < endPosition) {
            Copy copy = pendingCopies.peek();
            if (copy == null || position < copy.position()) {
                int size = (int) ((copy == null ? endPosition : Math.min(endPosition, copy.position())) - position);
                blocks.addLiteral(bytes, offset + (int) (position - startPosition), size);
                literalBytes += size;
                position += size;
            } else if (copy.position() + copy.size() <= endPosition) {
                blocks.addCopy(copy.chunk(), copy.offset(), copy.size());
                position = copy.position() + copy.size();
                pendingCopies.remove();
            } else {
                position = endPosition;
            }
        }
        if (literalBytes > UNCOUNTED_LITERAL_BYTES + content.estimatedBytes()) {
            throw new IOException("its re-encoded entries exceed the %d bytes that its objects take in storage"
                    .formatted(content.estimatedBytes()));
        }
    }
}
