/** Assembles a storage node from its parts, on an injected scheduler, transport and disk. */
@NullMarked
package dev.packtable.cluster.node;

import org.jspecify.annotations.NullMarked;
