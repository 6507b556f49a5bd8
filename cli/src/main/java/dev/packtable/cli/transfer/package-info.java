/** Import from and export to bare repositories, as an ordinary client of a front end. Backups build on it. */
@NullMarked
package dev.packtable.cli.transfer;

import org.jspecify.annotations.NullMarked;
