package dev.packtable.store;

import java.util.List;

/**
 * Consecutive events of the feed, and the cursor that follows them.
 *
 * @param hasMore whether changes from before the read may have events after {@code nextCursor}
 */
public record EventPage(List<Event> events, String nextCursor, boolean hasMore) {
    /** Asks for an empty page whose cursor follows the earlier changes, unless it {@code hasMore}. */
    public static final String END_CURSOR = "now";
}
