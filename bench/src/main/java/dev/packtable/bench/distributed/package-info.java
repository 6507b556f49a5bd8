/**
 * Load from any number of processes on any number of machines. The processes never talk to each other: each derives its
 * share from the same options and its index, starts at the same wall-clock time, and writes one result file.
 */
@NullMarked
package dev.packtable.bench.distributed;

import org.jspecify.annotations.NullMarked;
