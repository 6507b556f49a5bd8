/** Runs metadata state machines on MicroRaft. Everything here is confined to the node's scheduler thread. docs/microraft.md lists the workarounds. */
@NullMarked
package dev.packtable.cluster.raft;

import org.jspecify.annotations.NullMarked;
