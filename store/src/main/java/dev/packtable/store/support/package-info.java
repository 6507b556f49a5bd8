/** Caching, parallelism, memory limits and serialization. Depends on no other subpackage of the store. */
@NullMarked
package dev.packtable.store.support;

import org.jspecify.annotations.NullMarked;
