package dev.packtable.store.fsck;

import java.util.Locale;
import java.util.regex.Pattern;

/** A reason to refuse an object. What git only warns about, and the harmless defects of old histories, are not listed. */
public enum Defect {
    // The object's references cannot be parsed.
    BAD_OBJECT_SHA1(false),
    BAD_PARENT_SHA1(false),
    BAD_TREE(false),
    BAD_TREE_SHA1(false),
    BAD_TYPE(false),
    MISSING_OBJECT(false),
    MISSING_TAG_ENTRY(false),
    MISSING_TREE(false),
    MISSING_TYPE_ENTRY(false),
    TRUNCATED_OBJECT(false),

    // A checkout could write outside its work tree.
    FULL_PATHNAME(false),
    HAS_DOT(false),
    HAS_DOTDOT(false),
    HAS_DOTGIT(false),
    DUPLICATE_ENTRIES_OF_DIFFERENT_TYPES(false),

    // Git reads and serves these, so existing histories have them.
    BAD_DATE(true),
    BAD_DATE_OVERFLOW(true),
    BAD_EMAIL(true),
    BAD_NAME(true),
    DUPLICATE_ENTRIES(true),
    GITATTRIBUTES_BLOB(true),
    GITATTRIBUTES_LARGE(true),
    GITATTRIBUTES_LINE_LENGTH(true),
    GITATTRIBUTES_MISSING(true),
    GITMODULES_BLOB(true),
    GITMODULES_LARGE(true),

    GITMODULES_NAME(true),
    GITMODULES_PATH(true),
    GITMODULES_SYMLINK(true),
    GITMODULES_UPDATE(true),
    GITMODULES_URL(true),
    LARGE_PATHNAME(true),
    MISSING_AUTHOR(true),
    MISSING_COMMITTER(true),
    MISSING_EMAIL(true),
    MISSING_NAME_BEFORE_EMAIL(true),
    MISSING_SPACE_BEFORE_EMAIL(true),
    MULTIPLE_AUTHORS(true),
    NUL_IN_COMMIT(true),
    NUL_IN_HEADER(true),
    NULL_SHA1(true),
    TREE_NOT_SORTED(true),
    UNTERMINATED_HEADER(true),
    ZERO_PADDED_DATE(true);

    private static final Pattern WORD_START = Pattern.compile("_(.)");

    private final boolean isImportable;

    Defect(boolean isImportable) {
        this.isImportable = isImportable;
    }

    public boolean isImportable() {
        return isImportable;
    }

    /** Returns the name in the form of git's {@code fsck.<msg-id>}, such as {@code multipleAuthors}. */
    public String getMessageId() {
        return WORD_START
                .matcher(name().toLowerCase(Locale.ROOT))
                .replaceAll(match -> match.group(1).toUpperCase(Locale.ROOT));
    }
}
