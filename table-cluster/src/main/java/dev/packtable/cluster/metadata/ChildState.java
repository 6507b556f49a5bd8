package dev.packtable.cluster.metadata;

import dev.packtable.cluster.proto.GroupSplit;
import dev.packtable.cluster.storage.Batch;

/** The result of a split. {@code checkpoint} completes the child's state, if it is stored with the parent's next checkpoint. */
public record ChildState(GroupSplit split, Batch checkpoint) {}
