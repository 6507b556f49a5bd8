package dev.packtable.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.cluster.metadata.CacheBudget;
import dev.packtable.cluster.metadata.HashRange;
import dev.packtable.cluster.metadata.MetadataMessages;
import dev.packtable.cluster.metadata.MetadataState;
import dev.packtable.cluster.metadata.StoredCells;
import dev.packtable.cluster.proto.MetadataRead;
import dev.packtable.cluster.proto.MetadataReadResult;
import dev.packtable.cluster.storage.StoreReader;
import java.util.List;

/** Reads what a replica would serve after a restart. */
public final class StoredStates {
    private StoredStates() {}

    /** Checks that the replicas' ranges are disjoint, and that each stored cell is in one of them and in its size. */
    public static void assertEachCellHasOneReplica(StoreReader store) {
        List<HashRange> ranges = StoredReplica.loadAll(store).stream()
                .map(replica -> StoredReplica.getRange(replica.record()))
                .toList();
        long replicaBytes = 0;
        for (HashRange range : ranges) {
            assertThat(ranges)
                    .as("RangesAreDisjoint")
                    .filteredOn(range::overlaps)
                    .containsExactly(range);
            replicaBytes += new MetadataState(store, range.groupId(), new CacheBudget(1 << 20, 1))
                    .getSummary()
                    .getSizeBytes();
        }
        assertThat(replicaBytes).as("NoOrphanCells").isEqualTo(StoredCells.sumSizeBytes(store));
    }

    /** Answers {@code reads} from the group's checkpoint and its whole log. It writes nothing. */
    public static List<MetadataReadResult> readAfterReplay(StoreReader store, long groupId, List<MetadataRead> reads) {
        StoredReplica stored = StoredReplica.loadAll(store).stream()
                .filter(replica -> replica.record().getGroupId() == groupId)
                .findFirst()
                .orElseThrow();
        assertThat(stored.getBase()).isEqualTo(stored.checkpoint());
        MetadataState state = new MetadataState(store, groupId, new CacheBudget(1 << 20, 1));
        stored.entries().stream()
                .filter(entry -> !entry.hasMembershipChange())
                .forEach(entry -> state.apply(
                        entry.getIndex(),
                        MetadataMessages.parseWrite(RaftLogStore.readCommand(store, groupId, entry.getIndex()))));
        return reads.stream().map(state::read).toList();
    }
}
