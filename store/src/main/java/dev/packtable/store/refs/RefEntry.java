package dev.packtable.store.refs;

import static org.eclipse.jgit.lib.Constants.OBJ_TAG;

import dev.packtable.store.Ref;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.proto.RefRecord;
import dev.packtable.store.support.Codecs;
import java.util.function.Function;
import org.eclipse.jgit.lib.ObjectId;

/** A ref's value, or its deletion. */
public record RefEntry(String name, RefRecord record) {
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
