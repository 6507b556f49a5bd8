package dev.packtable.store.ingest;

import dev.packtable.store.ObjectId;
import dev.packtable.store.RefCommand;
import java.util.List;
import java.util.Set;

/**
 * The commands of a push that passed every check in {@code snapshot}, and their history.
 *
 * @param tipIds the new IDs of {@code commands}, that of the default branch first
 */
record ValidatedPush(
        PushSnapshot snapshot,
        PackIndex packIndex,
        PoolMatch match,
        PushedHistory history,
        List<RefCommand> commands,
        List<ObjectId> tipIds,
        Set<String> nonFastForwardRefs) {}
