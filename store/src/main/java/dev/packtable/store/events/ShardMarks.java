package dev.packtable.store.events;

import com.google.protobuf.ByteString;
import dev.packtable.store.proto.EventMark;
import dev.packtable.store.proto.EventSource;
import dev.packtable.store.support.Codecs;
import dev.packtable.table.Condition;
import dev.packtable.table.KeyRange;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.VersionedCell;
import dev.packtable.table.WriteResult;
import java.util.List;
import java.util.stream.Stream;

/** Publishes the marks that cluster version 2 has left in a shard. Later versions put theirs into the outboxes. */
record ShardMarks(EventShard shard, EventPublisher publisher) {
    private static final int MAX_MARKS_PER_READ = 32;

    /**
     * Turns marks into claims, and publishes them. If the caller {@code isCaughtUp}, it also publishes the claims of other
     * readers, which may have died. Returns whether more marks may be left.
     */
    boolean publishMarks(boolean isCaughtUp) {
        ReadResult read = shard.read(
                new RangeQuery(KeyRange.ofPrefix(EventShard.CLAIM_PREFIX), 0, MAX_MARKS_PER_READ),
                new RangeQuery(KeyRange.ofPrefix(EventShard.MARK_PREFIX), 0, MAX_MARKS_PER_READ));
        List<VersionedCell> claims = read.cells().getFirst();
        if (!claims.isEmpty() && isCaughtUp) {
            claims.forEach(claim -> publishClaim(claim, claim.version()));
        }
        List<VersionedCell> marks = read.cells().getLast();
        if (marks.isEmpty()) {
            return false;
        }
        List<Mutation> moves = marks.stream()
                .flatMap(mark ->
                        Stream.of(Mutation.deleteKey(mark.key()), new Mutation.Put(getClaimKey(mark), mark.value())))
                .toList();
        if (shard.write(marks.stream().map(Condition::requireUnchanged).toList(), moves)
                instanceof WriteResult.Applied(long version)) {
            marks.forEach(mark -> publishClaim(mark, version));
            return marks.size() == MAX_MARKS_PER_READ;
        }
        return true;
    }

    private void publishClaim(VersionedCell cell, long claimVersion) {
        EventSource source = Codecs.parseRecord(EventSource.parser(), cell.value());
        if (publisher.tryPublishBatch(
                shard, EventMark.newBuilder().setSource(source).build(), /* isPassive= */ false)) {
            shard.write(List.of(), List.of(new Mutation.Delete(KeyRange.ofKey(getClaimKey(cell)), claimVersion)));
        }
    }

    private static ByteString getClaimKey(VersionedCell markOrClaim) {
        return EventShard.CLAIM_PREFIX.concat(markOrClaim.key().substring(1));
    }
}
