/** Runs metadata state machines on MicroRaft. The protocol is confined to the node's scheduler thread, which reads the store only when the replicas start. journal/microraft-workarounds.md lists the workarounds. */
@NullMarked
package dev.packtable.cluster.raft;

import org.jspecify.annotations.NullMarked;
