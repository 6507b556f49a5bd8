/** Encodes Git objects and packs on the client side. Depends only on JGit. */
@NullMarked
package dev.packtable.testkit.pack;

import org.jspecify.annotations.NullMarked;
