/** Bounds the requests that run and wait, and shares that capacity fairly between pools and repositories. */
@NullMarked
package dev.packtable.frontend.admission;

import org.jspecify.annotations.NullMarked;
