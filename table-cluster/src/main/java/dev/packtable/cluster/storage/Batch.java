package dev.packtable.cluster.storage;

import java.util.ArrayList;
import java.util.List;

/** Changes that a {@link KeyValueStore} applies atomically and in order. */
public final class Batch {
    /** One change. */
    public sealed interface Change {}

    public record Put(byte[] key, byte[] value) implements Change {}

    public record Delete(byte[] key) implements Change {}

    public record DeleteRange(byte[] start, byte[] end) implements Change {}

    private final List<Change> changes = new ArrayList<>();

    public Batch put(byte[] key, byte[] value) {
        changes.add(new Put(key, value));
        return this;
    }

    public Batch addAll(Batch other) {
        changes.addAll(other.changes);
        return this;
    }

    public Batch delete(byte[] key) {
        changes.add(new Delete(key));
        return this;
    }

    public Batch deleteRange(byte[] start, byte[] end) {
        changes.add(new DeleteRange(start, end));
        return this;
    }

    public List<Change> getChanges() {
        return changes;
    }
}
