package dev.packtable.cli.backup;

import dev.packtable.cli.support.CommandException;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The address of an immutable file. Its path holds its SHA-256 and its size, so every reference is also a checksum. */
record DataFile(String digest, long sizeBytes, String extension) {
    private static final Pattern PATH =
            Pattern.compile("data/([0-9a-f]{2})/(\\1[0-9a-f]{62})-([0-9]{1,18})\\.(pack|gz)");

    static Optional<DataFile> tryParse(String path) {
        Matcher matcher = PATH.matcher(path);
        return matcher.matches()
                ? Optional.of(new DataFile(matcher.group(2), Long.parseLong(matcher.group(3)), matcher.group(4)))
                : Optional.empty();
    }

    static DataFile parse(String path) {
        return tryParse(path)
                .orElseThrow(() -> new CommandException("'" + path + "' is not the path of a backup file"));
    }

    /** Returns the path within the backup directory. */
    @Override
    public String toString() {
        return "data/" + digest.substring(0, 2) + "/" + digest + "-" + sizeBytes + "." + extension;
    }
}
