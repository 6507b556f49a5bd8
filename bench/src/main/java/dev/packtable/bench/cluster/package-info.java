/** Controls a local packtable cluster from outside: its launcher, {@code cluster.json}, REST and metrics. */
@NullMarked
package dev.packtable.bench.cluster;

import org.jspecify.annotations.NullMarked;
