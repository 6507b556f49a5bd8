/** The state machine of a metadata tablet. Deterministic, and independent of Raft and I/O. */
@NullMarked
package dev.packtable.cluster.metadata;

import org.jspecify.annotations.NullMarked;
