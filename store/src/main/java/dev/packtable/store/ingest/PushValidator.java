package dev.packtable.store.ingest;

import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.R_HEADS;

import dev.packtable.store.ObjectId;
import dev.packtable.store.PendingPush;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.RefCommand;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.pool.NumberAllocator;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.refs.RefSet;
import dev.packtable.store.refs.RepositoryState;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.roaringbitmap.RoaringBitmap;

/** Decides which commands of a push are acceptable in one snapshot. Writes nothing. Not thread-safe. */
record PushValidator(
        StoreServices services, PushSnapshot snapshot, PackIndex packIndex, PoolMatch match, CommandSet commands) {
    PushedHistory computeHistory(ThinBases bases, PushDefects defects, ProgressListener progress) {
        return PushedHistory.compute(snapshot, packIndex, bases, match, defects, listTipIds(), progress);
    }

    boolean hasUnconnectedTip(PushedHistory history) {
        return commands.getPending().stream().anyMatch(command -> isUnconnected(command, history));
    }

    private static boolean isUnconnected(RefCommand command, PushedHistory history) {
        return !command.isDelete() && !history.isConnected(history.getTipHandle(command.newId()));
    }

    /** Rejects in {@code commands} what fails a check, and returns the history of the others. */
    ValidatedPush validate(PushedHistory history, PushDefects defects) {
        if (hasUnconnectedTip(history)) {
            snapshot.getLoader()
                    .checkIndexCellsRetained(number ->
                            snapshot.isReachable(number) || match.duplicates().contains(number));
            commands.rejectIf(command -> isUnconnected(command, history), "missing necessary objects");
        }
        commands.rejectIf(
                command -> !command.isDelete()
                        && command.name().startsWith(R_HEADS)
                        && history.getReferences().getType(history.getTipHandle(command.newId())) != OBJ_COMMIT,
                "a branch must point to a commit");
        Set<String> nonFastForwardRefs = findNonFastForwards(history);
        if (commands.getPending().stream()
                .anyMatch(command -> nonFastForwardRefs.contains(command.name())
                        && packIndex.findEntry(command.oldId()) != PackIndex.NOT_FOUND)) {
            // A resent old tip whose index cell has been swept gets a new number, and so seems to be no ancestor.
            snapshot.getLoader().checkIndexCellsRetained(snapshot::isReachable);
        }
        commands.rejectNonFastForwards(snapshot.state(), nonFastForwardRefs);
        checkSizeLimit(history);
        checkAdoptedObjects(history, defects);
        commands.applyPolicy(() -> new PendingPush(
                snapshot.state().getPublicId(),
                commands.getPending(),
                nonFastForwardRefs,
                packIndex.getSentEntries().stream()
                        .mapToLong(packIndex.getPack()::getObjectSize)
                        .summaryStatistics(),
                () -> new QuarantineWriter(services, snapshot.state(), packIndex.getPack(), match.duplicates())
                        .write(() -> computeReachable(history))));
        if (commands.hasRejections()) {
            // A creation can depend on a rejected deletion, for its name or its space.
            commands.checkAgainst(snapshot.state());
            checkSizeLimit(history);
        }
        return new ValidatedPush(
                snapshot, packIndex, match, history, commands.getPending(), listTipIds(), nonFastForwardRefs);
    }

    private void checkAdoptedObjects(PushedHistory history, PushDefects defects) {
        RepositoryState source = snapshot.source();
        if (source == null && match.duplicates().isEmpty()) {
            return;
        }
        RoaringBitmap adopted = RoaringBitmap.andNot(
                source == null ? match.duplicates() : RoaringBitmap.or(match.duplicates(), source.getReachable()),
                snapshot.state().getReachable());
        if (!adopted.isEmpty()) {
            adopted.and(computeReachable(history));
            new AdoptedObjectChecker(snapshot.getLoader(), packIndex.getPack(), match, history, defects)
                    .checkObjects(adopted);
        }
    }

    /** Returns the objects of the pool that the new refs reach. */
    private RoaringBitmap computeReachable(PushedHistory history) {
        NumberedHistory numbered = numberProvisionally(history, listTipIds());
        RoaringBitmap reachable = new Graph(snapshot.getLoader(), numbered.getNodes())
                .computeReachable(listTipIds().stream()
                        .map(id -> numbered.getObject(history.getTipHandle(id)))
                        .toList());
        return reachable.selectRange(0, NumberAllocator.MAX_NUMBER);
    }

    private void checkSizeLimit(PushedHistory history) {
        if (SizeLimit.isSet(snapshot.state()) && !listTipIds().isEmpty()) {
            new SizeLimit(services, snapshot.state(), packIndex.getPack())
                    .check(commands, numberProvisionally(history, listTipIds()));
        }
    }

    /** Provisional numbers keep a rejected push from using up those of the pool. */
    private NumberedHistory numberProvisionally(PushedHistory history, List<ObjectId> tipIds) {
        return NumberedHistory.compute(
                services,
                snapshot.state(),
                packIndex.getPack(),
                match,
                history,
                tipIds,
                _ -> NumberAllocator.MAX_NUMBER);
    }

    private Set<String> findNonFastForwards(PushedHistory history) {
        RefSet refs = snapshot.state().getRefsLazily();
        List<RefCommand> updates = commands.getPending().stream()
                .filter(command -> !command.isCreate() && !command.isDelete())
                .filter(command -> !history.isRecentFirstParent(
                        refs.find(command.name()).orElseThrow().getId(), command.newId()))
                .toList();
        if (updates.isEmpty()) {
            return Set.of();
        }
        NumberedHistory numbered = numberProvisionally(
                history, updates.stream().map(RefCommand::newId).toList());
        return updates.stream()
                .filter(command -> !numbered.isReachableFrom(
                        command.newId(),
                        refs.find(command.name()).orElseThrow().record().getNumber()))
                .map(RefCommand::name)
                .collect(Collectors.toSet());
    }

    /** Returns the new IDs, that of the default branch first. */
    private List<ObjectId> listTipIds() {
        return commands.getPending().stream()
                .filter(command -> !command.isDelete())
                .sorted(CommandSet.orderByDefaultBranch(snapshot.state()))
                .map(RefCommand::newId)
                .toList();
    }
}
