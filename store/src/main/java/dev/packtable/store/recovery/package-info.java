/**
 * Verification, the repairs that lose nothing, and salvage after data loss. They run only on request, and read through empty
 * caches. Depends on {@code maintenance}.
 */
@NullMarked
package dev.packtable.store.recovery;

import org.jspecify.annotations.NullMarked;
