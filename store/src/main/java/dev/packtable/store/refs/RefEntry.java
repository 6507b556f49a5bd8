package dev.packtable.store.refs;

import static org.eclipse.jgit.lib.Constants.OBJ_TAG;

import dev.packtable.store.Ref;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.proto.RefRecord;
import dev.packtable.store.support.Codecs;
import org.eclipse.jgit.lib.ObjectId;

/** A ref's value, or its deletion. */
public record RefEntry(String name, RefRecord record) {
    public static RefEntry ofDeletion(String name) {
        return new RefEntry(name, RefRecord.getDefaultInstance());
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
