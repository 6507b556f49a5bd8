package dev.packtable.cluster.runtime;

/** A failure that its source may already have reported to the node, which logs it once and recovers. */
public interface ReportableFailure {
    boolean isReported();
}
