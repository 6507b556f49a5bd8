/** The {@code packtable-bench} command. It drives packtable only through its command line and HTTP interfaces. */
@NullMarked
package dev.packtable.bench;

import org.jspecify.annotations.NullMarked;
