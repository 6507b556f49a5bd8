/** Time and task scheduling, which the replication code receives as arguments so that a simulation can run it. */
@NullMarked
package dev.packtable.cluster.runtime;

import org.jspecify.annotations.NullMarked;
