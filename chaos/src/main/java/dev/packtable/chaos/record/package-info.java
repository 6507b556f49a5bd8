/** The history of a run: what each client sent and received, and when. Depends on no other package. */
@NullMarked
package dev.packtable.chaos.record;

import org.jspecify.annotations.NullMarked;
