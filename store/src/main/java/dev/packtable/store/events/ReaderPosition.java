package dev.packtable.store.events;

import com.google.protobuf.ByteString;
import dev.packtable.store.proto.EventReaderPosition;
import dev.packtable.store.support.Codecs;
import dev.packtable.table.Condition;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import dev.packtable.table.VersionedCell;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records roughly how far a shard's foremost reader has read, so that no writer erases its next events. Thread-safe. */
final class ReaderPosition {
    static final ByteString KEY = ByteString.copyFromUtf8("r");

    /** After this long without a read, the feed has no reader to wait for. */
    static final Duration READER_TIMEOUT = Duration.ofDays(7);

    private static final Logger LOG = LoggerFactory.getLogger(ReaderPosition.class);
    private static final Duration REFRESH_INTERVAL = Duration.ofHours(1);
    private static final int UPDATES_PER_RETENTION = 32;

    private final EventShard shard;
    private volatile EventReaderPosition lastRecorded = EventReaderPosition.getDefaultInstance();

    ReaderPosition(EventShard shard) {
        this.shard = shard;
    }

    /** Returns the position in {@code cell}, unless its reader has timed out. */
    static Optional<Long> findActivePosition(Optional<VersionedCell> cell, long nowMillis) {
        return cell.map(ReaderPosition::parseCell)
                .filter(reader -> Math.abs(nowMillis - reader.getEpochMillis()) < READER_TIMEOUT.toMillis())
                .map(EventReaderPosition::getPosition);
    }

    /** Most calls make no request. After a failure, the next call tries again. */
    void recordPosition(long position) {
        long nowMillis = shard.runtime().getEpochMillis();
        EventReaderPosition last = lastRecorded;
        boolean isCurrent = position < last.getPosition() + shard.retainedBytes() / UPDATES_PER_RETENTION
                && Math.abs(nowMillis - last.getEpochMillis()) < REFRESH_INTERVAL.toMillis();
        if (isCurrent) {
            return;
        }
        try {
            Optional<VersionedCell> cell = shard.read(RangeQuery.ofKey(KEY)).findFirst(0);
            EventReaderPosition reader = EventReaderPosition.newBuilder()
                    .setPosition(Math.max(
                            position, findActivePosition(cell, nowMillis).orElse(0L)))
                    .setEpochMillis(nowMillis)
                    .build();
            Condition isUnchanged = new Condition.VersionEquals(
                    KEY, cell.map(VersionedCell::version).orElse(0L));
            if (shard.write(List.of(isUnchanged), List.of(new Mutation.Put(KEY, reader.toByteString())))
                    .isApplied()) {
                lastRecorded = reader;
            }
        } catch (UnavailableException | UnknownOutcomeException e) {
            LOG.debug("the reader position of event shard {} is not recorded", shard.index(), e);
        }
    }

    private static EventReaderPosition parseCell(VersionedCell cell) {
        return Codecs.parseRecord(EventReaderPosition.parser(), cell.value());
    }
}
