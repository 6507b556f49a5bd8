/**
 * {@code packtable-bench chaos}: runs clients against real processes under faults, and checks the recorded history
 * against the promises of docs/guarantees.md. It shares no code with the servers.
 */
@NullMarked
package dev.packtable.chaos;

import org.jspecify.annotations.NullMarked;
