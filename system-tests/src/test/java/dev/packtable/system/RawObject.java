package dev.packtable.system;

import dev.packtable.testkit.pack.PackEntry;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A Git object with any content, valid or not, and the objects that it names. */
final class RawObject {
    private final int type;
    private final byte[] content;
    private final List<RawObject> references;
    private final String id;

    RawObject(int type, byte[] content, List<RawObject> references) {
        this.type = type;
        this.content = content;
        this.references = references;
        this.id = PackEntry.hashObject(type, content).name();
    }

    /** Returns each object that {@code roots} reach, once. */
    static Collection<RawObject> collectClosure(Collection<RawObject> roots) {
        Map<String, RawObject> objectById = new LinkedHashMap<>();
        Deque<RawObject> queue = new ArrayDeque<>(roots);
        while (!queue.isEmpty()) {
            RawObject object = queue.remove();
            if (objectById.putIfAbsent(object.id, object) == null) {
                queue.addAll(object.references);
            }
        }
        return objectById.values();
    }

    int getType() {
        return type;
    }

    byte[] getContent() {
        return content;
    }

    String getId() {
        return id;
    }

    byte[] getRawId() {
        return HexFormat.of().parseHex(id);
    }
}
