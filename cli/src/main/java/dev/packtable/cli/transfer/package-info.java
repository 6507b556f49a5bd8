/** Import from and export to bare repositories. Both are ordinary clients of a front end, through stock git. */
@NullMarked
package dev.packtable.cli.transfer;

import org.jspecify.annotations.NullMarked;
