/** Runs a whole cluster as processes on loopback, with the same two commands and files as in production. */
@NullMarked
package dev.packtable.cli.launcher;

import org.jspecify.annotations.NullMarked;
