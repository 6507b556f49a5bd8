package dev.packtable.chaos.workload;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.packtable.testkit.pack.ObjectId;
import dev.packtable.testkit.pack.PackEntry;
import dev.packtable.testkit.pack.TreeEntry;
import java.util.List;

/** A Git object with its content. */
final class RawObject {
    final ObjectId id;
    final int type;
    final byte[] content;

    RawObject(int type, byte[] content) {
        this.id = PackEntry.hashObject(type, content);
        this.type = type;
        this.content = content;
    }

    List<ObjectId> listReferences(boolean includesParents) {
        if (type == OBJ_TREE) {
            return TreeEntry.parseAll(content).stream().map(TreeEntry::id).toList();
        }
        return type == OBJ_BLOB
                ? List.of()
                : new String(content, ISO_8859_1)
                        .lines()
                        .takeWhile(line -> line.startsWith("tree ")
                                || line.startsWith("object ")
                                || (includesParents && line.startsWith("parent ")))
                        .map(line -> ObjectId.fromString(line.substring(line.indexOf(' ') + 1)))
                        .toList();
    }
}
