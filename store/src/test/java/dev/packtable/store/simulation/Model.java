package dev.packtable.store.simulation;

import static dev.packtable.store.simulation.Violation.checkInvariant;

import com.google.protobuf.ByteString;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositoryNotFoundException;
import dev.packtable.store.RepositoryStore;
import dev.packtable.store.RepositoryVersion;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.StoreOptions;
import dev.packtable.store.Tables;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.chunk.StoreCaches;
import dev.packtable.store.format.ObjectHasher;
import dev.packtable.store.pool.MemberId;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.repository.TableRepositoryStore;
import dev.packtable.store.runtime.InlineRuntime;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.table.BatchedWrite;
import dev.packtable.table.Condition;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.WriteResult;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The sequence of states that clients could observe. After each metadata write it reads the repositories as a new front
 * end would. Any change must be the effect that the writing {@link Operation} asked for, so that write is the operation's
 * linearization point.
 */
final class Model {
    private final List<RepositoryName> names;
    private final Scheduler scheduler;
    private final ObjectGraph graph;
    private final List<NameUse> nameUses = new ArrayList<>();
    private final StoreCaches caches;
    private final RepositoryStore observer;
    private final List<Map<RepositoryName, ModelRepository>> states = new ArrayList<>(List.of(Map.of()));
    private final Map<RepositoryName, Set<ByteString>> partitionsByName = new HashMap<>();
    private final Map<RepositoryName, RepositoryVersion> versionsByName = new HashMap<>();
    private final Map<String, ObjectFormat> formatsById = new HashMap<>();
    private final Set<String> usedIds = new HashSet<>();
    private ObjectSet pushedObjects = ObjectSet.EMPTY;
    private Set<ByteString> readPartitions = new HashSet<>();

    /** A period in which a repository had a name. */
    record NameUse(RepositoryName name, String repositoryId, long startNanos, long endNanos) {
        boolean hasEnded() {
            return endNanos != Long.MAX_VALUE;
        }
    }

    Model(Scheduler scheduler, List<RepositoryName> names, ObjectGraph graph, Tables storage, Path scratchDirectory) {
        this.scheduler = scheduler;
        this.names = names;
        this.graph = graph;
        StoreRuntime runtime = new InlineRuntime();
        StoreOptions options = StoreFixture.createOptions(scratchDirectory, false);
        caches = StoreCaches.create(runtime, options.cacheBytes());
        Tables tables = new Tables(storage.chunks(), storage.objectIndex(), new ReadRecorder(storage.metadata()));
        observer = new TableRepositoryStore(tables, options, runtime, caches, ObjectHasher.DEFAULT);
    }

    /** Returns the names that the workload uses, in order. */
    List<RepositoryName> listNames() {
        return names;
    }

    List<ModelRepository> listRepositories() {
        return names.stream()
                .map(states.getLast()::get)
                .filter(Objects::nonNull)
                .toList();
    }

    Optional<ModelRepository> findRepository(RepositoryName name) {
        return Optional.ofNullable(states.getLast().get(name));
    }

    /** Returns the objects outside {@code known} that some repository has ever reached, the oldest first. */
    List<ModelObject> listForeignObjects(ObjectSet known) {
        return graph.listObjects(pushedObjects.subtract(known));
    }

    MemberId getMemberId(ModelRepository repository) {
        return new MemberId(
                repository.pool(), versionsByName.get(repository.getName()).repositoryId());
    }

    ObjectFormat getFormat(ModelRepository repository) {
        return formatsById.get(repository.id());
    }

    List<NameUse> listNameUses(RepositoryName name) {
        return nameUses.stream().filter(use -> use.name().equals(name)).toList();
    }

    int getStateIndex() {
        return states.size() - 1;
    }

    /** Returns each state that a repository called {@code name} has had since {@code stateIndex}. */
    List<ModelRepository> listStatesSince(int stateIndex, RepositoryName name) {
        return states.subList(stateIndex, states.size()).stream()
                .map(state -> state.get(name))
                .filter(Objects::nonNull)
                .toList();
    }

    boolean wasAbsentSince(int stateIndex, RepositoryName name) {
        return listStatesSince(stateIndex, name).size() < states.size() - stateIndex;
    }

    /** Reads the repositories that depend on {@code partition} again, and returns what has changed. */
    Optional<Transition> observeChange(ByteString partition, boolean isRestore) {
        Map<RepositoryName, ModelRepository> state = new HashMap<>(states.getLast());
        List<ModelRepository> removed = new ArrayList<>();
        List<ModelRepository> added = new ArrayList<>();

        for (RepositoryName name : names) {
            if (!partitionsByName.containsKey(name)
                    || partitionsByName.get(name).contains(partition)) {
                Optional<ModelRepository> before = Optional.ofNullable(state.get(name));
                Optional<ModelRepository> after = readRepository(name);
                if (!before.equals(after)) {
                    before.ifPresent(removed::add);
                    after.ifPresent(added::add);
                    state.put(name, after.orElse(null));
                }
            }
        }
        if (removed.isEmpty() && added.isEmpty()) {
            return Optional.empty();
        }
        checkInvariant(removed.size() <= 1 && added.size() <= 1, "one write changed %s to %s", removed, added);
        states.add(state);
        Transition transition = new Transition(
                removed.isEmpty() ? null : removed.getFirst(), added.isEmpty() ? null : added.getFirst());
        checkInvariant(
                !transition.isCreation()
                        || isRestore
                        || usedIds.add(transition.after().id()),
                "a repository ID is reused: %s",
                transition);
        pushedObjects = pushedObjects.union(transition.computeGainedObjects());
        recordNameUses(transition.before(), transition.after());
        return Optional.of(transition);
    }

    private void recordNameUses(@Nullable ModelRepository before, @Nullable ModelRepository after) {
        if (before != null && after != null && before.getName().equals(after.getName())) {
            return;
        }
        long nowNanos = scheduler.getTimeNanos();
        if (before != null) {
            NameUse use = listNameUses(before.getName()).getLast();
            nameUses.set(
                    nameUses.indexOf(use), new NameUse(use.name(), use.repositoryId(), use.startNanos(), nowNanos));
        }
        if (after != null) {
            nameUses.add(new NameUse(after.getName(), after.id(), nowNanos, Long.MAX_VALUE));
        }
    }

    private Optional<ModelRepository> readRepository(RepositoryName name) {
        caches.derived().clear();
        caches.bulk().clear();
        readPartitions = new HashSet<>();
        partitionsByName.put(name, readPartitions);
        Repository repository;
        try {
            repository = observer.open(name);
        } catch (RepositoryNotFoundException _) {
            return Optional.empty();
        }
        ObjectFormat format = repository.getObjectFormat();
        checkInvariant(
                format == formatsById.computeIfAbsent(repository.getId(), _ -> format),
                "%s changed its object format to %s",
                name,
                format);
        ModelRepository current = new ModelRepository(
                repository.getId(),
                new PoolId(repository.getVersion().poolId()),
                repository.getSettings(),
                ModelRepository.readRefs(repository, graph),
                repository.readRefLog(0, Integer.MAX_VALUE, _ -> {}));
        if (repository.getVersion().equals(versionsByName.put(name, repository.getVersion()))) {
            ModelRepository previous = states.getLast().get(name);
            checkInvariant(
                    previous != null
                            && previous.refs().equals(current.refs())
                            && previous.settings().equals(current.settings()),
                    "%s became %s without a new version",
                    previous,
                    current);
        }
        return Optional.of(current);
    }

    /** Records the partitions that the state of a name depends on. */
    private final class ReadRecorder implements MetadataTable {
        private final MetadataTable storage;

        ReadRecorder(MetadataTable storage) {
            this.storage = storage;
        }

        @Override
        public ReadResult read(ByteString partition, List<RangeQuery> queries) {
            readPartitions.add(partition);
            // The model has what is committed, so it does not wait for a pending fork.
            ReadResult result = storage.read(partition, queries);
            return SimulatedMetadataTable.parsePoolId(partition).isEmpty()
                    ? result
                    : new ReadResult(
                            result.version(),
                            result.cells().stream()
                                    .map(cells -> cells.stream()
                                            .filter(cell -> !cell.key().startsWith(PoolCell.PENDING_FORK.getKey()))
                                            .toList())
                                    .toList());
        }

        @Override
        public List<WriteResult> writeBatch(
                ByteString partition,
                List<Condition> conditions,
                List<Mutation> mutations,
                List<BatchedWrite> followers) {
            throw new Violation("reading a repository wrote " + followers, null);
        }

        @Override
        public WriteResult write(ByteString partition, List<Condition> conditions, List<Mutation> mutations) {
            throw new Violation("reading a repository wrote " + mutations, null);
        }
    }
}
