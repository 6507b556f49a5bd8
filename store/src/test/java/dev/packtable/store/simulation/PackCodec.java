package dev.packtable.store.simulation;

import static dev.packtable.store.simulation.Violation.checkInvariant;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import com.google.protobuf.ByteString;
import dev.packtable.store.format.EntryHeader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;
import org.eclipse.jgit.internal.storage.pack.BinaryDelta;
import org.eclipse.jgit.internal.storage.pack.DeltaIndex;
import org.eclipse.jgit.lib.Constants;

/** Writes and parses the packs of simulated clients. JGit's pack classes would take most of a run's CPU time. */
final class PackCodec implements AutoCloseable {
    private static final int HEADER_BYTES = 12;

    private final ObjectGraph graph;
    private final SeededRandom random;
    private final Deflater deflater;
    private final Inflater inflater = new Inflater();

    record Pack(byte[] bytes, ObjectSet objects, ObjectSet bases) {
        ObjectSet getExternalBases() {
            return bases.subtract(objects);
        }
    }

    PackCodec(ObjectGraph graph, SeededRandom random) {
        this.graph = graph;
        this.random = random;
        deflater = new Deflater(random.nextBoolean(0.3) ? Deflater.NO_COMPRESSION : Deflater.BEST_SPEED);
    }

    /** Encodes {@code objects} in random order, some as deltas against each other or against {@code thinBases}. */
    Pack writePack(ObjectSet objects, ObjectSet thinBases) throws IOException {
        List<ModelObject> entries = new ArrayList<>(graph.listObjects(objects));
        Collections.shuffle(entries, random);
        List<ModelObject> bases = new ArrayList<>(graph.listObjects(thinBases.subtract(objects)));
        List<ModelObject> usedBases = new ArrayList<>();
        Map<ModelObject, Integer> offsets = new HashMap<>();
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        output.write(ByteBuffer.allocate(HEADER_BYTES)
                .put(Constants.PACK_SIGNATURE)
                .putInt(2)
                .putInt(entries.size())
                .array());
        for (ModelObject object : entries) {
            offsets.put(object, output.size());
            List<ModelObject> candidates =
                    bases.stream().filter(base -> isSimilar(base, object)).toList();
            if (candidates.isEmpty() || random.nextBoolean(0.4)) {
                writeEntry(output, EntryHeader.ofWholeObject(object.type, object.content.length), object.content);
            } else {
                ModelObject base = random.selectRecent(candidates);
                usedBases.add(base);
                ByteArrayOutputStream delta = new ByteArrayOutputStream();
                new DeltaIndex(base.content).encode(delta, object.content);
                EntryHeader header = offsets.containsKey(base) && random.nextBoolean()
                        ? EntryHeader.ofOffsetDelta(delta.size(), output.size() - offsets.get(base))
                        : EntryHeader.ofRefDelta(delta.size(), base.id);
                writeEntry(output, header, delta.toByteArray());
            }
            bases.add(object);
        }
        output.write(graph.getFormat().createDigest().digest(output.toByteArray()));
        return new Pack(output.toByteArray(), objects, ObjectSet.of(usedBases));
    }

    /** Checks the trailer, that each object hashes to a known ID and occurs once, and that bases precede their deltas. */
    Pack parsePack(byte[] bytes) {
        ByteBuffer input = ByteBuffer.wrap(bytes).position(HEADER_BYTES);
        Map<Integer, ModelObject> objectsByOffset = new HashMap<>();
        List<ModelObject> bases = new ArrayList<>();
        for (int i = input.getInt(HEADER_BYTES - Integer.BYTES); i > 0; i--) {
            int offset = input.position();
            EntryHeader header = EntryHeader.parse(input::get, graph.getFormat());
            byte[] payload = inflatePayload(input, header.inflatedSize());
            ModelObject object;
            if (header.isDelta()) {
                ModelObject base = header.baseId() == null
                        ? objectsByOffset.get(offset - (int) header.baseDistance())
                        : graph.getObject(header.baseId());
                checkInvariant(base != null, "the delta at offset %d has no entry at its base offset", offset);
                bases.add(base);
                object = graph.getObject(base.type, BinaryDelta.apply(base.content, payload));
            } else {
                object = graph.getObject(header.typeCode(), payload);
            }
            checkInvariant(!objectsByOffset.containsValue(object), "the pack has %s twice", object);
            checkInvariant(!bases.contains(object), "the base %s follows its delta", object);
            objectsByOffset.put(offset, object);
        }
        byte[] trailer = graph.getFormat().createDigest().digest(Arrays.copyOf(bytes, input.position()));
        checkInvariant(input.equals(ByteBuffer.wrap(trailer)), "P3: the pack has a wrong trailer");
        return new Pack(bytes, ObjectSet.of(objectsByOffset.values()), ObjectSet.of(bases));
    }

    @Override
    public void close() {
        deflater.end();
        inflater.end();
    }

    private static boolean isSimilar(ModelObject base, ModelObject object) {
        return base.type == object.type
                && base.content.length > 0
                && object.content.length > 0
                && (object.type != OBJ_BLOB || Arrays.mismatch(base.content, object.content) > 16);
    }

    private void writeEntry(ByteArrayOutputStream output, EntryHeader header, byte[] payload) throws IOException {
        ByteString.copyFrom(header.encode()).writeTo(output);
        deflater.reset();
        deflater.setInput(payload);
        deflater.finish();
        byte[] buffer = new byte[payload.length + 64];
        while (!deflater.finished()) {
            output.write(buffer, 0, deflater.deflate(buffer));
        }
    }

    private byte[] inflatePayload(ByteBuffer input, int size) {
        byte[] payload = new byte[size + 1];
        inflater.reset();
        inflater.setInput(input);
        try {
            checkInvariant(
                    inflater.inflate(payload) == size && inflater.finished(),
                    "a payload does not have its declared size of %d bytes",
                    size);
        } catch (DataFormatException e) {
            throw new Violation("P3: a payload is not a zlib stream", e);
        }
        return Arrays.copyOf(payload, size);
    }
}
