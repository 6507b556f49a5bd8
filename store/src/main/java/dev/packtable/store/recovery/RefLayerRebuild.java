package dev.packtable.store.recovery;

import static dev.packtable.store.maintenance.LostData.isLost;
import static dev.packtable.store.maintenance.LostData.tryRead;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.packtable.store.Event;
import dev.packtable.store.ObjectId;
import dev.packtable.store.RefCommand;
import dev.packtable.store.RefLogEntry;
import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.chunk.ChunkStore;
import dev.packtable.store.chunk.WriteId;
import dev.packtable.store.maintenance.PoolMembers;
import dev.packtable.store.pool.MemberId;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.proto.RefRecord;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.refs.RefEntry;
import dev.packtable.store.refs.RefLog;
import dev.packtable.store.refs.RefNames;
import dev.packtable.store.refs.RefSet;
import dev.packtable.store.refs.RepositoryState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes lost ref layers again, from the ref logs of a pool or the event feed. Not thread-safe. One instance serves one pass over a pool.
 *
 * <p>A layer has the changes between the start version of the layer below and its own, and those of the push that wrote it.
 * Some can be changes of a fork's parent, which nothing names. So every older member is tried, and a result counts only if
 * it has the SHA-256 of the lost chunks. A fork therefore never gets a ref that it did not have.
 */
final class RefLayerRebuild {
    /** Only clocks suggest where a fork lies in its parent's log, and they can differ. */
    private static final List<Integer> CLOCK_OFFSETS_MILLIS = List.of(0, -1, -100, 100, -10_000, 10_000);

    /** How many pushes may have committed between the start of a layer and its own push. */
    private static final int MAX_CONCURRENT_PUSH_COUNT = 16;

    /** How often the refs may have returned to the values of the layers below, after those were written. */
    private static final int MAX_REVERSION_COUNT = 16;

    private static final int EMPTY_LAYER_BYTES =
            RefSet.encodeLayer(Stream.empty()).size();

    private final ChunkStore chunkStore;

    private final PoolMembers members;
    private final Supplier<Stream<Event>> eventReader;
    private final Consumer<ObjectLoader> indexRepair;
    private final Map<StoredValue, Boolean> readableLayers = new HashMap<>();
    private @Nullable PublishedRefHistory publishedHistory;

    /** {@code indexRepair} writes the lost cells of a pool's object index again. */
    RefLayerRebuild(
            ChunkStore chunkStore,
            PoolMembers members,
            Supplier<Stream<Event>> eventReader,
            Consumer<ObjectLoader> indexRepair) {
        this.chunkStore = chunkStore;
        this.eventReader = eventReader;
        this.indexRepair = indexRepair;
        this.members = members;
    }

    void restoreLayers() {
        members.forEach(member -> {
            restoreLayers(member, member.getRecord().getSharedRefs().getLayersList(), /* isShared= */ true);
            restoreLayers(member, member.getRecord().getPrivateRefs().getLayersList(), /* isShared= */ false);
        });
    }

    private void restoreLayers(RepositoryState member, List<StoredValue> layers, boolean isShared) {
        ObjectLoader loader = member.getLoader();
        for (int index = layers.size() - 1; index >= 0; index--) {
            List<StoredValue> lowerLayers = layers.subList(index + 1, layers.size());
            if (!readableLayers.computeIfAbsent(
                    layers.get(index),
                    layer -> !isLost(loader, layer) || new Search(member, layer, lowerLayers, isShared).tryRestore())) {
                return;
            }
        }
    }

    private PublishedRefHistory getPublishedHistory() {
        if (publishedHistory == null) {
            publishedHistory = new PublishedRefHistory(members, eventReader.get());
        }
        return publishedHistory;
    }

    /** The search for the content of one layer, of which {@code holder} is the oldest user. */
    private final class Search {
        private final RepositoryState holder;
        private final ObjectLoader loader;
        private final StoredValue layer;
        private final boolean isShared;
        private final RefSet lowerRefs;
        private final long startVersion;
        private final long endVersion;
        private final Map<MemberId, List<RefLogEntry>> logs = new HashMap<>();
        private final Map<ObjectId, RefRecord> records = new HashMap<>();

        Search(RepositoryState holder, StoredValue layer, List<StoredValue> lowerLayers, boolean isShared) {
            this.holder = holder;
            this.layer = layer;
            this.isShared = isShared;
            loader = holder.getLoader();
            lowerRefs = RefSet.read(loader, lowerLayers);
            startVersion = lowerLayers.isEmpty() ? Long.MIN_VALUE : getStartVersion(lowerLayers.getFirst());
            endVersion = getStartVersion(layer);
        }

        boolean tryRestore() {
            indexRepair.accept(loader);
            return tryRestoreFromLogs()
                    || getPublishedHistory()
                            .listCandidates(holder.getId(), isShared, CLOCK_OFFSETS_MILLIS)
                            .anyMatch(pushes -> listPossibleStarts(pushes).stream()
                                    .anyMatch(start -> tryWriteEachPrefix(pushes.subList(start, pushes.size()))));
        }

        /** Events have no versions, so this returns the last indexes before which {@code pushes} agree with the lower layers. */
        private List<Integer> listPossibleStarts(List<Map<String, ObjectId>> pushes) {
            List<Integer> starts = new ArrayList<>();
            Set<String> differingNames = new HashSet<>();
            for (int index = 0; index < pushes.size(); index++) {
                if (differingNames.isEmpty() && !pushes.get(index).isEmpty()) {
                    starts.add(index);
                }
                pushes.get(index).forEach((name, id) -> {
                    if (lowerRefs.getIdOrZero(name).equals(id)) {
                        differingNames.remove(name);
                    } else {
                        differingNames.add(name);
                    }
                });
            }
            return starts.reversed().stream().limit(MAX_REVERSION_COUNT + 1).toList();
        }

        /** Encodes only the prefixes of {@code pushes} whose changes have the size of the layer. */
        private boolean tryWriteEachPrefix(List<Map<String, ObjectId>> pushes) {
            readRecords(pushes.stream().flatMap(push -> push.values().stream()));
            SortedMap<String, ObjectId> changes = new TreeMap<>();
            long sizeBytes = EMPTY_LAYER_BYTES;
            for (Map<String, ObjectId> push : pushes) {
                for (Map.Entry<String, ObjectId> change : push.entrySet()) {
                    ObjectId formerId = changes.put(change.getKey(), change.getValue());
                    sizeBytes += getEntryBytes(change.getKey(), change.getValue())
                            - (formerId == null ? 0 : getEntryBytes(change.getKey(), formerId));
                }
                if (sizeBytes == ChunkAddress.getSizeBytes(layer) && tryWrite(changes)) {
                    return true;
                }
            }
            return false;
        }

        private int getEntryBytes(String name, ObjectId id) {
            return encodeLayer(Map.of(name, id)).size() - EMPTY_LAYER_BYTES;
        }

        private boolean tryRestoreFromLogs() {
            return listLineages()
                    .anyMatch(lineage -> CLOCK_OFFSETS_MILLIS.stream()
                            .map(offsetMillis -> replayLogs(lineage, offsetMillis))
                            .distinct()
                            .anyMatch(changes -> tryWrite(changes) || tryWriteWithPush(changes, lineage.getLast())));
        }

        /** In a lineage, each member is a fork of the previous one, and the last wrote the layer. */
        private Stream<List<RepositoryState>> listLineages() {
            RepositoryState oldest = members.findOldest().orElse(holder);
            return Stream.concat(
                    Stream.of(List.of(holder)),
                    members.readAll()
                            .takeWhile(parent -> isShared
                                    && parent.getId().member() < holder.getId().member())
                            .flatMap(parent -> parent.getId().equals(oldest.getId())
                                    ? Stream.of(List.of(parent), List.of(parent, holder))
                                    : Stream.of(List.of(oldest, parent), List.of(oldest, parent, holder))));
        }

        /** Returns the new value of each ref that changed from {@code startVersion} to {@code endVersion}. */
        private SortedMap<String, ObjectId> replayLogs(List<RepositoryState> lineage, int offsetMillis) {
            SortedMap<String, ObjectId> changes = new TreeMap<>();
            for (int index = 1; index < lineage.size(); index++) {
                RepositoryState parent = lineage.get(index - 1);
                replayLog(parent, lineage.get(index).getId().getEpochMillis() + offsetMillis, changes);
                List<String> hiddenNames = parent.getSettings().hiddenRefPrefixes().stream()
                        .flatMap(prefix -> Stream.concat(
                                lowerRefs.list(prefix, "").map(RefEntry::name),
                                changes.keySet().stream().filter(name -> name.startsWith(prefix))))
                        .toList();
                hiddenNames.forEach(name -> changes.put(name, ObjectId.zeroId()));
            }
            replayLog(lineage.getLast(), Long.MAX_VALUE, changes);
            return changes;
        }

        private void replayLog(RepositoryState member, long endMillis, Map<String, ObjectId> changes) {
            for (RefLogEntry entry : readLog(member)) {
                // The push that wrote the layer below committed after startVersion too.
                boolean isInLowerLayer = selectCommands(entry)
                        .allMatch(command -> !changes.containsKey(command.name())
                                && lowerRefs.getIdOrZero(command.name()).equals(command.newId()));
                if (!isInLowerLayer
                        && entry.sequence() <= RefLog.toSequence(member, endVersion)
                        && entry.time().toEpochMilli() <= endMillis) {
                    applyEntry(entry, changes);
                }
            }
        }

        private boolean tryWriteWithPush(SortedMap<String, ObjectId> earlierChanges, RepositoryState writer) {
            return readLog(writer).stream()
                    .filter(entry -> entry.sequence() > RefLog.toSequence(writer, endVersion))
                    .limit(MAX_CONCURRENT_PUSH_COUNT + 1)
                    .anyMatch(entry -> {
                        SortedMap<String, ObjectId> changes = new TreeMap<>(earlierChanges);
                        applyEntry(entry, changes);
                        return tryWrite(changes);
                    });
        }

        private boolean tryWrite(SortedMap<String, ObjectId> changes) {
            readRecords(changes.values().stream());
            return chunkStore.tryRestoreValue(layer, encodeLayer(changes));
        }

        private ByteString encodeLayer(Map<String, ObjectId> sortedChanges) {
            Stream<RefEntry> entries = sortedChanges.entrySet().stream()
                    .map(change -> new RefEntry(change.getKey(), requireNonNull(records.get(change.getValue()))))
                    .filter(entry -> startVersion != Long.MIN_VALUE || !entry.isDeletion());
            return RefSet.encodeLayer(entries);
        }

        /** The zero ID gets the record of a deletion. So does an object that is not found, which then fails the digest. */
        private void readRecords(Stream<ObjectId> values) {
            List<ObjectId> ids =
                    values.filter(id -> !records.containsKey(id)).distinct().toList();
            ids.forEach(id -> records.put(id, RefRecord.getDefaultInstance()));
            // A later layer can override a ref whose object is dead by now.
            var objects = new HashMap<>(loader.findNumbers(ids, loader.getDead()::contains));
            objects.putAll(loader.findNumbers(ids, loader::isLive));
            objects.forEach((id, object) -> tryRead(() -> RefEntry.createRecord(id, object, loader))
                    .ifPresent(record -> records.put(id, record)));
        }

        private List<RefLogEntry> readLog(RepositoryState member) {
            return logs.computeIfAbsent(
                    member.getId(),
                    _ -> tryRead(() -> RefLog.read(member)
                                    .streamEntries(RefLog.toSequence(member, startVersion), _ -> {})
                                    .toList())
                            .orElse(List.of()));
        }

        private void applyEntry(RefLogEntry entry, Map<String, ObjectId> changes) {
            selectCommands(entry).forEach(command -> changes.put(command.name(), command.newId()));
        }

        private Stream<RefCommand> selectCommands(RefLogEntry entry) {
            return entry.commands().stream().filter(command -> RefNames.isBranchOrTag(command.name()) == isShared);
        }

        private static long getStartVersion(StoredValue value) {
            return WriteId.parse(value.getWriteId()).startVersion();
        }
    }
}
