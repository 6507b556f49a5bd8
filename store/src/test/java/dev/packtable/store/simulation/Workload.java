package dev.packtable.store.simulation;

import static dev.packtable.store.StoreFixture.MAIN;

import dev.packtable.store.Lifetime;
import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.ObjectId;
import dev.packtable.store.RepositoryName;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Generates the operations of one {@link Focus}. Each run scales their weights at random, and omits some. */
final class Workload {
    private static final String TOPIC = "refs/heads/topic";

    private final ClientContext context;
    private final SeededRandom random;
    private final Focus focus;
    private final PushGenerator pushes;

    /** Holds each generator as many times as its weight. The operations of one list start together. */
    private final List<Supplier<List<Operation>>> generators = new ArrayList<>();

    private @Nullable ModelObject topicTip;

    Workload(ClientContext context, Focus focus) {
        this.context = context;
        this.focus = focus;
        random = context.random();
        pushes = new PushGenerator(context);
        generators.add(() -> List.of(createMixedPush()));
        switch (focus) {
            case MIXED -> addMixedGenerators();
            case GC -> addGcGenerators();
            case NAMES -> addNameGenerators();
            case DETACH -> addDetachGenerators();
            case BATCHES -> addBatchGenerators();
            case BUSY -> addBusyGenerators();
            case REFS -> addRefGenerators();
            case ISOLATION -> addIsolationGenerators();
            case UNDO -> addUndoGenerators();
        }
    }

    List<Operation> createOperations() {
        return context.model().listRepositories().isEmpty()
                ? List.of(focus == Focus.UNDO && random.nextBoolean() ? createRestore() : createCreation())
                : random.selectOne(generators).get();
    }

    /** Returns a push of new commits to the main branch, which only a concurrent operation can make fail. */
    Operation createValidPush(RepositoryName name) {
        ModelObject tip = pushes.createTip();
        return new PushOperation(
                context,
                name,
                name,
                PushOperation.Kind.VALID_PACK,
                (state, _) -> List.of(PushGenerator.createCommand(state, MAIN, tip.id)));
    }

    private void addMixedGenerators() {
        addGenerator(8, this::createMixedPush);
        addGenerator(4, this::createDeletionPush);
        addGenerator(3, this::createRefUpdate);
        addGroupGenerator(4, this::createOverlappingPushes);
        addGenerator(6, this::createFetch);
        addGroupGenerator(3, () -> createStaticCloneBeside(MaintenanceTask.COMPACT));
        addGenerator(3, this::createBackup);
        addGenerator(3, this::createRead);
        addGenerator(1, this::createListing);
        addGenerator(1, this::createCreation);
        addGenerator(3, this::createFork);
        addGenerator(1, this::createRename);
        addGenerator(1, this::createSettingsUpdate);
        addGenerator(1, this::createDeletion);
        addGenerator(3, () -> createMaintenance(MaintenanceTask.GC));
        addGenerator(3, () -> createMaintenance(MaintenanceTask.COMPACT));
        addGenerator(1, () -> createMaintenance(MaintenanceTask.DETACH));
        addGenerator(1, () -> createMaintenance(MaintenanceTask.VERIFY));
        addGenerator(1, this::createRestore);
        addGenerator(1, this::createRefRestore);
    }

    private void addGcGenerators() {
        addGroupGenerator(2, () -> createStaticCloneBeside(MaintenanceTask.GC));
        addGenerator(16, this::createTopicChange);
        addGenerator(2, () -> createMaintenance(MaintenanceTask.GC));
        addGenerator(4, () -> new ForkOperation(context, selectName(this::hasTopic), selectUnusedName()));
        addGenerator(3, this::createTopicCopy);
        addGenerator(1, () -> createMaintenance(MaintenanceTask.COMPACT));
        addGenerator(1, this::createFetch);
        addGenerator(1, this::createBackup);
    }

    private void addNameGenerators() {
        addGenerator(4, this::createCreation);
        addGenerator(4, this::createFork);
        addGenerator(6, this::createRename);
        addGenerator(5, this::createDeletion);
        addGenerator(2, this::createRestore);
        addGenerator(4, () -> new NameGrantOperation(context, selectUsedName()));
        addGenerator(2, this::createListing);
        addGenerator(1, () -> createMaintenance(MaintenanceTask.DETACH));
    }

    private void addDetachGenerators() {
        addGenerator(2, this::createStaticClone);
        addGroupGenerator(3, () -> createStaticCloneBeside(MaintenanceTask.DETACH));
        addGenerator(6, () -> createMaintenance(MaintenanceTask.DETACH));
        addGenerator(3, this::createRefUpdate);
        addGenerator(3, this::createListing);
        addGenerator(1, this::createRead);
        addGenerator(1, this::createFork);
        addGenerator(1, this::createRename);
        addGenerator(1, this::createSettingsUpdate);
        addGenerator(1, this::createDeletion);
    }

    private void addRefGenerators() {
        addGenerator(10, this::createRefUpdate);
        addGenerator(3, this::createDeletionPush);
        addGenerator(3, this::createMixedPush);
        addGroupGenerator(2, this::createOverlappingPushes);
        addGenerator(4, this::createSettingsUpdate);
        addGenerator(1, this::createFork);
        addGenerator(1, this::createRead);
    }

    private void addBatchGenerators() {
        addGroupGenerator(8, this::createPushBurst);
        addGenerator(2, this::createDeletionPush);
        addGenerator(2, () -> createMaintenance(MaintenanceTask.GC));
        addGenerator(1, () -> createMaintenance(MaintenanceTask.COMPACT));
        addGenerator(1, () -> createMaintenance(MaintenanceTask.DETACH));
        addGenerator(2, this::createFetch);
        addGenerator(3, this::createFork);
        addGenerator(2, this::createListing);
        addGenerator(1, this::createSettingsUpdate);
        addGenerator(1, this::createDeletion);
    }

    private void addBusyGenerators() {
        addGroupGenerator(4, this::createPushBurst);
        addGenerator(8, this::createRefUpdate);
        addGenerator(4, this::createDeletionPush);
        addGenerator(8, this::createFetch);
        addGenerator(1, this::createRestore);
        addGenerator(1, this::createRefRestore);
        addGenerator(3, this::createRead);
        addGenerator(1, () -> createMaintenance(MaintenanceTask.GC));
        addGenerator(1, () -> createMaintenance(MaintenanceTask.DETACH));
        addGenerator(1, this::createFork);
        addGenerator(1, this::createSettingsUpdate);
        addGenerator(1, this::createDeletion);
    }

    private void addIsolationGenerators() {
        addGenerator(2, this::createStaticClone);
        addGenerator(3, this::createMixedPush);
        addGenerator(8, () -> createPush(PushOperation.Kind.INCOMPLETE_PACK, 0.6, pushes::createForeignCommands));
        addGenerator(3, () -> createPush(PushOperation.Kind.NO_PACK, 0.6, pushes::createForeignCommands));
        addGroupGenerator(3, this::createCopyAndSourceUpdate);
        addGenerator(6, this::createFetch);
        addGenerator(3, this::createRead);
        addGenerator(3, this::createRefUpdate);
        addGenerator(3, this::createSettingsUpdate);
        addGenerator(1, this::createFork);
        addGenerator(1, this::createDeletionPush);
    }

    private void addUndoGenerators() {
        addGenerator(8, this::createTopicChange);
        addGenerator(3, () -> createValidPush(selectUsedName()));
        addGenerator(3, this::createDeletionPush);
        addGenerator(10, this::createRefRestore);
        addGenerator(4, this::createDeletion);
        addGenerator(8, this::createRestore);
        addGenerator(3, this::createFork);
        addGenerator(3, () -> new MaintenanceOperation(context, selectUsedName(), Set.of(MaintenanceTask.DETACH)));
        addGenerator(1, () -> new MaintenanceOperation(context, selectUsedName(), Set.of(MaintenanceTask.COMPACT)));
        addGenerator(2, this::createLifetimeUpdate);
        addGenerator(2, this::createFetch);
        addGenerator(1, this::createRead);
        addGenerator(1, () -> createPush(PushOperation.Kind.INCOMPLETE_PACK, 0, pushes::createForeignCommands));
        // These void the model's promises, so most runs have none.
        if (random.nextBoolean(0.4)) {
            addGenerator(2, () -> new PurgeOperation(context, selectDeletedId()));
            addGenerator(1, () -> createMaintenance(MaintenanceTask.GC));
            addGenerator(1, () -> new ClearRefLogOperation(context, selectUsedName()));
        }
    }

    /** Mostly restores old IDs of the ref log, and sometimes tries objects that only other repositories have had. */
    private Operation createRefRestore() {
        return createPush(PushOperation.Kind.RESTORE, 0, (state, available) -> {
            List<ModelObject> lost = state.listOldTargets(context.graph()).stream()
                    .filter(target -> !available.contains(target))
                    .toList();
            return lost.isEmpty() || random.nextBoolean(0.15)
                    ? pushes.createForeignCommands(state, available)
                    : pushes.createCommandsTo(state, lost);
        });
    }

    private Operation createRestore() {
        return new RestoreOperation(context, selectDeletedId(), selectUnusedName());
    }

    private String selectDeletedId() {
        List<String> ids = context.retention().listDeletedIds();
        return ids.isEmpty() ? "0".repeat(32) : random.selectOne(ids);
    }

    private Operation createLifetimeUpdate() {
        RepositoryName name = selectUsedName();
        Lifetime lifetime = new Lifetime(
                random.nextBoolean()
                        ? Duration.ofSeconds(random.nextLogUniform(1, Simulation.MAX_RETENTION_SECONDS) - 1)
                        : null,
                random.nextBoolean()
                        ? context.retention()
                                .getStorageTime()
                                .plus(random.nextDuration(1, 30_000))
                                .truncatedTo(ChronoUnit.MILLIS)
                        : null);
        return new UpdateOperation(context, name, SettingsChange.ofLifetime(name, lifetime));
    }

    private void addGenerator(int weight, Supplier<Operation> generator) {
        addGroupGenerator(weight, () -> List.of(generator.get()));
    }

    private void addGroupGenerator(int weight, Supplier<List<Operation>> generator) {
        if (!random.nextBoolean(focus == Focus.MIXED ? 0.3 : 0.3 / weight)) {
            generators.addAll(Collections.nCopies(weight * random.nextLogUniform(1, 4), generator));
        }
    }

    private Operation createMixedPush() {
        return createPush(
                random.nextBoolean(0.1) ? PushOperation.Kind.INCOMPLETE_PACK : PushOperation.Kind.COMPLETE_PACK,
                0.1,
                (state, _) -> pushes.createMixedCommands(state));
    }

    private Operation createDeletionPush() {
        return createPush(PushOperation.Kind.NO_PACK, 0, (state, _) -> pushes.createDeletions(state));
    }

    private Operation createRefUpdate() {
        return createPush(
                PushOperation.Kind.NO_PACK,
                0.6,
                (state, available) ->
                        pushes.createCommandsTo(state, context.graph().listObjects(available)));
    }

    /** Returns pushes of the same new commit, which compete for its object numbers. */
    private List<Operation> createOverlappingPushes() {
        ModelObject commit = pushes.createTip();
        return Stream.generate(() -> createPush(
                        PushOperation.Kind.COMPLETE_PACK, 0, (state, _) -> pushes.createBulkCommands(state, commit)))
                .limit(random.nextInt(1, 4))
                .toList();
    }

    /** Some of the pushes update the same ref, or have the same new commit. */
    private List<Operation> createPushBurst() {
        ModelObject sharedCommit = pushes.createTip();
        return Stream.generate(() -> random.nextBoolean(0.2)
                        ? createMixedPush()
                        : createPush(
                                PushOperation.Kind.COMPLETE_PACK,
                                0,
                                (state, _) -> List.of(PushGenerator.createCommand(
                                        state,
                                        "refs/tags/burst" + random.nextInt(6),
                                        (random.nextBoolean(0.2)
                                                        ? sharedCommit
                                                        : pushes.extendHistory(context.graph()
                                                                .listCommits()
                                                                .getFirst()))
                                                .id))))
                .limit(random.nextInt(4, 10))
                .toList();
    }

    /** Returns a ref update from a source, and an update of settings that can make the source private meanwhile. */
    private List<Operation> createCopyAndSourceUpdate() {
        RepositoryName sourceName = selectUsedName();
        return List.of(
                new PushOperation(
                        context,
                        selectUsedName(),
                        sourceName,
                        PushOperation.Kind.NO_PACK,
                        (state, available) -> pushes.createCommandsTo(
                                state, context.graph().listObjects(available.subtract(state.computeReachable())))),
                new UpdateOperation(context, sourceName, sourceName));
    }

    /** Removes the topic branch from a repository that has it. If none has, it pushes the branch again. */
    private Operation createTopicChange() {
        List<RepositoryName> holders =
                context.model().listNames().stream().filter(this::hasTopic).toList();
        if (!holders.isEmpty() && random.nextBoolean(0.8)) {
            RepositoryName name = random.selectOne(holders);
            return context.model().listRepositories().size() > 1 && random.nextBoolean(0.3)
                    ? new DeleteOperation(context, name)
                    : createTopicPush(name, name, ObjectId.zeroId());
        }
        if (topicTip == null || random.nextBoolean(0.3)) {
            topicTip = topicTip == null || random.nextBoolean(0.3)
                    ? pushes.extendHistory(context.graph().listCommits().getFirst())
                    : context.graph().createCommit(List.of(topicTip));
        }
        RepositoryName name = selectUsedName();
        return createTopicPush(name, name, topicTip.id);
    }

    private Operation createTopicCopy() {
        return topicTip == null
                ? createTopicChange()
                : createTopicPush(selectUsedName(), selectName(this::hasTopic), topicTip.id);
    }

    private Operation createTopicPush(RepositoryName name, RepositoryName sourceName, ObjectId newId) {
        return new PushOperation(
                context,
                name,
                sourceName,
                PushOperation.Kind.VALID_PACK,
                (state, _) -> List.of(PushGenerator.createCommand(state, TOPIC, newId)));
    }

    private Operation createPush(
            PushOperation.Kind kind, double sourceProbability, PushOperation.CommandFactory commandFactory) {
        RepositoryName name = selectUsedName();
        return new PushOperation(
                context, name, random.nextBoolean(sourceProbability) ? selectUsedName() : name, kind, commandFactory);
    }

    private Operation createFetch() {
        return new FetchOperation(context, selectUsedName(), random.nextBoolean(0.1));
    }

    private Operation createStaticClone() {
        return new StaticCloneOperation(context, selectUsedName(), selectUsedName());
    }

    private List<Operation> createStaticCloneBeside(MaintenanceTask task) {
        RepositoryName name = selectUsedName();
        return List.of(
                new StaticCloneOperation(context, name, selectUsedName()),
                new MaintenanceOperation(context, name, EnumSet.of(task)));
    }

    private Operation createBackup() {
        return new BackupOperation(context, selectUsedName());
    }

    private Operation createRead() {
        return random.nextBoolean(0.15)
                ? new ReadEventsOperation(context, false)
                : new ReadOperation(context, selectUsedName());
    }

    private Operation createListing() {
        return new ListOperation(context, selectUsedName());
    }

    private Operation createCreation() {
        return new CreateOperation(context, selectUnusedName());
    }

    private Operation createFork() {
        return new ForkOperation(context, selectUsedName(), selectUnusedName());
    }

    private Operation createRename() {
        return new UpdateOperation(context, selectUsedName(), selectUnusedName());
    }

    private Operation createDeletion() {
        return new DeleteOperation(context, selectUsedName());
    }

    private Operation createSettingsUpdate() {
        RepositoryName name = selectUsedName();
        return random.nextBoolean(0.15)
                ? new ClearRefLogOperation(context, name)
                : new UpdateOperation(context, name, name);
    }

    private Operation createMaintenance(MaintenanceTask task) {
        Set<MaintenanceTask> tasks = EnumSet.of(task);
        tasks.addAll(random.selectSubset(EnumSet.range(MaintenanceTask.GC, MaintenanceTask.VERIFY), 0.1));
        return new MaintenanceOperation(context, selectUsedName(), tasks);
    }

    private boolean hasTopic(RepositoryName name) {
        return context.model()
                .findRepository(name)
                .filter(repository -> repository.refs().containsKey(TOPIC))
                .isPresent();
    }

    private RepositoryName selectUsedName() {
        return selectName(_ -> true);
    }

    private RepositoryName selectUnusedName() {
        return selectFrom(context.model().listNames().stream()
                .filter(name -> context.model().findRepository(name).isEmpty())
                .toList());
    }

    /** Returns a name that is in use, and if possible one for which {@code isPreferred} holds. */
    private RepositoryName selectName(Predicate<RepositoryName> isPreferred) {
        List<RepositoryName> usedNames = context.model().listRepositories().stream()
                .map(ModelRepository::getName)
                .toList();
        List<RepositoryName> preferredNames =
                usedNames.stream().filter(isPreferred).toList();
        return selectFrom(preferredNames.isEmpty() ? usedNames : preferredNames);
    }

    /** Sometimes returns a name that is not among {@code candidates}. */
    private RepositoryName selectFrom(List<RepositoryName> candidates) {
        return random.selectOne(
                candidates.isEmpty() || random.nextBoolean(0.05)
                        ? context.model().listNames()
                        : candidates);
    }
}
