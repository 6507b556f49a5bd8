/** Runs external programs and parallel tasks, and logs their progress. */
@NullMarked
package dev.packtable.testkit.process;

import org.jspecify.annotations.NullMarked;
