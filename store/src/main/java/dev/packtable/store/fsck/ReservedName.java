package dev.packtable.store.fsck;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.packtable.store.TreeCursor;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.eclipse.jgit.util.StringUtils;

/** A file name that git interprets, with the other names that HFS+ or NTFS resolve to it. */
public enum ReservedName {
    GIT(".git", "(^|\\\\)(\\.git|git~1)[. ]*+([:\\\\]|\\z)"),
    GITMODULES(".gitmodules", "(^|\\\\)" + createNtfsRegex("gitmodules", "gi7eba")),
    GITATTRIBUTES(".gitattributes", "^" + createNtfsRegex("gitattributes", "gi7d29"));

    private static final int MAX_ATTRIBUTES_BYTES = 100 << 20;
    private static final int MAX_ATTRIBUTES_LINE_BYTES = 2047;

    /** The code points that HFS+ ignores, and the tail that git does not decode. */
    private static final Pattern HFS_IGNORED = Pattern.compile(
            "(?s)[\\x{200c}-\\x{200f}\\x{202a}-\\x{202e}\\x{206a}-\\x{206f}\\x{feff}]|[\\x{fffe}\\x{ffff}].*");

    private final String fileName;
    private final Pattern ntfsNames;

    ReservedName(String fileName, String ntfsRegex) {
        this.fileName = fileName;
        ntfsNames = Pattern.compile(ntfsRegex, Pattern.CASE_INSENSITIVE);
    }

    public static List<ReservedName> findMatches(byte[] name) {
        if (!canBeReserved(name)) {
            return List.of();
        }
        String ntfsName = new String(name, ISO_8859_1);
        // Like git, decode up to the first malformed sequence.
        CharBuffer decoded = CharBuffer.allocate(name.length);
        var _ = UTF_8.newDecoder().decode(ByteBuffer.wrap(name), decoded, true);
        String hfsName =
                StringUtils.toLowerCase(HFS_IGNORED.matcher(decoded.flip()).replaceAll(""));
        return Arrays.stream(values())
                .filter(reserved -> reserved.fileName.equals(hfsName)
                        || reserved.ntfsNames.matcher(ntfsName).find())
                .toList();
    }

    /** Checks the type of a tree entry with this name. If it is a regular file, {@link #checkContent} applies too. */
    public void checkEntry(TreeCursor entry, Consumer<Defect> defects) {
        boolean isModules = this == GITMODULES;
        if (this == GIT) {
            defects.accept(Defect.HAS_DOTGIT);
        } else if (entry.isTree()) {
            defects.accept(isModules ? Defect.GITMODULES_BLOB : Defect.GITATTRIBUTES_BLOB);
        } else if (!isModules && entry.isGitlink()) {
            defects.accept(Defect.GITATTRIBUTES_MISSING);
        } else if (isModules && !entry.isRegularFile() && !entry.isGitlink()) {
            defects.accept(Defect.GITMODULES_SYMLINK);
        }
    }

    public void checkContent(ByteBuffer content, Consumer<Defect> defects) {
        if (this == GITMODULES) {
            SubmoduleRules.checkFile(content, defects);
        } else if (content.remaining() > MAX_ATTRIBUTES_BYTES) {
            defects.accept(Defect.GITATTRIBUTES_LARGE);
        } else if (hasLongLine(content)) {
            defects.accept(Defect.GITATTRIBUTES_LINE_LENGTH);
        }
    }

    /** Git reads attributes up to the first NUL. */
    private static boolean hasLongLine(ByteBuffer content) {
        int lineLength = 0;
        for (int i = content.position(); i < content.limit() && content.get(i) != 0; i++) {
            lineLength = content.get(i) == '\n' ? 0 : lineLength + 1;
            if (lineLength > MAX_ATTRIBUTES_LINE_BYTES) {
                return true;
            }
        }
        return false;
    }

    /** Spares nearly every name the regular expressions. */
    private static boolean canBeReserved(byte[] name) {
        for (byte value : name) {
            if (value == '~' || value == '\\') {
                return true;
            }
        }
        return name[0] == '.' || name[0] < 0;
    }

    /** A short name has 8 characters: a prefix of the name or, after 4 collisions, of {@code hashedName}; a tilde; a number. */
    private static String createNtfsRegex(String name, String hashedName) {
        StringBuilder regex = new StringBuilder("(\\." + name + "|" + name.substring(0, 6) + "~[1-4]");
        for (int length = 0; length <= 6; length++) {
            regex.append("|" + hashedName.substring(0, length) + "~[1-9]\\d{" + (6 - length) + "}");
        }
        return regex + ")[. ]*+(:|\\z)";
    }
}
