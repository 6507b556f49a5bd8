package dev.packtable.store;

import java.util.Comparator;

/** A ref with the committer date of the commit that it peels to, in epoch seconds, or with 0 if it peels to no commit. */
public record DatedRef(Ref ref, long commitTime) {
    /** Equal dates are in name order. */
    public static final Comparator<DatedRef> NEWEST_FIRST = Comparator.comparingLong(DatedRef::commitTime)
            .reversed()
            .thenComparing(dated -> dated.ref().name());
}
