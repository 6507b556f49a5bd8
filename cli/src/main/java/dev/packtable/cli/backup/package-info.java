/** Incremental backups of a whole cluster, as a client of a front end. docs/backup.md describes their format. */
@NullMarked
package dev.packtable.cli.backup;

import org.jspecify.annotations.NullMarked;
