/** The client side of replication: routing, quorums, hedging, retries and read repair. */
@NullMarked
package dev.packtable.cluster.client;

import org.jspecify.annotations.NullMarked;
