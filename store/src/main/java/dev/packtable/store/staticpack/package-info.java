/**
 * Builds, offers and reads static packs, which describe most of a clone as ranges of stored chunks. Depends on {@code pack} and
 * {@code maintenance}. See journal/static-packs.md.
 */
@NullMarked
package dev.packtable.store.staticpack;

import org.jspecify.annotations.NullMarked;
