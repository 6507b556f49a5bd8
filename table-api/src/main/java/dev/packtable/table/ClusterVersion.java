package dev.packtable.table;

/**
 * The cluster versions that this build supports. A process writes a format, or sends a message, only once the version that
 * introduced it is enabled, and reads every format at every version. See docs/upgrade.md.
 */
public enum ClusterVersion {
    /** The formats of release 0.3.0. The storage nodes raise an older cluster to this version before it serves a request. */
    V3(3),
    /** The formats of release 0.4.0. */
    V4(4);

    private final int number;

    ClusterVersion(int number) {
        this.number = number;
    }

    public int getNumber() {
        return number;
    }

    /** Returns whether a cluster whose version is {@code clusterVersion} may use the formats of this version. */
    public boolean isEnabledAt(int clusterVersion) {
        return clusterVersion >= number;
    }
}
