/** {@code packtable-bench time-api}: the wall time of single API calls and commands, on an idle cluster. */
@NullMarked
package dev.packtable.bench.api;

import org.jspecify.annotations.NullMarked;
