/** Git's smart HTTP transport, which connects {@code http} to {@code protocol}. See gitprotocol-http(5). */
@NullMarked
package dev.packtable.frontend.smarthttp;

import org.jspecify.annotations.NullMarked;
