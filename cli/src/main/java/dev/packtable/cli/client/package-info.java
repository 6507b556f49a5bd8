/** The clients that commands use to reach a front end: the REST API and stock git. */
@NullMarked
package dev.packtable.cli.client;

import org.jspecify.annotations.NullMarked;
