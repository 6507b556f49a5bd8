/** Background work that restores content replicas: catch-up, anti-entropy, scrubbing and handoff. */
@NullMarked
package dev.packtable.cluster.repair;

import org.jspecify.annotations.NullMarked;
