package dev.packtable.cluster.placement;

import dev.packtable.cluster.proto.MapRecord;
import dev.packtable.cluster.proto.Software;
import dev.packtable.table.VersionRange;
import java.util.Objects;

/** Compares the cluster version with what a build supports. */
public final class ClusterVersions {
    public static final Software THIS_BUILD = Software.newBuilder()
            .setRelease(Objects.requireNonNullElse(
                    ClusterVersions.class.getPackage().getImplementationVersion(), "unknown"))
            .setMinClusterVersion(VersionRange.SUPPORTED.min())
            .setMaxClusterVersion(VersionRange.SUPPORTED.max())
            .build();

    /** This process must not take part in the cluster. */
    public static final class UnsupportedVersionException extends RuntimeException {
        private UnsupportedVersionException(String message) {
            super(message);
        }
    }

    private ClusterVersions() {}

    public static VersionRange getSupportedRange(Software software) {
        return new VersionRange(software.getMinClusterVersion(), software.getMaxClusterVersion());
    }

    public static boolean isSupported(MapRecord map, Software software) {
        return map.getClusterVersion() == 0 || getSupportedRange(software).contains(map.getClusterVersion());
    }

    /** Returns whether a storage node or an operator's command may take part. Unlike a client of the tables, they migrate an older cluster. */
    public static boolean isSupportedOrOlder(MapRecord map, Software software) {
        return map.getClusterVersion() <= software.getMaxClusterVersion();
    }

    public static UnsupportedVersionException createFailure(MapRecord map, Software software) {
        return new UnsupportedVersionException(describeMismatch(map, software));
    }

    public static String describeMismatch(MapRecord map, Software software) {
        String mismatch = "the cluster version is %d, but release %s supports only %s"
                .formatted(map.getClusterVersion(), software.getRelease(), getSupportedRange(software));
        return isSupportedOrOlder(map, software)
                ? mismatch + "; the storage nodes raise it once all of them run this release"
                : mismatch;
    }
}
