/** Authenticated calls between processes, on Netty. Knows the message envelope but not what requests mean. */
@NullMarked
package dev.packtable.cluster.rpc;

import org.jspecify.annotations.NullMarked;
