/** Checks a recorded history against the invariants. It sees only the history, never the cluster. */
@NullMarked
package dev.packtable.chaos.check;

import org.jspecify.annotations.NullMarked;
