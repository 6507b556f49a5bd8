/** The global object index, which maps an object ID to its number in a pool. Depends on {@code chunk}. */
@NullMarked
package dev.packtable.store.index;

import org.jspecify.annotations.NullMarked;
