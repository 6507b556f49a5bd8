/** Caching, memory limits and serialization. Depends only on {@code runtime}. */
@NullMarked
package dev.packtable.store.support;

import org.jspecify.annotations.NullMarked;
