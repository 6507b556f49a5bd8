/**
 * A stateless Git server on a {@link dev.packtable.store.RepositoryStore}. This package has the configuration, the
 * wiring and the operator's endpoints, and no subpackage depends on it.
 */
@NullMarked
package dev.packtable.frontend;

import org.jspecify.annotations.NullMarked;
