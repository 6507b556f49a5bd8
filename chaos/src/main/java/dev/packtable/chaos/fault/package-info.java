/** Injects faults into a local cluster from outside: signals, TCP proxies, files and configuration. */
@NullMarked
package dev.packtable.chaos.fault;

import org.jspecify.annotations.NullMarked;
