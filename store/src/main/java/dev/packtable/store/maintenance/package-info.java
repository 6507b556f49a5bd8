/**
 * Compaction, GC and the sweep, and when they run. Each takes effect by conditional writes, so a crash at
 * any step is safe. Depends on {@code layout} and {@code refs}.
 */
@NullMarked
package dev.packtable.store.maintenance;

import org.jspecify.annotations.NullMarked;
