/** Open-loop and closed-loop load, and its statistics. */
@NullMarked
package dev.packtable.bench.load;

import org.jspecify.annotations.NullMarked;
