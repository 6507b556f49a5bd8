/** Answers fetches: selects objects from graph data and streams their stored bytes. Depends on {@code refs}. */
@NullMarked
package dev.packtable.store.pack;

import org.jspecify.annotations.NullMarked;
