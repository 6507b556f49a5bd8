package dev.packtable.store;

import org.jspecify.annotations.Nullable;

/**
 * A ref and its target.
 *
 * @param peeledId the first non-tag object that {@code id} leads to, or null if {@code id} is not a tag
 */
public record Ref(String name, ObjectId id, @Nullable ObjectId peeledId) {}
