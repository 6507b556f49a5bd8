/** Forwards a pool's small fetches and pushes to a few front ends of the zone, which then have the pool cached. */
@NullMarked
package dev.packtable.frontend.affinity;

import org.jspecify.annotations.NullMarked;
