/** A node's local disk: sorted stores with group commit, and the watermarks that reveal lost writes. */
@NullMarked
package dev.packtable.cluster.storage;

import org.jspecify.annotations.NullMarked;
