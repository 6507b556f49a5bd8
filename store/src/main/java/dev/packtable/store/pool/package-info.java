/**
 * An object pool: the keys of its metadata partition, its manifest of segments, and reads of objects by number. Depends
 * on {@code segment} and {@code index}.
 */
@NullMarked
package dev.packtable.store.pool;

import org.jspecify.annotations.NullMarked;
