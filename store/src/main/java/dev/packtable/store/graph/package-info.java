/** Reachability: what commits, tags and trees reach, as bitmaps of object numbers. Depends on {@code pool}. */
@NullMarked
package dev.packtable.store.graph;

import org.jspecify.annotations.NullMarked;
