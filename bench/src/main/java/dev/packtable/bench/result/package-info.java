/** The result files of a distributed run, and the report that merges them. Depends on no running server. */
@NullMarked
package dev.packtable.bench.result;

import org.jspecify.annotations.NullMarked;
