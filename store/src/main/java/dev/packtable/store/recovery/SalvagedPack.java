package dev.packtable.store.recovery;

import dev.packtable.store.ObjectFormat;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.format.EntryHeader;
import dev.packtable.store.format.PackHeader;
import dev.packtable.store.format.Payload;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.segment.ChunkSelection;
import dev.packtable.store.segment.ObjectInfo;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.ScratchSpace;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.DigestOutputStream;
import org.roaringbitmap.RoaringBitmap;

/** Writes any readable objects of a pool as a self-contained pack, without using graph data. Not thread-safe. */
final class SalvagedPack {

    private final ScratchSpace scratch;
    private final ObjectLoader loader;
    private final RoaringBitmap numbers;

    /** The further numbers of objects that have several. git 2.39 refuses a pack that has a delta base twice. */
    private final RoaringBitmap omittedNumbers = new RoaringBitmap();

    /** The numbers under which such objects are written. Their deltas could form a cycle. */
    private final RoaringBitmap wholeNumbers = new RoaringBitmap();

    SalvagedPack(ScratchSpace scratch, ObjectLoader loader, RoaringBitmap numbers) {
        this.scratch = scratch;
        this.loader = loader;
        this.numbers = numbers;
    }

    @FunctionalInterface
    interface EntryWriter {
        void writeEntries(OutputStream output) throws IOException;
    }

    /** Returns once the content of {@code file} is durable. */
    static void writePack(Path file, ObjectFormat format, int objectCount, EntryWriter entries) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            var output = new DigestOutputStream(
                    new BufferedOutputStream(Channels.newOutputStream(channel)), format.createDigest());
            output.write(PackHeader.of(objectCount).encode());
            entries.writeEntries(output);
            output.write(output.getMessageDigest().digest());
            output.flush();
            channel.force(true);
        }
    }

    void writeTo(Path file) throws IOException {
        findDuplicates();
        writePack(
                file, loader.getObjectFormat(), numbers.getCardinality() - omittedNumbers.getCardinality(), output -> {
                    for (ChunkSelection selection : loader.selectEntries(numbers)) {
                        for (ObjectInfo object : loader.readInfos(selection)) {
                            if (!omittedNumbers.contains(object.number())) {
                                writeEntry(object, output);
                            }
                        }
                    }
                });
    }

    private void findDuplicates() {
        Long2IntMap numbersByIdPrefix = new Long2IntOpenHashMap();
        for (ChunkSelection selection : loader.selectEntries(numbers)) {
            for (ObjectInfo object : loader.readInfos(selection)) {
                long idPrefix =
                        Codecs.encodeId(object.id()).asReadOnlyByteBuffer().getLong();
                numbersByIdPrefix.putIfAbsent(idPrefix, object.number());
                int firstNumber = numbersByIdPrefix.get(idPrefix);
                if (firstNumber != object.number()
                        && loader.readInfo(firstNumber).id().equals(object.id())) {
                    omittedNumbers.add(object.number());
                    wholeNumbers.add(firstNumber);
                }
            }
        }
    }

    private void writeEntry(ObjectInfo object, OutputStream output) throws IOException {
        DeltaSource.Entry stored = loader.getEntry(object.number());
        boolean isDelta = numbers.contains(stored.baseKey()) && !wholeNumbers.contains(object.number());
        Payload payload = isDelta || stored.baseKey() == DeltaSource.NO_BASE
                ? stored.payload()
                : Payload.deflate(loader.readContent(object.number()), scratch);
        EntryHeader header = isDelta
                ? EntryHeader.ofRefDelta(
                        payload.inflatedSize(),
                        loader.readInfo(stored.baseKey()).id())
                : EntryHeader.ofWholeObject(object.type(), payload.inflatedSize());
        Channels.newChannel(output).write(header.encode());
        Channels.newChannel(output).write(payload.deflated().duplicate());
    }
}
