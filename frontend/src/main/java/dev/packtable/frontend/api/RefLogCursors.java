package dev.packtable.frontend.api;

import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.Repository;
import java.util.function.IntConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A cursor is the ID of a ref log and a sequence in it, so that no other log of the same name accepts it. */
final class RefLogCursors {
    /** Release 0.1.0 issued the sequence alone. */
    private static final Pattern SYNTAX = Pattern.compile("(?:([0-9a-f]{32})-)?([0-9]{1,18})");

    private RefLogCursors() {}

    static String formatCursor(Repository repository, long sequence) {
        return repository.getRefLogId() + "-" + sequence;
    }

    static long parseSequence(Repository repository, String cursor, IntConsumer memoryReserver) {
        Matcher match = SYNTAX.matcher(cursor);
        if (!match.matches()) {
            throw new InvalidRequestException("cursor must be the cursor or next_cursor of an earlier response");
        }
        long sequence = Long.parseLong(match.group(2));
        boolean isFromThisLog = match.group(1) == null
                ? sequence == 0 || repository.acceptsBareSequence(sequence, memoryReserver)
                : match.group(1).equals(repository.getRefLogId());
        if (!isFromThisLog) {
            throw new InvalidRequestException("cursor " + cursor
                    + " is from another repository, or from before a deletion or restore of this one");
        }
        return sequence;
    }
}
