package dev.packtable.store.pack;

import static dev.packtable.store.format.DeltaSource.NO_BASE;

import dev.packtable.store.format.EntryHeader;
import dev.packtable.store.format.Payload;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.runtime.RarePath;
import dev.packtable.store.segment.ObjectInfo;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Writes the objects whose stored entries one pass over a pack's chunks has not copied. Not thread-safe. Its bytes do not depend
 * on what is cached.
 *
 * <p>An <i>orphan</i> is a stored delta whose base is neither in the pack nor known to be in the client's repository. An
 * <i>improvable</i> entry could be copied, but a delta against one of the client's objects may be smaller. Either becomes a
 * delta against the most similar base. Without one, an orphan is sent whole.
 */
final class EntryReencoder {
    /** The objects whose attributes and chunks are read at once. */
    private static final int GROUP_SIZE = 1024;

    /**
     * @param isSmallWhole whether the entry is a whole object in one chunk. Any other is left to the next pass unless it improves.
     * @param deferredEntries the entries of its chunk that the next pass writes, among them {@code entry}
     */
    record ImprovableEntry(int storedBytes, boolean isSmallWhole, BitSet deferredEntries, int entry) {}

    private record NewDelta(ObjectInfo base, Payload payload) {}

    private final StoreServices services;
    private final PackPlan plan;
    private final ObjectLoader loader;
    private final PackOutput output;
    private final boolean acceptsImprovable;
    private final IntList numbers = new IntArrayList();

    /** For each of {@link #numbers} that is an orphan, its stored base. */
    private final IntList omittedBases = new IntArrayList();

    private final Int2ObjectMap<ImprovableEntry> improvableEntries = new Int2ObjectOpenHashMap<>(0);

    EntryReencoder(StoreServices services, PackPlan plan, PackOutput output, boolean acceptsImprovable) {
        this.services = services;
        this.acceptsImprovable = acceptsImprovable;
        this.plan = plan;
        this.output = output;
        loader = plan.getLoader();
    }

    /** Returns whether this is the first pass. A later one copies the entries that have not improved. */
    boolean acceptsImprovable() {
        return acceptsImprovable;
    }

    void addOrphan(int number, int omittedBase) {
        numbers.add(number);
        omittedBases.add(omittedBase);
    }

    void addImprovable(int number, ImprovableEntry entry) {
        addOrphan(number, NO_BASE);
        improvableEntries.put(number, entry);
    }

    /** Writes in stored order, in which consecutive objects share their chunks and most of their delta chains. */
    void writeEntries() throws IOException {
        if (numbers.isEmpty()) {
            return;
        }
        ObjectEncoder encoder = new ObjectEncoder(services, plan);
        DeltaBaseSelector selector = new DeltaBaseSelector(services.runtime(), plan, output, encoder);
        for (int start = 0; start < numbers.size(); start += GROUP_SIZE) {
            int end = Math.min(numbers.size(), start + GROUP_SIZE);
            Int2ObjectMap<ObjectInfo> infos = loader.readInfos(
                    RoaringBitmap.bitmapOfUnordered(numbers.subList(start, end).toIntArray()));
            List<ObjectInfo> group =
                    numbers.subList(start, end).intStream().mapToObj(infos::get).toList();
            selector.findReplacedObjects(group);
            List<ObjectInfo> targets = copyDeltasOfReplacedObjects(group, omittedBases.subList(start, end), selector);
            if (plan.getShape() == PackPlan.Shape.HISTORY && plan.isThin()) {
                // An older version, which usually has a lower number, then becomes the base of a newer one.
                targets.sort(Comparator.comparingInt(ObjectInfo::number));
            }
            encoder.loadForSketches(targets);
            selector.indexBases(targets);
            for (List<ObjectInfo> batch : encoder.splitByBytes(targets, ObjectInfo::size)) {
                writeBatch(batch, computeDeltas(batch, selector, encoder), encoder);
            }
        }
    }

    /** Writes the orphans whose stored base the client has after all, and returns the other {@code objects}. */
    private List<ObjectInfo> copyDeltasOfReplacedObjects(
            List<ObjectInfo> objects, IntList storedBases, DeltaBaseSelector selector) throws IOException {
        Int2ObjectMap<ObjectInfo> bases = loader.readInfos(RoaringBitmap.bitmapOfUnordered(storedBases
                .intStream()
                .filter(base -> base != NO_BASE && selector.isReplacedObject(base))
                .toArray()));
        List<ObjectInfo> others = new ArrayList<>();
        loader.loadContents(IntStream.range(0, objects.size())
                .filter(i -> bases.containsKey(storedBases.getInt(i)))
                .mapToObj(i -> objects.get(i).number())
                .toList());
        for (int i = 0; i < objects.size(); i++) {
            ObjectInfo base = bases.get(storedBases.getInt(i));
            if (base == null) {
                others.add(objects.get(i));
            } else {
                services.runtime().recordPath(RarePath.STORED_BASE_FOUND_IN_CLIENT_TREE);
                writeEntry(objects.get(i), base, readStoredPayload(objects.get(i)));
            }
        }
        return others;
    }

    /** Returns the new delta of each of {@code targets}, or null if it has none that is smaller than its stored entry. */
    private List<@Nullable NewDelta> computeDeltas(
            List<ObjectInfo> targets, DeltaBaseSelector selector, ObjectEncoder encoder) {
        List<@Nullable ObjectInfo> bases = selector.selectBases(targets, this::isAlwaysWritten);
        var payloads = encoder.getDeltas(
                        IntStream.range(0, targets.size())
                                .filter(i -> bases.get(i) != null)
                                .mapToObj(targets::get)
                                .toList(),
                        bases.stream().filter(Objects::nonNull).toList())
                .iterator();
        List<@Nullable NewDelta> deltas = new ArrayList<>();
        for (int i = 0; i < targets.size(); i++) {
            ObjectInfo base = bases.get(i);
            Payload payload = base == null ? null : payloads.next().orElse(null);
            deltas.add(
                    base != null && payload != null && isImprovement(targets.get(i), base, payload)
                            ? new NewDelta(base, payload)
                            : null);
        }
        return deltas;
    }

    private void writeBatch(List<ObjectInfo> targets, List<@Nullable NewDelta> deltas, ObjectEncoder encoder)
            throws IOException {
        Iterator<Payload> wholePayloads = encoder.getWholePayloads(
                        IntStream.range(0, targets.size())
                                .filter(i -> deltas.get(i) == null)
                                .mapToObj(targets::get)
                                .filter(this::isOrphan)
                                .toList(),
                        plan::selectCompressionLevel)
                .iterator();
        for (int i = 0; i < targets.size(); i++) {
            ObjectInfo target = targets.get(i);
            NewDelta delta = deltas.get(i);
            if (delta != null) {
                services.runtime()
                        .recordPath(
                                output.isWritten(delta.base().number())
                                        ? RarePath.NEW_DELTA_AGAINST_PACK_ENTRY
                                        : RarePath.NEW_DELTA_AGAINST_CLIENT_OBJECT);
                writeEntry(target, delta.base(), delta.payload());
            } else if (isAlwaysWritten(target)) {
                writeEntry(target, null, isOrphan(target) ? wholePayloads.next() : readStoredPayload(target));
            }
        }
    }

    private void writeEntry(ObjectInfo object, @Nullable ObjectInfo base, Payload payload) throws IOException {
        EntryHeader header = base == null
                ? EntryHeader.ofWholeObject(object.type(), payload.inflatedSize())
                : createDeltaHeader(base, payload);
        output.addBaseEntry(object.number());
        output.write(header.encode());
        output.write(payload.deflated());
        ImprovableEntry improvable = improvableEntries.get(object.number());
        if (improvable != null) {
            improvable.deferredEntries().clear(improvable.entry());
        }
    }

    private EntryHeader createDeltaHeader(ObjectInfo base, Payload delta) {
        long baseOffset = output.getOffset(base.number());
        return baseOffset != PackOffsets.UNKNOWN && plan.allowsOffsetDeltas()
                ? EntryHeader.ofOffsetDelta(delta.inflatedSize(), output.getPosition() - baseOffset)
                : EntryHeader.ofRefDelta(delta.inflatedSize(), base.id());
    }

    private boolean isImprovement(ObjectInfo target, ObjectInfo base, Payload delta) {
        ImprovableEntry stored = improvableEntries.get(target.number());
        return stored == null
                || createDeltaHeader(base, delta).encode().remaining()
                                + delta.deflated().remaining()
                        < stored.storedBytes();
    }

    private boolean isOrphan(ObjectInfo object) {
        return !improvableEntries.containsKey(object.number());
    }

    private boolean isAlwaysWritten(ObjectInfo object) {
        ImprovableEntry improvable = improvableEntries.get(object.number());
        return improvable == null || improvable.isSmallWhole();
    }

    private Payload readStoredPayload(ObjectInfo object) {
        return loader.getEntry(object.number()).payload();
    }
}
