/** The REST API under {@code /api/v1}. {@link dev.packtable.frontend.api.ApiRoutes} lists every endpoint. */
@NullMarked
package dev.packtable.frontend.api;

import org.jspecify.annotations.NullMarked;
