package dev.packtable.store.refs;

import static org.eclipse.jgit.lib.Constants.R_HEADS;
import static org.eclipse.jgit.lib.Constants.R_TAGS;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Git's rules for ref names, as in {@code git check-ref-format}. JGit's check differs from them. */
public final class RefNames {
    public static final int MAX_BYTES = 4096;

    private static final Pattern FORBIDDEN =
            Pattern.compile("[\\x00-\\x20\\x7f~^:?*\\[\\\\]|\\.\\.|@\\{|//|/\\.|\\.lock(/|\\z)|[./]\\z");

    /** Leaves 1 KiB of a path's 4 KiB to the directory of a clone. */
    private static final int MAX_CLONABLE_BYTES = 3072;

    /**
     * A file name has at most 255 bytes, and git appends {@code .lock} to the last one. A branch below {@code HEAD/}
     * conflicts with a clone's {@code origin/HEAD}.
     */
    private static final Pattern UNCLONABLE = Pattern.compile("/[^/]{256}|/[^/]{251,}\\z|\\Arefs/heads/HEAD/");

    private RefNames() {}

    public static boolean isValid(String name) {
        return name.length() <= MAX_BYTES
                && name.startsWith("refs/")
                && name.indexOf('/', "refs/".length()) >= 0
                && !FORBIDDEN.matcher(name).find();
    }

    /** Returns whether a clone can store a valid {@code name} as a file. Earlier releases have created other names. */
    public static boolean isClonable(String name) {
        return name.length() <= MAX_CLONABLE_BYTES && !UNCLONABLE.matcher(name).find();
    }

    /** Returns the names that cannot exist beside {@code name}: {@code refs/a} for {@code refs/a/b}. */
    public static List<String> listAncestors(String name) {
        List<String> ancestors = new ArrayList<>();
        for (int end = name.indexOf('/', "refs/".length()); end >= 0; end = name.indexOf('/', end + 1)) {
            ancestors.add(name.substring(0, end));
        }
        return ancestors;
    }

    /** Returns whether the name of a branch or tag can start with {@code prefix}. */
    static boolean canPrefixBranchOrTag(String prefix) {
        return isBranchOrTag(prefix) || R_HEADS.startsWith(prefix) || R_TAGS.startsWith(prefix);
    }

    /** Returns whether forks inherit the ref. */
    public static boolean isBranchOrTag(String name) {
        return name.startsWith(R_HEADS) || name.startsWith(R_TAGS);
    }
}
