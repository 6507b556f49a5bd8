/** The tablet map, the key encoding that it partitions, and pure functions that plan changes to it. No I/O. */
@NullMarked
package dev.packtable.cluster.placement;

import org.jspecify.annotations.NullMarked;
