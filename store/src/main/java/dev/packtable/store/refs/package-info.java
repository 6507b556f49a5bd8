/** A repository's refs, as immutable snapshots plus an overlay of cells, and its ref log. Depends on {@code graph}. */
@NullMarked
package dev.packtable.store.refs;

import org.jspecify.annotations.NullMarked;
