/** The self-checking demonstration, on a temporary local cluster. */
@NullMarked
package dev.packtable.cli.demo;

import org.jspecify.annotations.NullMarked;
