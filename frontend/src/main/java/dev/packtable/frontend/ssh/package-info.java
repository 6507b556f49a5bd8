/** Git over SSH, on Apache MINA SSHD and the same {@code protocol} code as HTTP, and the users' public keys. */
@NullMarked
package dev.packtable.frontend.ssh;

import org.jspecify.annotations.NullMarked;
