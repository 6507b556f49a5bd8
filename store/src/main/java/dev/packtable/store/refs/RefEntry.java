package dev.packtable.store.refs;

import static org.eclipse.jgit.lib.Constants.OBJ_TAG;

import dev.packtable.store.ObjectId;
import dev.packtable.store.Ref;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.proto.RefRecord;
import dev.packtable.store.support.Codecs;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** A ref's value, or its deletion. */
public record RefEntry(String name, RefRecord record) {
    private static final int WALK_BATCH_SIZE = 16_384;

    public static RefEntry ofDeletion(String name) {
        return new RefEntry(name, RefRecord.getDefaultInstance());
    }

    /** Returns the value of a ref to {@code target}. If that is a tag, {@code idReader} is given the peeled object. */
    public static RefRecord createRecord(
            ObjectId id, NumberedObject target, Graph graph, Function<NumberedObject, ObjectId> idReader) {
        RefRecord.Builder record = RefRecord.newBuilder()
                .setId(Codecs.encodeId(id))
                .setNumber(target.number())
                .setType(target.type());
        if (target.type() == OBJ_TAG) {
            NumberedObject peeled = graph.peel(target, _ -> {});
            record.setPeeledId(Codecs.encodeId(idReader.apply(peeled))).setPeeledNumber(peeled.number());
        }
        return record.build();
    }

    /** Returns the value of a ref to {@code target}, which {@code loader} has published. */
    public static RefRecord createRecord(ObjectId id, NumberedObject target, ObjectLoader loader) {
        return createRecord(
                id,
                target,
                new Graph(loader),
                peeled -> loader.readInfo(peeled.number()).id());
    }

    /** Adds what {@code refs} reach to {@code closure}, which must hold everything that its members reach, in bounded memory. */
    static void addReachable(Graph graph, RoaringBitmap closure, Stream<RefEntry> refs) {
        refs.map(RefEntry::getTarget)
                .filter(target -> !closure.contains(target.number()))
                .gather(Gatherers.windowFixed(WALK_BATCH_SIZE))
                .forEach(targets -> graph.addReachable(closure, targets));
    }

    public boolean isDeletion() {
        return record.getId().isEmpty();
    }

    public ObjectId getId() {
        return Codecs.decodeId(record.getId());
    }

    public NumberedObject getTarget() {
        return new NumberedObject(record.getNumber(), record.getType());
    }

    public Ref toRef() {
        return new Ref(name, getId(), record.getType() == OBJ_TAG ? Codecs.decodeId(record.getPeeledId()) : null);
    }
}
