/** The measurements. Each scenario adds rows to the report, and throws if an answer is wrong. */
@NullMarked
package dev.packtable.bench.scenario;

import org.jspecify.annotations.NullMarked;
