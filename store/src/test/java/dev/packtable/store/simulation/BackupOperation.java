package dev.packtable.store.simulation;

import static dev.packtable.store.simulation.Violation.checkInvariant;

import dev.packtable.store.PackResponse;
import dev.packtable.store.PoolReader;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositoryStore;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Downloads a pack of a whole pool, as a backup does. It asks twice, so the second answer can use a cached trailer. */
final class BackupOperation extends Operation {
    BackupOperation(ClientContext context, RepositoryName name) {
        super(context, name);
    }

    @Override
    void execute(RepositoryStore store) throws IOException {
        ModelRepository state = openSnapshot(store, name).state();
        // The tips of an earlier snapshot may be of any member, or have been collected since.
        List<ModelObject> haves = Stream.generate(() -> random.selectRecent(graph.listCommits()))
                .limit(random.nextInt(3))
                .toList();
        for (int i = 0; i < 2; i++) {
            checkPack(store.openPool(state.pool().value()), state, haves);
        }
    }

    private void checkPack(PoolReader pool, ModelRepository state, List<ModelObject> haves) throws IOException {
        ObjectSet reachable = state.computeReachable();
        Optional<PackResponse> response = pool.planPoolPack(
                ModelObject.listIds(state.refs().values().stream().distinct().toList()), ModelObject.listIds(haves));
        if (response.isEmpty()) {
            checkInvariant(
                    reachable.isEmpty() || !computeAlwaysReachable(state).containsAll(reachable),
                    "P2: the pool lacks the history of %s",
                    state);
            return;
        }
        PackCodec.Pack pack = context.packs().parsePack(downloadPack(response.get()));
        ObjectSet common = ObjectSet.ofClosure(haves);
        ObjectSet missing = reachable.subtract(common).subtract(pack.objects());
        checkInvariant(missing.isEmpty(), "P2: the pool's pack lacks the objects %s", missing);
        checkInvariant(
                reachable.containsAll(pack.objects()),
                "the pool's pack has the surplus objects %s",
                pack.objects().subtract(reachable));
        checkInvariant(
                common.containsAll(pack.getExternalBases()),
                "P2: the backup lacks some of the delta bases %s",
                pack.getExternalBases());
        recordOutcome(Coverage.Outcome.POOL_PACK_SERVED);
    }
}
