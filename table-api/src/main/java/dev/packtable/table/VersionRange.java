package dev.packtable.table;

/**
 * An inclusive range of cluster versions. The cluster version selects the formats that every process writes; see
 * docs/upgrade.md.
 */
public record VersionRange(int min, int max) {
    /** What this build can read and write. */
    public static final VersionRange SUPPORTED =
            new VersionRange(ClusterVersion.V3.getNumber(), ClusterVersion.V4.getNumber());

    public boolean contains(int version) {
        return min <= version && version <= max;
    }

    @Override
    public String toString() {
        return min == max ? String.valueOf(min) : min + " to " + max;
    }
}
