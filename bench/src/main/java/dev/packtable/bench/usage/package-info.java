/** Measures the CPU time and memory of processes, and pins them to CPUs. Linux only. */
@NullMarked
package dev.packtable.bench.usage;

import org.jspecify.annotations.NullMarked;
