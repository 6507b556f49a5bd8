/**
 * Reads history for a web UI, with JGit's walkers on the store's objects. Every object is read through {@link
 * dev.packtable.store.Repository}, so none that the repository does not reach can be seen. Knows nothing of HTTP.
 */
@NullMarked
package dev.packtable.frontend.browse;

import org.jspecify.annotations.NullMarked;
