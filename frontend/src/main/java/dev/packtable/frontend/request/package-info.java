/**
 * What every request has on every transport: an ID, metrics, a response buffer and one mapping from exceptions to
 * answers. Depends on no other front-end package.
 */
@NullMarked
package dev.packtable.frontend.request;

import org.jspecify.annotations.NullMarked;
