package dev.packtable.chaos.workload;

import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.packtable.testkit.pack.PackEntry;
import java.util.ArrayList;
import java.util.List;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.treewalk.CanonicalTreeParser;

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
        List<ObjectId> references = new ArrayList<>();
        if (type == OBJ_COMMIT) {
            RevCommit commit = RevCommit.parse(content);
            references.add(commit.getTree());
            if (includesParents) {
                references.addAll(List.of(commit.getParents()));
            }
        } else if (type == OBJ_TAG) {
            references.add(ObjectId.fromString(content, "object ".length()));
        } else if (type == OBJ_TREE) {
            CanonicalTreeParser parser = new CanonicalTreeParser();
            for (parser.reset(content); !parser.eof(); parser.next(1)) {
                references.add(parser.getEntryObjectId());
            }
        }
        return references;
    }
}
