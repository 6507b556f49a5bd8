package dev.packtable.store.events;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.proto.EventCursor;
import dev.packtable.store.proto.EventReaderPosition;
import dev.packtable.store.proto.EventRecord;
import dev.packtable.table.Condition;
import dev.packtable.table.KeyRange;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.memory.InMemoryMetadataTable;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

final class EventShardTest {
    private static final EventRecord EVENT =
            EventRecord.newBuilder().setName("x".repeat(98)).build();

    private final EventShard shard = createShard();

    @Test
    void cursorExpiresExactlyWhenItsNextEventIsDeleted() {
        append(shard, 1);
        EventCursor cursor = readFirstCursor(shard);

        append(shard, 9);
        assertThat(shard.readEvents(cursor, 100).cells()).hasSize(9);
        append(shard, 1);

        assertThatThrownBy(() -> shard.readEvents(cursor, 100)).hasMessageContaining("expired");
        assertThat(shard.readEvents(null, 100).cells()).hasSize(8);
        assertThat(shard.read(RangeQuery.ofRange(KeyRange.ALL)).cells().getFirst())
                .as("the events and the head")
                .hasSize(10);
    }

    @Test
    void pacedAppendErasesNothingThatTheForemostReaderNeeds() {
        ReaderPosition reader = new ReaderPosition(shard);
        reader.recordPosition(0);
        append(shard, 8, /* isPaced= */ true);

        assertThatThrownBy(() -> append(shard, 1, /* isPaced= */ true)).isInstanceOf(UnavailableException.class);

        reader.recordPosition(2L * EVENT.getSerializedSize());
        new ReaderPosition(shard).recordPosition(0);
        append(shard, 2, /* isPaced= */ true);
        assertThatThrownBy(() -> append(shard, 1, /* isPaced= */ true)).isInstanceOf(UnavailableException.class);
    }

    @Test
    void pacedAppendWaitsForNoAbsentOrExpiredReader() {
        append(shard, 10, /* isPaced= */ true);
        new ReaderPosition(shard).recordPosition(0);
        append(shard, 1, /* isPaced= */ true);

        EventShard other = createShard();
        EventReaderPosition timedOut = EventReaderPosition.newBuilder()
                .setEpochMillis(System.currentTimeMillis() - ReaderPosition.READER_TIMEOUT.toMillis())
                .build();
        other.write(List.of(), List.of(new Mutation.Put(ReaderPosition.KEY, timedOut.toByteString())));
        append(other, 10, /* isPaced= */ true);
    }

    @Test
    void refusesCursorOfAnotherCluster() {
        EventShard other = createShard();
        append(other, 1);
        append(shard, 2);

        assertThatThrownBy(() -> shard.readEvents(readFirstCursor(other), 100))
                .isInstanceOf(InvalidRequestException.class);
    }

    private static EventShard createShard() {
        return new EventShard(new InMemoryMetadataTable(), 0, 8L * EVENT.getSerializedSize(), StoreFixture.RUNTIME);
    }

    private static EventCursor readFirstCursor(EventShard shard) {
        EventShard.Slice slice = shard.readEvents(null, 1);
        return EventCursor.newBuilder()
                .addTags(slice.tag())
                .addPositions(slice.removeEvent())
                .build();
    }

    private static void append(EventShard shard, int count) {
        append(shard, count, /* isPaced= */ false);
    }

    private static void append(EventShard shard, int count, boolean isPaced) {
        assertThat(shard.tryAppend(
                        Collections.nCopies(count, EVENT),
                        List.of(Condition.requireAbsent(EventShard.MARK_PREFIX)),
                        List.of(),
                        isPaced))
                .isTrue();
    }
}
