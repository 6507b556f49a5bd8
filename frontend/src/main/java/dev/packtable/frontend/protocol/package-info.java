/**
 * Git's wire protocol, versions 0 and 2: upload-pack and receive-pack on any transport. {@link
 * dev.packtable.frontend.protocol.GitProtocol} is the entry point. Lines are byte strings, as the store's ref names are.
 */
@NullMarked
package dev.packtable.frontend.protocol;

import org.jspecify.annotations.NullMarked;
