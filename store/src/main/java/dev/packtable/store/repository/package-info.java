/** Implements the store's interface: names, the life cycle of repositories, and the wiring of the other subpackages. */
@NullMarked
package dev.packtable.store.repository;

import org.jspecify.annotations.NullMarked;
