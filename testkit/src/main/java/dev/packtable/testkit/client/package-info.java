/**
 * A Git smart HTTP client for load tests. It sends the requests that stock git sends, at a small fraction of its CPU
 * cost: it drains each pack and checks the trailer, but does not index it.
 */
@NullMarked
package dev.packtable.testkit.client;

import org.jspecify.annotations.NullMarked;
