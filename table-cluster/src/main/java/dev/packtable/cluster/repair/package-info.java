/** Work that restores content replicas: catch-up, anti-entropy, scrubbing, handoff, and the merge before a recovery. */
@NullMarked
package dev.packtable.cluster.repair;

import org.jspecify.annotations.NullMarked;
