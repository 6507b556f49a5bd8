/** Collects measurements, judges them against goals, and renders tables and plots. */
@NullMarked
package dev.packtable.bench.report;

import org.jspecify.annotations.NullMarked;
