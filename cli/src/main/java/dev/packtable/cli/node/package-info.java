/** The two server commands: they wire the modules together, and own the process's logs, metrics and shutdown. */
@NullMarked
package dev.packtable.cli.node;

import org.jspecify.annotations.NullMarked;
