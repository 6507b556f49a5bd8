/** A node's replicas of content tablets: cell storage, epoch fencing and the requests that they serve. */
@NullMarked
package dev.packtable.cluster.content;

import org.jspecify.annotations.NullMarked;
