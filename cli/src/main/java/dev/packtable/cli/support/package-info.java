/** Errors, terminal output and other helpers of all commands. Depends on no other package of this module. */
@NullMarked
package dev.packtable.cli.support;

import org.jspecify.annotations.NullMarked;
