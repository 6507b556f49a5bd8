package dev.packtable.bench.chaos.record;

import java.util.Map;

/** A compare-and-swap of one ref. IDs are hexadecimal. */
public record RefChange(String name, String oldId, String newId) {
    /** The value of an absent ref. */
    public static final String ZERO_ID = "0".repeat(40);

    public void applyTo(Map<String, String> refs) {
        if (newId.equals(ZERO_ID)) {
            refs.remove(name);
        } else {
            refs.put(name, newId);
        }
    }
}
