package dev.packtable.store.simulation;

import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;

import dev.packtable.store.ObjectId;
import java.util.Collection;
import java.util.List;
import org.eclipse.jgit.lib.Constants;

/** A Git object, and all that the model knows of it. There is one instance per ID. */
final class ModelObject {
    final int index;
    final ObjectId id;
    final int type;
    final byte[] content;

    /** The tree of a commit, the entries of a tree, or the target of a tag. */
    final List<ModelObject> children;

    final List<ModelObject> parents;

    /** This object and all that it reaches. */
    final ObjectSet closure;

    ModelObject(
            int index, ObjectId id, int type, byte[] content, List<ModelObject> children, List<ModelObject> parents) {
        this.index = index;
        this.id = id;
        this.type = type;
        this.content = content;
        this.children = children;
        this.parents = parents;
        closure =
                ObjectSet.of(List.of(this)).union(ObjectSet.ofClosure(children)).union(ObjectSet.ofClosure(parents));
    }

    boolean isCommit() {
        return type == OBJ_COMMIT;
    }

    ModelObject peelTags() {
        return type == OBJ_TAG ? children.getFirst().peelTags() : this;
    }

    static List<ObjectId> listIds(Collection<ModelObject> objects) {
        return objects.stream().map(object -> object.id).toList();
    }

    @Override
    public String toString() {
        return Constants.typeString(type) + index;
    }
}
