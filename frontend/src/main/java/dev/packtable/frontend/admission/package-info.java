/** Bounds the requests that run and wait, and shares that capacity fairly between subjects, pools and repositories. */
@NullMarked
package dev.packtable.frontend.admission;

import org.jspecify.annotations.NullMarked;
