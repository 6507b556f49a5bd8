/** The clients of a run. They use only the public Git and REST interfaces, and record every request. */
@NullMarked
package dev.packtable.chaos.workload;

import org.jspecify.annotations.NullMarked;
