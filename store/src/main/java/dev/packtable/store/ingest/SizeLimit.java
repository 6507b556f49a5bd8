package dev.packtable.store.ingest;

import dev.packtable.store.graph.Graph;
import dev.packtable.store.layout.SpooledPack;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.refs.RefEntry;
import dev.packtable.store.refs.RepositorySize;
import dev.packtable.store.refs.RepositoryState;
import java.nio.IntBuffer;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** Checks a push against its repository's {@code max_size_bytes}. */
record SizeLimit(StoreServices services, RepositoryState state, SpooledPack pack) {
    static boolean isSet(RepositoryState state) {
        return state.getRecord().getMaxSizeBytes() > 0;
    }

    /** Checks work that was staged for an earlier state. */
    void check(CommandSet commands, StagedPush push) {
        if (isSet(state) && push.isPublishable(state.getLoader())) {
            check(
                    commands,
                    push.updates(),
                    push.getGraph(state.getLoader()),
                    push.newObjects()
                            .map(objects -> objects.content().numbers())
                            .orElse(IntBuffer.allocate(0)));
        }
    }

    void check(CommandSet commands, NumberedHistory history) {
        List<RefEntry> updates = commands.getPending().stream()
                .map(command -> command.isDelete()
                        ? RefEntry.ofDeletion(command.name())
                        : new RefEntry(command.name(), history.createRefRecord(command.newId())))
                .toList();
        check(commands, updates, new Graph(state.getLoader(), history.getNodes()), history.getNumbers());
    }

    /** A push that adds no more than it frees is allowed even above the limit. {@code numbers} is by entry. */
    private void check(CommandSet commands, List<RefEntry> updates, Graph graph, IntBuffer numbers) {
        RepositorySize sizes = new RepositorySize(services, state);
        RoaringBitmap reachable = state.computeReachable(updates, graph);
        RoaringBitmap added = RoaringBitmap.andNot(reachable, state.getReachable());
        long growthBytes = -sizes.sumSizes(RoaringBitmap.andNot(state.getReachable(), reachable));
        for (int entry = 0; entry < numbers.limit(); entry++) {
            if (added.checkedRemove(numbers.get(entry))) {
                growthBytes += pack.getObjectSize(entry);
            }
        }
        growthBytes += sizes.sumSizes(added);
        long sizeBytes = growthBytes > 0 ? sizes.computeSize() + growthBytes : 0;
        long maxBytes = state.getRecord().getMaxSizeBytes();
        if (sizeBytes > maxBytes) {
            commands.rejectIf(
                    command -> !command.isDelete(),
                    "the repository would have " + sizeBytes + " bytes, and its max_size_bytes is " + maxBytes);
        }
    }
}
