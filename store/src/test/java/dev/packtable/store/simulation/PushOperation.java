package dev.packtable.store.simulation;

import static dev.packtable.store.simulation.Violation.checkInvariant;
import static org.eclipse.jgit.lib.Constants.R_HEADS;

import dev.packtable.store.GitObject;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.ObjectId;
import dev.packtable.store.PendingPush;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.PushPolicy;
import dev.packtable.store.PushRequest;
import dev.packtable.store.RefCommand;
import dev.packtable.store.RefLogEntry;
import dev.packtable.store.RefResult;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositorySettings;
import dev.packtable.store.RepositoryStore;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A push, or a call of the ref API, which is a push without a pack. */
final class PushOperation extends Operation {
    private static final Duration QUARANTINE_RETENTION = Duration.ofSeconds(30);

    private final Kind kind;
    private final RepositoryName sourceName;
    private final CommandFactory commandFactory;
    private final Set<String> vetoedRefNames = new HashSet<>();
    /** Whether the vetoes are those of a grant that is limited to refs, and not those of a callback. */
    private boolean isLimited;

    private ModelRepository target;
    private ModelRepository source;
    private int requestStateIndex;
    private PushRequest request;
    private List<ModelObject> tips;
    private PackCodec.Pack pack = new PackCodec.Pack(new byte[0], ObjectSet.EMPTY, ObjectSet.EMPTY);
    private @Nullable List<RefCommand> policyCommands;
    private boolean isOpeningQuarantine;

    private List<RefCommand> appliedCommands = List.of();

    enum Kind {
        /** An admin's forced push of a complete pack. */
        VALID_PACK,
        COMPLETE_PACK,
        /** The pack lacks objects, or has delta bases, that only other repositories reach. */
        INCOMPLETE_PACK,
        NO_PACK,
        /** Without a pack, and may use the retained history of its new IDs. */
        RESTORE
    }

    interface CommandFactory {
        /** {@code available} are the objects that the push may use without sending them. */
        List<RefCommand> createCommands(ModelRepository state, ObjectSet available);
    }

    PushOperation(
            ClientContext context,
            RepositoryName name,
            RepositoryName sourceName,
            Kind kind,
            CommandFactory commandFactory) {
        super(context, name);
        this.sourceName = sourceName;
        this.kind = kind;
        this.commandFactory = commandFactory;
    }

    @Override
    List<RepositoryName> listRequiredNames() {
        return List.of(name, sourceName);
    }

    /** Once both repositories are open, a push gets a 503 if either loses its name. */
    @Override
    boolean mayReportNotFound(RepositoryName missingName) {
        if (request == null || (isOpeningQuarantine && missingName.equals(name))) {
            return super.mayReportNotFound(missingName);
        }
        // The client can read a source that it opened as public only while that stays so.
        return !missingName.equals(name)
                && source.settings().isPublic()
                && streamStatesSinceRequest(source)
                        .anyMatch(state -> !state.settings().isPublic());
    }

    /** Returns whether some front end may regard the quarantine as abandoned, and so keep nothing for it. */
    boolean mayHaveExpiredQuarantine() {
        return context.faults().hasClockJumped()
                || context.scheduler().getTimeNanos() - getStartNanos() >= QUARANTINE_RETENTION.toNanos();
    }

    /** Returns the objects whose copies in the pool a quarantine may need. */
    ObjectSet computeQuarantineDependencies() {
        return ObjectSet.ofClosure(tips).union(pack.bases());
    }

    @Override
    void execute(RepositoryStore store) throws IOException {
        Snapshot targetSnapshot = openSnapshot(store, name);
        Snapshot sourceSnapshot = sourceName.equals(name) ? targetSnapshot : openSnapshot(store, sourceName);
        target = targetSnapshot.state();
        source = sourceSnapshot.state();
        createRequest(store);

        context.faults().simulateTransfer("push request");
        requestStateIndex = context.model().getStateIndex();
        try {
            if (kind == Kind.RESTORE) {
                checkResults(targetSnapshot
                        .repository()
                        .restoreRefs(sourceSnapshot.repository(), request, Set.copyOf(ModelObject.listIds(tips))));
                return;
            }
            InputStream input = kind == Kind.NO_PACK ? null : openPackStream();
            checkResults(
                    sourceName.equals(name)
                            ? targetSnapshot.repository().push(request, input, ProgressListener.NONE)
                            : targetSnapshot
                                    .repository()
                                    .pushFrom(sourceSnapshot.repository(), request, input, ProgressListener.NONE));
        } catch (InvalidRequestException e) {
            recordEvent(e::toString);
            if (!appliedCommands.isEmpty() || !mayReportInvalidRequest(e.getMessage())) {
                throw e;
            }
        }
    }

    @Override
    void checkEffect(Transition transition) {
        checkInvariant(
                transition.isUpdateOf(name) && transition.before().id().equals(target.id()),
                "a push to %s caused %s",
                target,
                transition);
        ModelRepository before = transition.before();
        ModelRepository after = transition.after();
        appliedCommands = checkRefLogEntry(before.refLog(), after.refLog()).commands();
        ObjectSet permitted = computePermittedObjects(after)
                .union(computeRestoredObjects(listStates(name).stream()
                        .filter(state -> state.id().equals(target.id()))
                        .flatMap(state -> state.listOldTargets(graph).stream())));
        if (kind == Kind.RESTORE && !transition.computeGainedObjects().isEmpty()) {
            recordOutcome(Coverage.Outcome.REF_RESTORED);
        }
        checkInvariant(
                permitted.containsAll(pack.getExternalBases()),
                "P6: a push used the foreign delta bases %s",
                pack.getExternalBases().subtract(permitted));
        SortedMap<String, ModelObject> refs = new TreeMap<>(before.refs());
        for (RefCommand command : appliedCommands) {
            Optional<String> brokenRule = findBrokenRule(command, before, permitted);
            checkInvariant(brokenRule.isEmpty(), "%s: %s was applied to %s", brokenRule.orElse(""), command, before);
            refs.compute(command.name(), (_, _) -> command.isDelete() ? null : graph.getObject(command.newId()));
        }
        checkInvariant(
                policyCommands != null && policyCommands.containsAll(appliedCommands),
                "the policy has not seen all of %s",
                appliedCommands);
        checkInvariant(
                !request.isAtomic() || appliedCommands.equals(request.commands()),
                "an atomic push applied only %s",
                appliedCommands);
        checkInvariant(
                refs.keySet().stream()
                        .allMatch(refName ->
                                refs.subMap(refName + '/', refName + '0').isEmpty()),
                "one ref is a prefix of another: %s",
                refs);
        long limit = before.settings().maxSizeBytes();
        checkInvariant(
                limit == 0
                        || graph.sumSizes(after.computeReachable())
                                <= Math.max(limit, graph.sumSizes(before.computeReachable())),
                "a push grew %s past its size limit",
                after);
        ModelRepository expected = new ModelRepository(
                before.id(), before.pool(), computeSettings(before.settings(), after.settings()), refs, after.refLog());
        checkInvariant(after.equals(expected), "P4: a push resulted in %s, expected %s", after, expected);
        recordOutcome(
                sourceName.equals(name) ? Coverage.Outcome.PUSH_APPLIED : Coverage.Outcome.PUSH_FROM_SOURCE_APPLIED);
    }

    private void createRequest(RepositoryStore store) throws IOException {
        ObjectSet available = target.computeReachable().union(source.computeReachable());
        List<RefCommand> commands = commandFactory.createCommands(target, available);
        List<String> refNames = commands.stream().map(RefCommand::name).toList();
        tips = commands.stream()
                .filter(command -> !command.isDelete())
                .map(command -> graph.getObject(command.newId()))
                .toList();
        boolean isValid = kind == Kind.VALID_PACK;
        if (kind != Kind.NO_PACK && kind != Kind.RESTORE) {
            pack = new PushGenerator(context).createPack(tips, available, kind != Kind.INCOMPLETE_PACK);
        }
        if (!isValid && random.nextBoolean(commands.size() == 2 ? 0.4 : 0.05)) {
            vetoedRefNames.addAll(random.selectSubset(refNames, 0.4));
            isLimited = random.nextBoolean();
        }
        request = new PushRequest(
                commands,
                random.nextBoolean(0.3),
                isValid || random.nextBoolean(0.7),
                new PushPolicy() {
                    @Override
                    public Map<String, String> findRejections(PendingPush push) {
                        return applyPolicy(store, push);
                    }

                    @Override
                    public Optional<String> findDenial(String refName) {
                        return Optional.of("vetoed").filter(_ -> isLimited && vetoedRefNames.contains(refName));
                    }

                    @Override
                    public boolean canChangeDefaultBranch() {
                        return !isLimited;
                    }

                    // A client that could open a private source has a grant.
                    @Override
                    public boolean canReadPrivateSource() {
                        return !source.settings().isPublic();
                    }
                },
                getLabel(),
                isValid || random.nextBoolean() ? Set.copyOf(refNames) : Set.of(),
                /* isImport= */ false);
        recordEvent(() -> "updates %s to %s with source %s, objects %s and delta bases %s"
                .formatted(refNames, tips, sourceName, pack.objects(), pack.getExternalBases()));
    }

    private Map<String, String> applyPolicy(RepositoryStore store, PendingPush push) {
        List<RefCommand> commands = push.commands();
        checkInvariant(policyCommands == null, "the policy ran twice");
        context.faults().simulateTransfer("push policy");
        // If this throws, the next attempt applies the policy.
        Optional<PendingPush.Quarantine> quarantine =
                random.nextBoolean(0.1) ? push.quarantine().get() : Optional.empty();
        policyCommands = commands;
        quarantine.ifPresent(opened -> checkQuarantine(store, opened));
        return commands.stream()
                .map(RefCommand::name)
                .filter(refName -> !isLimited && vetoedRefNames.contains(refName))
                .collect(Collectors.toMap(refName -> refName, _ -> "vetoed"));
    }

    /** Reads the pushed objects in a new request, as a pre-receive callback does. */
    private void checkQuarantine(RepositoryStore store, PendingPush.Quarantine quarantine) {
        Repository repository;
        try (quarantine) {
            isOpeningQuarantine = true;
            repository = store.open(name);
            isOpeningQuarantine = false;
            List<ModelObject> objects = random.selectSubset(graph.listObjects(pack.objects()), 0.3);
            Optional<Repository> opened = repository.openQuarantine(quarantine.getId());
            if (opened.isEmpty()) {
                boolean isDetached = listStates(name).stream()
                        .anyMatch(state -> !state.pool().equals(target.pool()));

                // A front end whose clock is ahead deletes the quarantine as abandoned.
                checkInvariant(
                        context.faults().hasClockJumped()
                                || wasAbsent(name)
                                || (isDetached && mayHaveExpiredQuarantine()),
                        "the open quarantine of %s is absent",
                        target);
                return;
            }
            Map<ObjectId, GitObject> found = opened.get().findObjects(ModelObject.listIds(objects));
            for (ModelObject object : objects) {
                checkInvariant(found.containsKey(object.id), "the quarantine lacks %s", object);
                try (InputStream content = found.get(object.id).openStream()) {
                    checkInvariant(
                            Arrays.equals(content.readAllBytes(), object.content),
                            "P3: the quarantine has other content for %s",
                            object);
                }
                recordOutcome(Coverage.Outcome.QUARANTINE_READ);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        checkInvariant(repository.openQuarantine(quarantine.getId()).isEmpty(), "P6: a closed quarantine is readable");
    }

    private InputStream openPackStream() {
        return new ByteArrayInputStream(pack.bytes()) {
            @Override
            public synchronized int read(byte[] buffer, int offset, int length) {
                context.faults().simulateTransfer("pack upload");
                return super.read(buffer, offset, Math.min(length, random.nextLogUniform(100, 100_000)));
            }
        };
    }

    private RefLogEntry checkRefLogEntry(List<RefLogEntry> before, List<RefLogEntry> after) {
        checkInvariant(
                after.size() == before.size() + 1
                        && after.subList(0, before.size()).equals(before),
                "a push changed the ref log from %s to %s",
                before,
                after);
        RefLogEntry entry = after.getLast();
        checkInvariant(
                entry.subject().equals(getLabel())
                        && request.commands().containsAll(entry.commands())
                        && entry.sequence()
                                > (before.isEmpty() ? 0 : before.getLast().sequence()),
                "%s appended %s to the ref log %s",
                getLabel(),
                entry,
                before);
        return entry;
    }

    /** The first push of a visible branch makes one of its branches the default. */
    private RepositorySettings computeSettings(RepositorySettings before, RepositorySettings after) {
        List<String> branches = appliedCommands.stream()
                .filter(command ->
                        !command.isDelete() && command.name().startsWith(R_HEADS) && !before.isHidden(command.name()))
                .filter(command -> !isLimited || command.name().equals(before.getHeadTarget()))
                .map(command -> command.name().substring(R_HEADS.length()))
                .toList();
        if (before.chosenDefaultBranch() != null || branches.isEmpty()) {
            return before;
        }
        return SettingsChange.ofDefaultBranch(
                        branches.contains(after.defaultBranch()) ? after.defaultBranch() : branches.getFirst())
                .apply(before);
    }

    /** Returns what the target has reached since it was opened, and what the source has offered since the request. It omits {@code ownResult}, the state that this push has caused. */
    @SuppressWarnings("ReferenceEquality") // an earlier state that is equal counts
    private ObjectSet computePermittedObjects(ModelRepository ownResult) {
        Stream<ModelRepository> sourceStates = streamStatesSinceRequest(source)
                .filter(state ->
                        state.settings().isPublic() || !source.settings().isPublic());
        return Stream.concat(
                        listStates(name).stream().filter(state -> state.id().equals(target.id())), sourceStates)
                .filter(state -> state != ownResult)
                .map(ModelRepository::computeReachable)
                .reduce(ObjectSet.EMPTY, ObjectSet::union);
    }

    /** Returns the history of those of {@code oldTargets} that this operation restores. */
    private ObjectSet computeRestoredObjects(Stream<ModelObject> oldTargets) {
        return kind == Kind.RESTORE
                ? ObjectSet.ofClosure(oldTargets.filter(tips::contains).toList())
                : ObjectSet.EMPTY;
    }

    private Optional<String> findBrokenRule(RefCommand command, ModelRepository state, ObjectSet available) {
        if (!state.getIdOrZero(command.name()).equals(command.oldId())) {
            return Optional.of("P4: the old ID differs");
        }
        if (vetoedRefNames.contains(command.name())
                || (!request.isAdmin() && state.settings().isRestricted(command))) {
            return Optional.of("the client lacks permission");
        }
        if (command.isDelete()) {
            return Optional.of("the default branch is deleted")
                    .filter(_ -> command.name().equals(state.settings().getHeadTarget()));
        }
        ModelObject tip = graph.getObject(command.newId());
        // As in git, every repository may use the empty tree.
        if (graph.listObjects(tip.closure.subtract(available).subtract(pack.objects())).stream()
                .anyMatch(object -> !object.id.equals(graph.getFormat().getEmptyTreeId()))) {
            return Optional.of("P6: the client has neither sent nor may read some objects");
        }
        if (command.name().startsWith(R_HEADS) && !tip.isCommit()) {
            return Optional.of("a branch points to no commit");
        }
        boolean mayForce =
                state.settings().allowForcePush() || request.forcedRefNames().contains(command.name());
        return Optional.of("P4: the update is no fast-forward")
                .filter(_ ->
                        !mayForce && !command.isCreate() && !tip.closure.contains(graph.getObject(command.oldId())));
    }

    private void checkResults(List<RefResult> results) {
        recordEvent(() -> results.stream().distinct().toList().toString());
        List<RefCommand> commands = request.commands();
        for (int i = 0; i < commands.size(); i++) {
            RefCommand command = commands.get(i);
            boolean isUpdated = results.get(i) instanceof RefResult.Updated;
            checkInvariant(
                    isUpdated == appliedCommands.contains(command),
                    "P1: %s returned %s, but the push applied %s",
                    command,
                    results.get(i),
                    appliedCommands);
            if (!isUpdated) {
                recordOutcome(Coverage.Outcome.PUSH_REJECTED);
                checkInvariant(
                        (request.isAtomic() ? commands : List.of(command))
                                .stream().anyMatch(this::mayReject),
                        "P5: %s returned %s without a cause",
                        command,
                        results.get(i));
            }
        }
    }

    private boolean mayReject(RefCommand command) {
        ObjectSet available = computeAlwaysReachable(target)
                .union(computeAlwaysReachable(source))
                .union(computeRestoredObjects(
                        context.retention().listRestorable(target.id(), getStartNanos()).stream()));
        List<String> brokenRules = listStates(name).stream()
                .flatMap(state -> findBrokenRule(command, state, available).stream())
                .toList();
        if (brokenRules.stream().anyMatch(rule -> rule.startsWith("P6"))) {
            recordOutcome(Coverage.Outcome.PUSH_OF_FOREIGN_OBJECTS_REJECTED);
        }
        Stream<String> otherNames = Stream.concat(
                request.commands().stream().map(RefCommand::name),
                listStates(name).stream().flatMap(state -> state.refs().keySet().stream()));
        return !brokenRules.isEmpty()
                || mayLackDeltaBase()
                || listStates(name).stream().anyMatch(this::mayExceedSizeLimit)
                || (command.isCreate()
                        && otherNames.anyMatch(other -> other.startsWith(command.name() + '/')
                                || command.name().startsWith(other + '/')));
    }

    private boolean mayExceedSizeLimit(ModelRepository state) {
        long limit = state.settings().maxSizeBytes();
        return limit > 0 && graph.sumSizes(state.computeReachable().union(ObjectSet.ofClosure(tips))) > limit;
    }

    private boolean mayReportInvalidRequest(String message) {
        if (message.endsWith(" object numbers; detach the repository")) {
            int pushedCount = ObjectSet.ofClosure(tips).indexes().cardinality();
            return listStates(name).stream()
                    .anyMatch(state -> state.computeReachable().indexes().cardinality() + pushedCount
                            > context.poolNumberCount() / 4 * 3);
        }
        return message.contains(" is not in the pool of ")
                ? !hasSourceInPool()
                : message.startsWith("the pack has unresolved deltas") && mayLackDeltaBase();
    }

    private boolean hasSourceInPool() {
        return sourceName.equals(name)
                || (source.pool().equals(target.pool())
                        && Stream.concat(streamStatesSinceRequest(target), streamStatesSinceRequest(source))
                                .allMatch(state -> state.pool().equals(target.pool())));
    }

    private Stream<ModelRepository> streamStatesSinceRequest(ModelRepository snapshot) {
        return context.model().listStatesSince(requestStateIndex, snapshot.getName()).stream()
                .filter(state -> state.id().equals(snapshot.id()));
    }

    private boolean mayLackDeltaBase() {
        return !computeAlwaysReachable(target).containsAll(pack.getExternalBases());
    }
}
