/** Tests of the whole product: the {@code packtable} command, real node processes and stock git. */
@NullMarked
package dev.packtable.system;

import org.jspecify.annotations.NullMarked;
