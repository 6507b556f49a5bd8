/**
 * The two tables that the Git store is written against. They offer only what Bigtable and Cassandra also offer. This
 * package depends on no other part of packtable.
 *
 * <p>Keys sort as unsigned bytes. All methods block, are thread-safe, and have a deadline. An interrupted call fails like
 * one whose deadline has passed, and leaves the interrupt flag set.
 */
@NullMarked
package dev.packtable.table;

import org.jspecify.annotations.NullMarked;
