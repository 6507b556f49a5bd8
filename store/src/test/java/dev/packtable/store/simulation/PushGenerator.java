package dev.packtable.store.simulation;

import static org.eclipse.jgit.lib.Constants.R_HEADS;

import dev.packtable.store.ObjectId;
import dev.packtable.store.RefCommand;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Generates the commands and packs of pushes. Some rely on objects that only another repository has. */
record PushGenerator(ClientContext context, SeededRandom random, ObjectGraph graph, List<String> refNames) {
    private static final List<String> REF_NAMES = List.of(
            "refs/heads/a",
            "refs/heads/a/child",
            "refs/tags/v1",
            "refs/heads/main",
            "refs/pull/1",
            "refs/heads/hidden",
            "refs/heads/b",
            "refs/tags/v2");
    private static final int MAX_BULK_REF_COUNT = 40;

    PushGenerator(ClientContext context) {
        this(
                context,
                context.random(),
                context.graph(),
                REF_NAMES.subList(0, context.random().nextLogUniform(2, REF_NAMES.size())));
    }

    /** Returns creations, fast-forwards, forced updates and deletions of a few refs. */
    List<RefCommand> createMixedCommands(ModelRepository state) {
        return selectRefNames()
                .map(refName -> state.refs().containsKey(refName) && random.nextBoolean(0.2)
                        ? createCommand(state, refName, ObjectId.zeroId())
                        : createCommand(state, refName, selectTarget(state, refName).id))
                .toList();
    }

    /** Returns commands that point refs to {@code candidates}, as the ref API does. */
    List<RefCommand> createCommandsTo(ModelRepository state, List<ModelObject> candidates) {
        List<ModelObject> commits =
                candidates.stream().filter(ModelObject::isCommit).toList();
        return selectRefNames()
                .map(refName -> {
                    if (state.refs().containsKey(refName) && random.nextBoolean(0.3)) {
                        return createCommand(state, refName, ObjectId.zeroId());
                    }
                    List<ModelObject> targets =
                            refName.startsWith(R_HEADS) || random.nextBoolean() ? commits : candidates;
                    return createCommand(
                            state,
                            refName,
                            random.selectRecent(
                                            targets.isEmpty() || random.nextBoolean(0.1)
                                                    ? graph.listObjects()
                                                    : targets)
                                    .id);
                })
                .toList();
    }

    /** Returns commands that point many tags, and sometimes a branch, to {@code commit} or to a child of it. */
    List<RefCommand> createBulkCommands(ModelRepository state, ModelObject commit) {
        List<RefCommand> commands = new ArrayList<>();
        String prefix = random.selectOne(List.of("refs/tags/x", "refs/tags/y", "refs/pull/x"));
        for (int i = random.nextLogUniform(1, MAX_BULK_REF_COUNT); i > 0; i--) {
            commands.add(
                    createCommand(state, prefix + i, (random.nextBoolean(0.05) ? graph.createTag(commit) : commit).id));
        }
        if (random.nextBoolean()) {
            commands.add(createCommand(state, random.selectOne(refNames), graph.createCommit(List.of(commit)).id));
        }
        return commands;
    }

    /** Returns a command whose target is, or refers to, an object outside {@code available}. */
    List<RefCommand> createForeignCommands(ModelRepository state, ObjectSet available) {
        List<ModelObject> foreign = context.model().listForeignObjects(available);
        ModelObject target = foreign.isEmpty() ? createTip() : random.selectRecent(foreign);
        if (random.nextBoolean(0.4)) {
            target = target.isCommit() && random.nextBoolean()
                    ? graph.createCommit(List.of(target))
                    : graph.createTag(target);
        }
        return List.of(createCommand(state, "refs/tags/foreign" + target.index, target.id));
    }

    List<RefCommand> createDeletions(ModelRepository state) {
        return random.selectSubset(state.refs().keySet(), random.nextBoolean() ? 1 : 0.5).stream()
                .filter(refName -> !refName.equals(state.settings().getHeadTarget()))
                .map(refName -> createCommand(state, refName, ObjectId.zeroId()))
                .toList();
    }

    /** Returns a pack with the history of {@code tips} for a server that has {@code common}. */
    PackCodec.Pack createPack(List<ModelObject> tips, ObjectSet common, boolean isComplete) throws IOException {
        ObjectSet closure = ObjectSet.ofClosure(tips);
        ObjectSet objects = random.nextBoolean(0.15) ? closure : closure.subtract(common);
        ObjectSet thinBases = random.nextBoolean(0.7) ? common : ObjectSet.EMPTY;
        if (!isComplete && !objects.isEmpty()) {
            ObjectSet foreign = ObjectSet.of(context.model().listForeignObjects(common));
            List<ModelObject> omittable =
                    graph.listObjects(objects.intersect(foreign).isEmpty() ? objects : objects.intersect(foreign));
            switch (random.nextInt(3)) {
                case 0 -> objects = objects.subtract(foreign);
                case 1 -> objects = objects.subtract(ObjectSet.of(List.of(random.selectOne(omittable))));
                default -> thinBases = foreign;
            }
        }
        return context.packs().writePack(objects, thinBases);
    }

    ModelObject createTip() {
        return extendHistory(random.selectRecent(graph.listCommits()));
    }

    /** Returns a new descendant of {@code base}. Some of the new commits are merges. */
    ModelObject extendHistory(ModelObject base) {
        ModelObject tip = base;
        for (int i = random.nextLogUniform(1, 4); i > 0; i--) {
            Stream<ModelObject> merged = Stream.generate(() -> random.selectRecent(graph.listCommits()))
                    .limit(random.nextBoolean(0.15) ? random.nextLogUniform(1, 2) : 0);
            tip = graph.createCommit(
                    Stream.concat(Stream.of(tip), merged).distinct().toList());
        }
        return tip;
    }

    static RefCommand createCommand(ModelRepository state, String refName, ObjectId newId) {
        return new RefCommand(refName, state.getIdOrZero(refName), newId);
    }

    private Stream<String> selectRefNames() {
        return Stream.generate(() -> random.selectOne(refNames))
                .limit(random.nextLogUniform(1, 4))
                .distinct();
    }

    private ModelObject selectTarget(ModelRepository state, String refName) {
        ModelObject current = state.refs().get(refName);
        ModelObject commit = random.selectRecent(graph.listCommits());
        if (random.nextBoolean(0.03)) {
            commit = graph.createCommit(List.of());
        } else if (random.nextBoolean(0.6)) {
            commit = extendHistory(current != null && current.isCommit() && random.nextBoolean(0.7) ? current : commit);
        }
        if (refName.startsWith(R_HEADS)) {
            return commit;
        }
        ModelObject target = random.nextBoolean(0.7) ? commit : random.selectRecent(graph.listObjects());
        while (random.nextBoolean(0.4)) {
            target = graph.createTag(target);
        }
        return target;
    }
}
