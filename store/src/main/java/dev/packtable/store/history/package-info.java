/** Queries of history, on object numbers and graph data. Depends on {@code graph} and {@code pool}. */
@NullMarked
package dev.packtable.store.history;

import org.jspecify.annotations.NullMarked;
