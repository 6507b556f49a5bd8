/**
 * The object checks of {@code git index-pack --strict}, as functions of an object's bytes. Depends only on {@code format}
 * and {@code support}. JGit's {@code ObjectChecker} disagrees with git in both directions: see journal/object-checks.md.
 */
@NullMarked
package dev.packtable.store.fsck;

import org.jspecify.annotations.NullMarked;
