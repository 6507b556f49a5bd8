/** Runs metadata state machines on MicroRaft. Everything here is confined to the node's scheduler thread. */
@NullMarked
package dev.packtable.cluster.raft;

import org.jspecify.annotations.NullMarked;
