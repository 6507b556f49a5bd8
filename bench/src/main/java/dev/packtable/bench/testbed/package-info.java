/** Starts the systems under test, and gives each the same repositories. A finished set-up is reused. */
@NullMarked
package dev.packtable.bench.testbed;

import org.jspecify.annotations.NullMarked;
