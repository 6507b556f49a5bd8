package dev.packtable.store.repository;

import com.google.protobuf.ByteString;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.MaintenanceReport;
import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositorySettings;
import dev.packtable.store.RepositoryStore;
import dev.packtable.store.StoreOptions;
import dev.packtable.store.Tables;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.format.ObjectHasher;
import dev.packtable.store.maintenance.Maintenance;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.pool.RepositoryId;
import dev.packtable.store.pool.StoreContext;
import dev.packtable.store.proto.RepositoryRecord;
import dev.packtable.store.refs.InheritedRefs;
import dev.packtable.store.refs.RefEntry;
import dev.packtable.store.refs.RefNames;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.support.Backoff;
import dev.packtable.store.support.Codecs;
import dev.packtable.table.Condition;
import dev.packtable.table.Mutation;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@link RepositoryStore} on a set of tables. It holds only caches, so any number of instances can share them. */
public final class TableRepositoryStore implements RepositoryStore {
    private static final int MAX_SETTINGS_BYTES = 16 << 10;

    private final StoreContext context;
    private final NameRegistry names;
    private final Maintenance maintenance;

    public TableRepositoryStore(Tables tables, StoreOptions options, MeterRegistry metrics) {
        this(StoreContext.create(tables, options, metrics, ObjectHasher.SHA_1));
    }

    public TableRepositoryStore(StoreContext context) {
        this.context = context;
        names = new NameRegistry(context);
        maintenance = new Maintenance(
                context,
                pool -> createDetacher().resolveIfInterrupted(pool),
                (name, progress) -> createDetacher().detach(names.resolveName(name), progress));
    }

    @Override
    public Repository open(RepositoryName name) {
        return new TableRepository(names.getState(name), maintenance);
    }

    @Override
    public Repository create(RepositorySettings settings, @Nullable String restoredId) {
        RepositoryId id = RepositoryId.createRandom(PoolId.createRandom());
        List<Mutation> cells = new ArrayList<>(Pool.listInitialCells());
        cells.add(new Mutation.Put(
                PoolCell.REPOSITORY.getKey(id.member()),
                applySettings(startRecord(restoredId), settings).toByteString()));
        for (Backoff backoff = new Backoff("creating " + settings.name()); ; backoff.awaitRetry()) {
            Condition reserved = names.reserve(settings.name(), id).requireUnfenced();
            if (context.writeMetadata(id.pool(), List.of(reserved), cells).isApplied()) {
                return openAfterWrite(id, settings.name(), id.toBytes());
            }
        }
    }

    @Override
    public Repository fork(
            RepositoryName parentName,
            RepositoryName name,
            Consumer<RepositorySettings> parentCheck,
            UnaryOperator<RepositorySettings> change,
            @Nullable String restoredId) {
        RepositoryId id = null;
        for (Backoff backoff = new Backoff("creating " + name); ; backoff.awaitRetry()) {
            RepositoryState parent = names.getState(parentName);
            parentCheck.accept(parent.getSettings());
            // A concurrent fork may have drawn the same member ID.
            if (id == null
                    || !id.pool().equals(parent.getId().pool())
                    || RepositoryState.read(context, id).isPresent()) {
                id = RepositoryId.createRandom(parent.getId().pool());
            }
            RepositorySettings settings = change.apply(new RepositorySettings(
                    name, parent.getSettings().chosenDefaultBranch(), false, false, List.of(), List.of()));
            InheritedRefs refs = InheritedRefs.create(parent);
            RepositoryRecord record = applySettings(startRecord(restoredId).setSharedRefs(refs.snapshot()), settings);
            Condition reserved = names.reserve(settings.name(), id).requireUnfenced();
            PoolWrite write = parent.startWrite()
                    .require(reserved)
                    .require(Condition.requireAbsent(PoolCell.REPOSITORY.getKey(id.member())))
                    .rescue(parent::getReachable)
                    .put(PoolCell.REPOSITORY.getKey(id.member()), record.toByteString());
            for (RefEntry ref : refs.overlay()) {
                write.put(
                        RepositoryState.getRefKey(id, ref.name()), ref.record().toByteString());
            }
            if (write.tryCommit()) {
                return openAfterWrite(id, settings.name(), id.toBytes());
            }
        }
    }

    @Override
    public Repository updateSettings(RepositoryName name, UnaryOperator<RepositorySettings> change) {
        for (Backoff backoff = new Backoff("updating " + name); ; backoff.awaitRetry()) {
            NameRegistry.ResolvedName resolved = names.resolveName(name);
            RepositoryState state = resolved.state();
            RepositorySettings settings = change.apply(state.getSettings());
            PoolWrite write =
                    state.startWrite().add(state.replaceRecord(applySettings(state.getRecord().toBuilder(), settings)));
            boolean isRenamed = !settings.name().equals(name);
            if (isRenamed) {
                write.require(names.reserve(settings.name(), state.getId()).requireUnfenced());
            }
            if (write.tryCommit()) {
                if (isRenamed) {
                    names.release(resolved.reservation());
                }
                return openAfterWrite(state.getId(), settings.name(), state.getCreatedAs());
            }
        }
    }

    @Override
    public void delete(RepositoryName name) {
        for (Backoff backoff = new Backoff("deleting " + name); ; backoff.awaitRetry()) {
            NameRegistry.ResolvedName resolved = names.resolveName(name);
            if (resolved.state().startRemoval().tryCommit()) {
                names.release(resolved.reservation());
                maintenance.scheduleGarbageCollection(resolved.state().getId().pool());
                return;
            }
        }
    }

    @Override
    public List<Repository> list(String prefix, String after, int limit) {
        return names.list(prefix, after, limit).stream()
                .<Repository>map(state -> new TableRepository(state, maintenance))
                .toList();
    }

    @Override
    public MaintenanceReport runMaintenance(
            RepositoryName name, Set<MaintenanceTask> tasks, ProgressListener progress) {
        NameRegistry.ResolvedName resolved = names.resolveName(name);
        PoolId pool = resolved.state().getId().pool();
        if (!tasks.contains(MaintenanceTask.DETACH)) {
            return maintenance.runTasks(pool, tasks, progress);
        }
        PoolId newPool = createDetacher().detach(resolved, progress);
        maintenance.scheduleGarbageCollection(pool);
        // The garbage of a detach is in the pool that the repository has left.
        if (tasks.contains(MaintenanceTask.GC) && !names.listMembers(pool).isEmpty()) {
            maintenance.runTasks(pool, Set.of(MaintenanceTask.GC), progress);
        }
        return maintenance.runTasks(newPool, tasks, progress);
    }

    public Salvager createSalvager() {
        return new Salvager(context, names, maintenance);
    }

    @Override
    public void close() {
        maintenance.close();
    }

    private Detacher createDetacher() {
        return new Detacher(context, names, maintenance);
    }

    /** A failure here must not look like a refusal, since the write has taken effect. */
    private Repository openAfterWrite(RepositoryId id, RepositoryName name, ByteString createdAs) {
        try {
            RepositoryState state = RepositoryState.read(context, id)
                    .filter(found -> !found.hasMoved())
                    .or(() -> names.findState(name, id))
                    .filter(found -> found.getCreatedAs().equals(createdAs))
                    .orElseThrow();
            return new TableRepository(state, maintenance);
        } catch (UnavailableException | NoSuchElementException e) {
            throw new UnknownOutcomeException(
                    "the change was applied, but the repository could not be read afterwards", e);
        }
    }

    private static RepositoryRecord.Builder startRecord(@Nullable String restoredId) {
        if (restoredId != null && !restoredId.matches("[0-9a-f]{32}")) {
            throw new InvalidRequestException("a repository ID must be 32 lowercase hexadecimal digits");
        }
        return RepositoryRecord.newBuilder()
                .setHasPublicIdSinceCreation(true)
                .setRestoredId(Objects.requireNonNullElse(restoredId, ""));
    }

    private static RepositoryRecord applySettings(RepositoryRecord.Builder record, RepositorySettings settings) {
        if (!RefNames.isValid(settings.getHeadTarget())) {
            throw new InvalidRequestException("the default branch is not a valid branch name");
        }
        if (Stream.concat(settings.hiddenRefPrefixes().stream(), settings.protectedRefPrefixes().stream())
                        .mapToInt(prefix -> prefix.length() + 1)
                        .sum()
                > MAX_SETTINGS_BYTES) {
            throw new InvalidRequestException("the ref prefixes exceed the limit of " + MAX_SETTINGS_BYTES + " bytes");
        }
        return record.setName(settings.name().value())
                .setDefaultBranch(Codecs.encodeRefName(settings.defaultBranch()))
                .setIsDefaultBranchImplicit(settings.chosenDefaultBranch() == null)
                .setIsPublic(settings.isPublic())
                .setAllowForcePush(settings.allowForcePush())
                .clearHiddenRefPrefixes()
                .addAllHiddenRefPrefixes(settings.hiddenRefPrefixes().stream()
                        .map(Codecs::encodeRefName)
                        .toList())
                .clearProtectedRefPrefixes()
                .addAllProtectedRefPrefixes(settings.protectedRefPrefixes().stream()
                        .map(Codecs::encodeRefName)
                        .toList())
                .build();
    }
}
