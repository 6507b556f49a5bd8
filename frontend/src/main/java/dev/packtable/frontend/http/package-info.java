/**
 * An HTTP/1.1 server on Netty whose handlers are blocking code, each on its own virtual thread, with backpressure in
 * both directions. Knows nothing of Git.
 */
@NullMarked
package dev.packtable.frontend.http;

import org.jspecify.annotations.NullMarked;
