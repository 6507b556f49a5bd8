/** Bounded, content-addressed values in the chunk table, and who owns them. Depends only on {@code support}. */
@NullMarked
package dev.packtable.store.chunk;

import org.jspecify.annotations.NullMarked;
