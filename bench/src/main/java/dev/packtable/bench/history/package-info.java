/**
 * The seeded generator of kernel-shaped histories. A sequential pass plans the object graph without any content, and
 * parallel passes then produce, hash and deflate the content. The output does not depend on the thread count.
 */
@NullMarked
package dev.packtable.bench.history;

import org.jspecify.annotations.NullMarked;
