package dev.packtable.cli.backup;

import dev.packtable.cli.support.CommandException;
import java.nio.file.Path;

/** A file of a backup is missing, truncated or corrupt. */
final class DamagedBackupException extends CommandException {
    DamagedBackupException(Path file, String defect) {
        super("the backup is damaged: " + file + " " + defect);
    }
}
