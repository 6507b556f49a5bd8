/** The {@code packtable} command. Its subpackages are the only code that knows both the store and the cluster. */
@NullMarked
package dev.packtable.cli;

import org.jspecify.annotations.NullMarked;
