/** Controls a local packtable cluster from outside: its launcher, {@code cluster.json}, REST and metrics. */
@NullMarked
package dev.packtable.testkit.cluster;

import org.jspecify.annotations.NullMarked;
