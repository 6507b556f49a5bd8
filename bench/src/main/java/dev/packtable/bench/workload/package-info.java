/**
 * The clients' model of the hosted repositories. It produces each push, and from the pushes so far it knows the exact
 * answer to each read. Commits are a function of the seed, so the model is rebuilt from a server's refs, not stored.
 */
@NullMarked
package dev.packtable.bench.workload;

import org.jspecify.annotations.NullMarked;
