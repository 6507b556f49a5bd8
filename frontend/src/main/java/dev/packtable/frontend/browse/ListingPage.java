package dev.packtable.frontend.browse;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A part of a listing. {@code nextPosition} is null at the listing's end. */
public record ListingPage<T>(List<T> items, @Nullable String nextPosition) {}
