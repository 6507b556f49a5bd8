/** The nodes' YAML files: one record per mapping, and its translation to the options of the other modules. */
@NullMarked
package dev.packtable.cli.config;

import org.jspecify.annotations.NullMarked;
