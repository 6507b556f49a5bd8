/**
 * Git's own encodings: pack entries, zlib streams, deltas, trees and object IDs. Depends only on {@code support}.
 *
 * <p>A {@code ByteBuffer} argument is read from its position to its limit and is not modified, so it can be shared.
 */
@NullMarked
package dev.packtable.store.format;

import org.jspecify.annotations.NullMarked;
