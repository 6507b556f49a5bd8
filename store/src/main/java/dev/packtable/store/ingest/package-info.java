/**
 * Takes pushes: parses and checks a pack, links its duplicates, stores its new objects and updates refs. {@code
 * PushProcessor} runs the steps. Depends on {@code layout}, {@code pack}, {@code refs} and {@code maintenance}.
 */
@NullMarked
package dev.packtable.store.ingest;

import org.jspecify.annotations.NullMarked;
