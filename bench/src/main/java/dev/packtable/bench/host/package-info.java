/** The systems under test: packtable, tuned stock git, and JGit's server. */
@NullMarked
package dev.packtable.bench.host;

import org.jspecify.annotations.NullMarked;
