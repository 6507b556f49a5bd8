package dev.packtable.store;

import java.util.List;

/** The {@code shallow} and {@code unshallow} lines of a response. */
public record ShallowUpdate(List<ObjectId> shallowIds, List<ObjectId> unshallowIds) {}
