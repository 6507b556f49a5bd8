package dev.packtable.store;

import java.time.Instant;
import java.util.List;

/**
 * The ref updates of one push.
 *
 * @param sequence positive, and rising in the order in which the repository's pushes took effect; not consecutive
 * @param time the clock of the front end that took the push
 */
public record RefLogEntry(long sequence, Instant time, String subject, List<RefCommand> commands) {}
