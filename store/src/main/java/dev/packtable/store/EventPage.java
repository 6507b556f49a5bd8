package dev.packtable.store;

import java.util.List;

/** Consecutive events of the feed, and the cursor that follows them. */
public record EventPage(List<Event> events, String nextCursor) {}
