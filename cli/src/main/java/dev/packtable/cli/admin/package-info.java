/** The operator's commands for clusters, repositories and tokens. */
@NullMarked
package dev.packtable.cli.admin;

import org.jspecify.annotations.NullMarked;
