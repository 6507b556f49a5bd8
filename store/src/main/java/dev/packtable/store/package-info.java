/**
 * The interface of the Git store, and the values that cross it. Subpackages implement it on {@code table-api}; {@code
 * repository.TableRepositoryStore} is the entry point.
 *
 * <p>Any method that reads or writes the tables can throw their exceptions. Ref names are byte strings, as in Git: each
 * {@code char} of such a {@code String} is one byte (ISO 8859-1), so natural order is Git's order.
 */
@NullMarked
package dev.packtable.store;

import org.jspecify.annotations.NullMarked;
