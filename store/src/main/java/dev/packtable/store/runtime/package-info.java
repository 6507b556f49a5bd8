/**
 * Time, random numbers, threads and size thresholds. The rest of the store gets them only from here, so that a simulation
 * can replace them. Depends on no other subpackage of the store.
 */
@NullMarked
package dev.packtable.store.runtime;

import org.jspecify.annotations.NullMarked;
