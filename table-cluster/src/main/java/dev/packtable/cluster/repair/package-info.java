/** Background work that restores content replicas: catch-up, anti-entropy and scrubbing. */
@NullMarked
package dev.packtable.cluster.repair;

import org.jspecify.annotations.NullMarked;
