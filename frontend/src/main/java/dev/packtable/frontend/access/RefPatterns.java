package dev.packtable.frontend.access;

import static org.eclipse.jgit.lib.Constants.R_REFS;

import dev.packtable.frontend.request.Latin1Strings;
import dev.packtable.store.InvalidRequestException;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.Repository;
import org.jspecify.annotations.Nullable;

/**
 * A set of ref names. Immutable. A pattern is a full ref name, or ends in {@code /*} and matches any depth. A match takes
 * O(log patterns).
 */
public final class RefPatterns {
    /** The absence of a limit. Unlike {@code refs/*}, it leaves an admin the whole repository. */
    public static final RefPatterns UNLIMITED = new RefPatterns(List.of("*"));

    private static final int MAX_COUNT = 1_000;
    private static final int MAX_PATTERN_BYTES = 1_024;

    private final List<String> patterns;

    /** Byte strings, of which none covers another. An element is a full name, or a prefix if {@link #isPrefix}. */
    private final NavigableSet<String> elements = new TreeSet<>();

    private RefPatterns(List<String> patterns) {
        this.patterns = List.copyOf(patterns);
        patterns.stream().map(RefPatterns::toElement).sorted().forEach(element -> {
            if (!matches(element)) {
                elements.add(element);
            }
        });
    }

    public static RefPatterns parse(List<String> patterns) {
        checkCount(patterns.size());
        patterns.forEach(RefPatterns::checkPattern);
        return new RefPatterns(patterns);
    }

    /** Returns {@link #UNLIMITED} for null. */
    public static RefPatterns parseOptional(@Nullable List<String> patterns) {
        return patterns == null ? UNLIMITED : parse(patterns);
    }

    static RefPatterns union(List<RefPatterns> sets) {
        if (sets.size() == 1) {
            return sets.getFirst();
        }
        return sets.stream().allMatch(RefPatterns::isLimited)
                ? new RefPatterns(
                        sets.stream().flatMap(set -> set.patterns.stream()).toList())
                : UNLIMITED;
    }

    /** Two patterns are either nested or disjoint, so the result has each pattern that the other set covers. */
    RefPatterns intersect(RefPatterns other) {
        if (!isLimited() || !other.isLimited()) {
            return isLimited() ? this : other;
        }
        return new RefPatterns(Stream.concat(streamCoveredBy(other), other.streamCoveredBy(this))
                .distinct()
                .toList());
    }

    public boolean isLimited() {
        return !equals(UNLIMITED);
    }

    /** Returns the patterns as they were given. */
    List<String> getPatterns() {
        return patterns;
    }

    /** The inverse of {@link #parseOptional}. */
    public @Nullable List<String> findPatterns() {
        return isLimited() ? patterns : null;
    }

    /** {@code refName} is a byte string. */
    boolean matches(String refName) {
        String element = elements.floor(refName);
        return element != null && (isPrefix(element) ? refName.startsWith(element) : refName.equals(element));
    }

    /** Returns, in order, disjoint names and prefixes that cover this set and the byte string {@code addedRefName}. */
    Stream<String> streamElements(String addedRefName) {
        return matches(addedRefName)
                ? elements.stream()
                : Stream.concat(elements.stream(), Stream.of(addedRefName)).sorted();
    }

    static boolean isPrefix(String element) {
        return element.isEmpty() || element.endsWith("/");
    }

    static void checkCount(int patternCount) {
        if (patternCount > MAX_COUNT) {
            throw new InvalidRequestException("refs must have at most " + MAX_COUNT + " patterns in all");
        }
    }

    private Stream<String> streamCoveredBy(RefPatterns other) {
        return patterns.stream().filter(pattern -> other.matches(toElement(pattern)));
    }

    private static String toElement(String pattern) {
        return Latin1Strings.fromText(pattern.endsWith("*") ? pattern.substring(0, pattern.length() - 1) : pattern);
    }

    private static void checkPattern(String pattern) {
        if (Latin1Strings.fromText(pattern).length() > MAX_PATTERN_BYTES) {
            throw new InvalidRequestException("a ref pattern must have at most " + MAX_PATTERN_BYTES + " bytes");
        }
        String name = pattern.endsWith("/*") ? toElement(pattern) + "x/x" : Latin1Strings.fromText(pattern);
        if (!name.startsWith(R_REFS) || name.indexOf('/', R_REFS.length()) < 0 || !Repository.isValidRefName(name)) {
            throw new InvalidRequestException(
                    "ref pattern '" + pattern + "' is not a full ref name, or a prefix of one that ends in /*");
        }
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof RefPatterns set && patterns.equals(set.patterns);
    }

    @Override
    public int hashCode() {
        return patterns.hashCode();
    }

    @Override
    public String toString() {
        return patterns.toString();
    }
}
