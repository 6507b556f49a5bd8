package dev.packtable.chaos.record;

import dev.packtable.testkit.pack.ObjectId;
import java.util.Map;

/** A compare-and-swap of one ref. IDs are hexadecimal. */
public record RefChange(String name, String oldId, String newId) {
    /** The value of an absent ref. */
    public static final String ZERO_ID = ObjectId.zeroId().name();

    /** A repository with this branch hides it before it is forked. */
    public static final String HIDDEN_BRANCH = "refs/heads/hidden";

    public void applyTo(Map<String, String> refs) {
        if (newId.equals(ZERO_ID)) {
            refs.remove(name);
        } else {
            refs.put(name, newId);
        }
    }
}
