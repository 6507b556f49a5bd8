package dev.packtable.store.recovery;

import static dev.packtable.store.maintenance.LostData.isLost;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.packtable.store.ObjectId;
import dev.packtable.store.RefCommand;
import dev.packtable.store.SalvagedRepository;
import dev.packtable.store.SalvagedRepository.Loss;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolCells;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.RefLogArchive;
import dev.packtable.store.proto.RefRecord;
import dev.packtable.store.proto.RefSnapshot;
import dev.packtable.store.proto.RepositoryRecord;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.refs.RefEntry;
import dev.packtable.store.refs.RefLog;
import dev.packtable.store.refs.RefLogPages;
import dev.packtable.store.refs.RefSet;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.refs.StagedRefs;
import dev.packtable.table.Mutation;
import dev.packtable.table.VersionedCell;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** One attempt to make every ref of a repository, and its ref log, readable in full. Not thread-safe. */
final class MemberSalvage {
    private static final String SUBJECT = "packtable salvage";

    private final StoreServices services;

    private final RepositoryState state;
    private final ObjectLoader loader;
    private final IntactHistory history;
    private final RefRepair refRepair;
    private final Predicate<StoredValue> isSnapshotValueLost;

    MemberSalvage(
            StoreServices services,
            RepositoryState state,
            IntactHistory history,
            RefRepair refRepair,
            Predicate<StoredValue> isSnapshotValueLost) {
        this.services = services;
        this.state = state;
        this.history = history;
        this.refRepair = refRepair;
        this.isSnapshotValueLost = isSnapshotValueLost;
        loader = state.getLoader();
    }

    /** A write that is not committed yet, the objects to save before it, and what to report after it. */
    record Repair(PoolWrite write, RoaringBitmap droppedObjects, SalvagedRepository report) {}

    /** Returns the next repair, or nothing if the repository is intact. The ref log is first, since refs need it. */
    Optional<Repair> planRepair() {
        return planRefLogRepair().or(this::planRefRepair);
    }

    private Optional<Repair> planRefLogRepair() {
        long member = state.getId().member();
        PoolCells read = state.readCells(
                PoolCell.REF_LOG_ARCHIVE.createQuery(member), PoolCell.LARGE_REF_LOG.createQuery(member));
        List<Mutation> mutations = new ArrayList<>();
        for (VersionedCell cell : read.list(PoolCell.REF_LOG_ARCHIVE, member)) {
            List<RefLogArchive.Page> pages = RefLogPages.listAll(loader, PoolCell.REF_LOG_ARCHIVE.decode(cell));
            if (pages.removeIf(page -> isLost(loader, page.getRecords()))) {
                pages.removeIf(page -> page.getLevel() > 0);
                RefLogArchive archive = RefLogPages.createArchive(services, loader.getSnapshot(), pages);
                mutations.add(new Mutation.Put(cell.key(), archive.toByteString()));
            }
        }
        for (VersionedCell cell : read.list(PoolCell.LARGE_REF_LOG, member)) {
            if (isLost(loader, PoolCell.LARGE_REF_LOG.decode(cell))) {
                mutations.add(Mutation.deleteKey(cell.key()));
            }
        }
        if (mutations.isEmpty()) {
            return Optional.empty();
        }
        PoolWrite write = state.startWrite().requireNoneNewer(PoolCell.REF_LOG_ARCHIVE.getRange(member));
        mutations.forEach(write::add);
        return createRepair(write, new RoaringBitmap(), Set.of(Loss.REF_LOG), List.of());
    }

    private Optional<Repair> planRefRepair() {
        if (PoolCell.REPOSITORY.listReferences(state.getRecord()).anyMatch(isSnapshotValueLost)) {
            return planSnapshotRebuild();
        }
        Set<RefEntry> danglingRefs = Set.copyOf(refRepair.listDanglingRefs(state));
        if (danglingRefs.isEmpty() && history.isIntact(state)) {
            return Optional.empty();
        }
        Map<String, List<ObjectId>> loggedValues = readLoggedValues();
        List<RefEntry> updates = new ArrayList<>();
        RoaringBitmap dropped = new RoaringBitmap();
        state.getRefs()
                .listAll()
                .filter(ref -> danglingRefs.contains(ref) || !history.isIntact(loader, ref.getTarget()))
                .forEach(ref -> {
                    updates.add(findReplacement(ref.name(), addValue(loggedValues, ref.name(), ref.getId())));
                    dropped.or(history.listDropped(loader, ref, danglingRefs.contains(ref), updates.getLast()));
                });
        List<RefCommand> commands = toCommands(updates, state.getRefs()::getIdOrZero);
        return createRepair(startRefWrite(state, updates, commands), dropped, Set.of(), commands);
    }

    private Optional<Repair> planSnapshotRebuild() {
        Map<String, List<ObjectId>> values = readLoggedValues();
        RefSet readableRefs = replaceSnapshots(this::selectReadableLayers).getRefs();
        Stream.concat(readableRefs.listAll(), state.listOverlay(0).stream())
                .forEach(ref -> addValue(values, ref.name(), getIdOrZero(ref)));
        List<RefEntry> refs = values.entrySet().stream()
                .map(ref -> findReplacement(ref.getKey(), ref.getValue()))
                .toList();
        List<RefCommand> commands =
                toCommands(refs, name -> requireNonNull(values.get(name)).getLast());
        RepositoryState withoutRefs = replaceSnapshots(_ -> RefSnapshot.getDefaultInstance());
        return createRepair(
                startRefWrite(withoutRefs, refs, commands),
                history.listVerified(),
                Set.of(Loss.REF_SNAPSHOT),
                Stream.concat(commands.stream(), listUncertainRefs(values.keySet()))
                        .toList());
    }

    /**
     * Returns deletions of the refs that only the layers below a lost one have. They can be the hidden refs of a parent, so
     * they go to the operator and not to the ref log.
     */
    private Stream<RefCommand> listUncertainRefs(Set<String> knownNames) {
        List<StoredValue> layers = Stream.of(
                        state.getRecord().getSharedRefs(), state.getRecord().getPrivateRefs())
                .flatMap(snapshot -> snapshot.getLayersList().stream())
                .filter(isSnapshotValueLost.negate())
                .toList();
        return RefSet.read(loader, layers)
                .listAll()
                .filter(ref -> !knownNames.contains(ref.name()))
                .map(ref -> new RefCommand(ref.name(), ref.getId(), ObjectId.zeroId()));
    }

    /** Omits the layers below a lost one too, since that may have removed a parent's hidden refs from a fork. */
    private RefSnapshot selectReadableLayers(RefSnapshot snapshot) {
        return RefSnapshot.newBuilder()
                .addAllLayers(snapshot.getLayersList().stream()
                        .takeWhile(isSnapshotValueLost.negate())
                        .toList())
                .build();
    }

    /** Returns the repository with changed snapshots, and without its overlay. */
    private RepositoryState replaceSnapshots(UnaryOperator<RefSnapshot> change) {
        RepositoryRecord record = state.getRecord().toBuilder()
                .setSharedRefs(change.apply(state.getRecord().getSharedRefs()))
                .setPrivateRefs(change.apply(state.getRecord().getPrivateRefs()))
                .build();
        ByteString key = PoolCell.REPOSITORY.getKey(state.getId().member());
        return new RepositoryState(
                services, loader, new VersionedCell(key, record.toByteString(), state.getRecordVersion()));
    }

    /** Returns the values that each ref has had since it was last created, the oldest first. */
    private Map<String, List<ObjectId>> readLoggedValues() {
        Map<String, List<ObjectId>> values = new TreeMap<>();
        RefLog.read(state)
                .streamEntries(0, _ -> {})
                .flatMap(entry -> entry.commands().stream())
                .forEach(command -> {
                    addValue(values, command.name(), command.oldId());
                    addValue(values, command.name(), command.newId());
                });
        return values;
    }

    /** Appends {@code id} to the values of {@code refName}, and returns those. The zero ID discards the older ones. */
    private static List<ObjectId> addValue(Map<String, List<ObjectId>> values, String refName, ObjectId id) {
        List<ObjectId> refValues = values.computeIfAbsent(refName, _ -> new ArrayList<>());
        if (id.equals(ObjectId.zeroId())) {
            refValues.clear();
        }
        refValues.add(id);
        return refValues;
    }

    private RefEntry findReplacement(String refName, List<ObjectId> valuesOldestFirst) {
        return history.findReplacement(loader, valuesOldestFirst.reversed())
                .map(target -> new RefEntry(refName, createRefRecord(target)))
                .orElseGet(() -> RefEntry.ofDeletion(refName));
    }

    private RefRecord createRefRecord(NumberedObject target) {
        return RefEntry.createRecord(loader.readInfo(target.number()).id(), target, loader);
    }

    private PoolWrite startRefWrite(RepositoryState base, List<RefEntry> updates, List<RefCommand> commands) {
        StagedRefs fold = StagedRefs.write(services, base, updates, new Graph(loader));
        PoolWrite write = fold.addTo(state.startWrite())
                .requireNoneNewer(PoolCell.REF.getRange(state.getId().member()))
                .put(PoolCell.GARBAGE.getKey(), ByteString.EMPTY)
                // No ref may have reached a value that a force push had replaced.
                .excludeFromGc(fold::readReachable);
        if (!commands.isEmpty()) {
            RefLog.append(services, write, state, commands, SUBJECT);
        }
        return write;
    }

    private Optional<Repair> createRepair(
            PoolWrite write, RoaringBitmap droppedObjects, Set<Loss> losses, List<RefCommand> commands) {
        return Optional.of(new Repair(
                write,
                droppedObjects,
                new SalvagedRepository(state.getSettings().name(), losses, commands)));
    }

    private static List<RefCommand> toCommands(List<RefEntry> updates, Function<String, ObjectId> oldIds) {
        return updates.stream()
                .map(update -> new RefCommand(update.name(), oldIds.apply(update.name()), getIdOrZero(update)))
                .filter(command -> !command.oldId().equals(command.newId()))
                .toList();
    }

    private static ObjectId getIdOrZero(RefEntry ref) {
        return ref.isDeletion() ? ObjectId.zeroId() : ref.getId();
    }
}
