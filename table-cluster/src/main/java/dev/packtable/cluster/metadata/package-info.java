/** The state machine of a metadata tablet. Deterministic, and independent of Raft. It reads the store, and returns batches for its caller to write. */
@NullMarked
package dev.packtable.cluster.metadata;

import org.jspecify.annotations.NullMarked;
