package dev.packtable.chaos.record;

import java.util.List;

/** An event of the feed, with the fields that docs/events.md describes. */
public record FeedEvent(String type, String repositoryId, String repository, String time, List<RefChange> updates) {}
