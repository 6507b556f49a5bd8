/**
 * The format of a segment, the immutable result of one push or compaction. Depends on {@code chunk} and {@code format}.
 *
 * <p>A segment names objects by number. An object gets its number when it enters a pool and keeps it when compaction
 * moves it, so bitmaps, graph data and index cells are written once.
 */
@NullMarked
package dev.packtable.store.segment;

import org.jspecify.annotations.NullMarked;
