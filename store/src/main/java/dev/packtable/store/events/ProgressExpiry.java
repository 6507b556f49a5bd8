package dev.packtable.store.events;

import com.google.protobuf.ByteString;
import dev.packtable.store.proto.EventProgress;
import dev.packtable.store.runtime.RarePath;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.support.Codecs;
import dev.packtable.table.KeyRange;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.VersionedCell;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Deletes the progress of repositories that were deleted long ago. Safety rests on {@link EventShard#EXPIRY_KEY}, not on time. */
record ProgressExpiry(EventShard shard) {
    void expireCells() {
        KeyRange range = KeyRange.ofPrefix(EventShard.PROGRESS_PREFIX);
        for (List<VersionedCell> page = readPage(range);
                !page.isEmpty();
                page = readPage(range.startAfter(page.getLast().key()))) {
            List<Mutation> mutations = page.stream()
                    .filter(this::hasExpired)
                    .map(cell -> new Mutation.Delete(KeyRange.ofKey(cell.key()), cell.version()))
                    .collect(Collectors.toCollection(ArrayList::new));
            if (!mutations.isEmpty()) {
                shard.runtime().recordPath(RarePath.EVENT_PROGRESS_EXPIRES);
                mutations.add(new Mutation.Put(EventShard.EXPIRY_KEY, ByteString.EMPTY));
                shard.write(List.of(), mutations);
            }
        }
    }

    private List<VersionedCell> readPage(KeyRange range) {
        return shard.read(new RangeQuery(range, 0, shard.runtime().getThreshold(Threshold.EVENT_EXPIRY_PAGE_SIZE)))
                .cells()
                .getFirst();
    }

    /** A time that is as far in the future came from a wrong clock. */
    private boolean hasExpired(VersionedCell cell) {
        EventProgress progress = Codecs.parseRecord(EventProgress.parser(), cell.value());
        StoreRuntime runtime = shard.runtime();
        return progress.getIsDeleted()
                && Math.abs(runtime.getEpochMillis() - progress.getDeletedEpochMillis())
                        > TimeUnit.SECONDS.toMillis(runtime.getThreshold(Threshold.EVENT_PROGRESS_SECONDS));
    }
}
