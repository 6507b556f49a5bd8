package dev.packtable.bench.workload;

import static org.eclipse.jgit.lib.Constants.R_HEADS;

/**
 * The refs and the token of one writer.
 *
 * @param refPrefix starts the name of each of its refs, and ends with a slash
 * @param isLimitedToRefs whether {@code token} allows updates of these refs only
 */
public record WriterAccess(String refPrefix, String token, boolean isLimitedToRefs) {
    public static final String COMMON_REF_PREFIX = R_HEADS + "writer-";

    public static String formatRefPrefix(int writerIndex) {
        return COMMON_REF_PREFIX + writerIndex + "/";
    }
}
