/** Decides who a caller is, and which repositories and refs the caller may read or change. Knows no transport. */
@NullMarked
package dev.packtable.frontend.access;

import org.jspecify.annotations.NullMarked;
