/** Runs external programs and accounts their resources. Linux only. */
@NullMarked
package dev.packtable.bench.process;

import org.jspecify.annotations.NullMarked;
