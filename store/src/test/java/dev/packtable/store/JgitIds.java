package dev.packtable.store;

import java.util.Collection;
import java.util.Set;
import java.util.stream.Collectors;
import org.eclipse.jgit.lib.AnyObjectId;

/** Converts SHA-1 IDs for the tests that use JGit as a client. */
public final class JgitIds {
    private JgitIds() {}

    public static ObjectId fromJgit(AnyObjectId id) {
        return ObjectId.fromString(id.name());
    }

    public static org.eclipse.jgit.lib.ObjectId toJgit(ObjectId id) {
        return org.eclipse.jgit.lib.ObjectId.fromRaw(id.toByteArray());
    }

    public static Set<org.eclipse.jgit.lib.ObjectId> toJgit(Collection<ObjectId> ids) {
        return ids.stream().map(JgitIds::toJgit).collect(Collectors.toSet());
    }
}
