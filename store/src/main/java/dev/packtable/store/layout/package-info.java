/**
 * Turns spooled pack entries into a segment: chooses their order and their delta bases. Pushes and compactions share
 * it. Depends on {@code pool}.
 */
@NullMarked
package dev.packtable.store.layout;

import org.jspecify.annotations.NullMarked;
