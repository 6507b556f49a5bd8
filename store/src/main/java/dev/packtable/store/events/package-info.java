/** The cluster's feed of changes, derived from repository records and ref logs. Depends on {@code refs}. */
@NullMarked
package dev.packtable.store.events;

import org.jspecify.annotations.NullMarked;
