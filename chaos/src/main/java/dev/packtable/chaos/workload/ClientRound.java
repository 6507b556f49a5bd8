package dev.packtable.chaos.workload;

import static org.eclipse.jgit.lib.Constants.R_TAGS;

import dev.packtable.chaos.record.Outcome;
import dev.packtable.chaos.record.RefChange;
import dev.packtable.chaos.record.Request;
import dev.packtable.chaos.record.Response;
import dev.packtable.testkit.pack.ObjectId;
import dev.packtable.testkit.process.Parallel;
import java.io.IOException;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** One action of one client on one repository, based on refs that the client has just listed. Not thread-safe. */
final class ClientRound {
    /** Git does not allow both of the last two to exist. */
    private static final List<String> TOPICS =
            List.of("refs/heads/a", "refs/heads/b", "refs/heads/c", "refs/heads/c/d");

    private static final List<List<String>> MAINTENANCE_TASKS =
            List.of(List.of("gc"), List.of("compact"), List.of("gc", "compact"), List.of("detach"), List.of("verify"));
    private static final String BATCH_TAG_PREFIX = R_TAGS + "batch-";
    private static final int BATCH_COUNT = 3;
    private static final int TAG_COUNT = 30;
    private static final int MAX_TAG_DEPTH = 3;
    private static final int MAX_POLL_COUNT = 30;
    private static final int MAX_REPOSITORY_COUNT = 12;
    private static final int MAX_RESENT_COMMIT_COUNT = 100;

    private enum Action {
        ADVANCE_BRANCH(25, ClientRound::advanceBranch),
        MERGE_BRANCHES(5, ClientRound::mergeBranches),
        PUSH_TAG_BATCH(2, ClientRound::pushTagBatch),
        LIST_REPOSITORIES(3, ClientRound::listRepositories),
        READ_OWN_PUSH(2, ClientRound::readOwnPush),
        RACE_PUSHES(8, ClientRound::racePushes),
        PUSH_TO_TWO_REPOSITORIES(4, ClientRound::pushToTwoRepositories),
        RESEND_COMMITS(4, ClientRound::resendCommits),
        FORCE_PUSH(4, ClientRound::forcePush),
        DELETE_REF(7, ClientRound::deleteRef),
        CREATE_TAGS(3, ClientRound::createTags),
        PUSH_ANNOTATED_TAG(2, ClientRound::pushAnnotatedTag),
        FETCH_TAG(2, ClientRound::fetchTag),
        COPY_PULL_REF(2, ClientRound::copyPullRef),
        CLONE(4, ClientRound::cloneRepository),
        READ_TIP(24, round -> round.readCommit(round.selectTip())),
        PROBE_BY_READ(9, round -> round.readCommit(round.state.selectRecentCommit(round.random))),
        PROBE_BY_PUSH(3, ClientRound::probeByPush),
        USE_STOCK_GIT(1, ClientRound::useStockGit),
        CHANGE_REPOSITORIES(4, ClientRound::changeRepositories),
        RUN_MAINTENANCE(2, ClientRound::runMaintenance);

        private static final List<Action> WEIGHTED = Stream.of(values())
                .flatMap(action -> Collections.nCopies(action.weight, action).stream())
                .toList();

        private final int weight;

        @SuppressWarnings("ImmutableEnumChecker") // The lambdas capture nothing.
        private final Parallel.ElementTask<ClientRound> task;

        Action(int weight, Parallel.ElementTask<ClientRound> task) {
            this.weight = weight;
            this.task = task;
        }
    }

    private final Workload workload;
    private final WorkloadState state;
    private final RecordingClient client;
    private final RandomGenerator random;
    private final String name;
    private final Map<String, String> refs;

    private ClientRound(
            Workload workload, RecordingClient client, RandomGenerator random, String name, Map<String, String> refs) {
        this.workload = workload;
        this.state = workload.getState();
        this.client = client;
        this.random = random;
        this.name = name;
        this.refs = refs;
    }

    static void runRound(Workload workload, RecordingClient client, RandomGenerator random) throws IOException {
        String name = workload.getState().selectName(random);
        Response listing = client.listRefs(name, selectElement(List.of(RecordingClient.Listing.values()), random));
        if (listing.outcome() == Outcome.NOT_FOUND) {
            // The name is either dropped, or reused for an empty repository in a new pool.
            if (random.nextInt(5) > 0 || !client.createRepository(name).hasSucceeded()) {
                workload.getState().removeName(name);
            }
        } else if (listing.hasSucceeded()) {
            Action action = listing.refs().isEmpty() ? Action.RACE_PUSHES : selectElement(Action.WEIGHTED, random);
            action.task.run(new ClientRound(workload, client, random, name, listing.refs()));
        }
    }

    private void advanceBranch() {
        client.sendPush(name, createFastForward(selectBranch()));
    }

    private void mergeBranches() {
        String branch = selectBranch();
        GeneratedCommit parent = state.getCommit(getId(refs, branch));
        GeneratedCommit merge = state.createMerge(parent, selectTip(), random);
        client.sendPush(name, Push.ofRefs(refs, Map.of(branch, merge), merge.parents));
    }

    /** Pushes many tags on a new commit. Then deletes them, and those that earlier rounds or a fork left. */
    private void pushTagBatch() {
        GeneratedCommit commit = state.createCommit(selectTip(), random);
        String prefix = BATCH_TAG_PREFIX + random.nextInt(BATCH_COUNT) + "/";
        Map<String, String> batchRefs = new TreeMap<>(refs);
        batchRefs.keySet().removeIf(refName -> !refName.startsWith(BATCH_TAG_PREFIX));
        Map<String, GeneratedCommit> tags = TagBatch.generateTags(prefix, List.of(commit), random);
        state.addTags(tags);
        if (client.sendPush(name, Push.ofRefs(Map.of(), tags, commit.parents)).hasSucceeded()) {
            batchRefs.putAll(TagBatch.toIds(tags));
        }
        if (!batchRefs.isEmpty()) {
            client.sendPush(name, Push.ofDeletions(batchRefs));
        }
    }

    private void listRepositories() {
        client.listRepositories(name.substring(0, name.indexOf('/') + 1), random.nextInt(2, MAX_REPOSITORY_COUNT));
    }

    /** Polls refs during a push through any front end and right after it, which exposes even a short-lived cache. */
    private void readOwnPush() {
        Push push = createFastForward(selectBranch());
        AtomicBoolean isAnswered = new AtomicBoolean();
        workload.sendConcurrently(random, other -> {
            other.sendPush(name, push);
            isAnswered.set(true);
        });
        for (int count = 0; count < MAX_POLL_COUNT && !isAnswered.get(); count++) {
            if (!client.listRefs(name, RecordingClient.Listing.REST).hasSucceeded()) {
                return;
            }
        }
        client.listRefs(name, RecordingClient.Listing.REST);
    }

    private void racePushes() {
        String branch = selectBranch();
        Push first = createFastForward(branch);
        Push second = createFastForward(refs.containsKey(branch) || random.nextBoolean() ? branch : selectTopic());
        workload.sendConcurrently(random, other -> other.sendPush(name, first));
        client.sendPush(name, second);
    }

    /** Sends the same new objects to two repositories at once. */
    private void pushToTwoRepositories() {
        String otherName = state.selectName(random);
        Map<String, String> otherRefs =
                client.listRefs(otherName, RecordingClient.Listing.RECEIVE_PACK).refs();
        GeneratedCommit commit = state.createCommit(findBase(selectTip(), otherRefs), random);
        Push otherPush = createTopicPush(otherRefs, commit, commit.parents);
        workload.sendConcurrently(random, other -> other.sendPush(otherName, otherPush));
        client.sendPush(name, createTopicPush(refs, commit, commit.parents));
    }

    /** Pushes objects that the pool may hold for another fork, or that GC may be removing. */
    private void resendCommits() {
        GeneratedCommit tip = state.selectRecentCommit(random);
        List<GeneratedCommit> bases = listTips(refs);
        List<GeneratedCommit> missing = GeneratedCommit.listRange(List.of(tip), bases);
        if (!missing.isEmpty()) {
            client.sendPush(
                    name,
                    createTopicPush(refs, missing.get(Math.max(0, missing.size() - MAX_RESENT_COMMIT_COUNT)), bases));
        }
    }

    private void forcePush() {
        String branch = selectBranch();
        GeneratedCommit base = selectAncestor(state.getCommit(getId(refs, branch)));
        client.sendPush(name, Push.ofCommits(branch, getId(refs, branch), state.createCommit(base, random), base));
    }

    private void deleteRef() {
        String refName = random.nextInt(4) == 0 ? selectElement(List.copyOf(refs.keySet()), random) : selectTopic();
        if (refs.containsKey(refName) && !refName.equals(WorkloadState.MAIN)) {
            client.sendPush(name, Push.ofDeletion(refName, getId(refs, refName)));
        }
    }

    /** Creates up to three tags atomically. */
    private void createTags() {
        String id = selectTip().id;
        List<RefChange> changes = random.ints(3, 0, TAG_COUNT)
                .distinct()
                .mapToObj(index -> new RefChange(R_TAGS + "v" + index, RefChange.ZERO_ID, id))
                .filter(change -> !refs.containsKey(change.name()))
                .toList();
        if (!changes.isEmpty()) {
            client.updateRefs(name, changes, name);
        }
    }

    /** Tags a tip, or a new commit that only the tag reaches. Deletes the tag instead if it exists. */
    private void pushAnnotatedTag() {
        String refName = R_TAGS + "release" + AnnotatedTags.SUFFIX.repeat(random.nextInt(1, MAX_TAG_DEPTH + 1));
        if (refs.containsKey(refName)) {
            client.sendPush(name, Push.ofDeletion(refName, getId(refs, refName)));
            return;
        }
        GeneratedCommit base = selectTip();
        Map<String, GeneratedCommit> tags =
                Map.of(refName, random.nextBoolean() ? base : state.createCommit(base, random));
        state.addTags(tags);
        client.sendPush(name, Push.ofRefs(refs, tags, List.of(base)));
    }

    /** Requests an annotated tag of any repository from this one, which may reach the tag's commit without the tag. */
    private void fetchTag() {
        List<String> tagIds =
                client.listRefs(state.selectName(random), RecordingClient.Listing.REST).refs().entrySet().stream()
                        .filter(ref -> ref.getKey().endsWith(AnnotatedTags.SUFFIX))
                        .map(Map.Entry::getValue)
                        .toList();
        if (!tagIds.isEmpty()) {
            String tagId = selectElement(tagIds, random);
            client.fetchPack(
                    new Request.ReadObjects(name, Set.of(tagId), false),
                    List.of(ObjectId.fromString(tagId)),
                    GeneratedCommit.NONE,
                    true);
        }
    }

    private void copyPullRef() {
        String source = state.selectName(random);
        String refName = "refs/pull/" + random.nextInt(4) + "/head";
        String id = client.listRefs(source, RecordingClient.Listing.REST).refs().get(selectBranch());
        if (id != null && !id.equals(refs.get(refName))) {
            client.updateRefs(name, List.of(new RefChange(refName, getId(refs, refName), id)), source);
        }
    }

    private void cloneRepository() {
        client.cloneRepository(name, refs);
    }

    private void readCommit(GeneratedCommit commit) {
        Request.ReadObjects request = new Request.ReadObjects(name, Set.of(commit.id), false);
        List<ObjectId> wants = List.of(ObjectId.fromString(commit.id));
        switch (random.nextInt(6)) {
            case 0 -> client.fetchPack(request, wants, selectAncestor(commit), false);
            case 1 -> client.fetchPack(request, wants, GeneratedCommit.NONE, true);
            case 2 -> {
                RawObject treeOrBlob = commit.newObjects
                        .get(random.nextInt(commit.newObjects.size() - 1))
                        .object();
                client.fetchPack(request, List.of(treeOrBlob.id), GeneratedCommit.NONE, false);
            }
            case 3 ->
                client.readFile(
                        name,
                        commit,
                        selectElement(List.copyOf(commit.tree.listFiles().entrySet()), random));
            default -> client.browseCommit(name, commit.id, BrowseQuery.selectQuery(commit, random));
        }
    }

    /** Names a commit of any repository as a ref's value, or as a parent and delta base, without sending it. */
    private void probeByPush() {
        GeneratedCommit foreign = state.selectRecentCommit(random);
        GeneratedCommit tip =
                random.nextBoolean() || refs.containsValue(foreign.id) ? state.createCommit(foreign, random) : foreign;
        client.sendPush(name, createTopicPush(refs, tip, List.of(foreign)));
    }

    private void useStockGit() throws IOException {
        try (StockGitClient git = new StockGitClient(client, state, name, random.nextBoolean() ? 0 : 2, null)) {
            git.advanceMain(git.cloneRepository(CloneFilter.NONE).refs(), random);
        }
    }

    private void changeRepositories() {
        boolean isPermanent = WorkloadState.PERMANENT_NAMES.contains(name);
        if (!isPermanent && random.nextInt(5) == 0) {
            String newName = state.createName(WorkloadState.allowsForcePush(name));
            client.renameRepository(name, newName);
            workload.publishCopy(newName, client);
        } else if (state.countNames() < MAX_REPOSITORY_COUNT) {
            String newName = state.createName(random.nextBoolean());
            client.forkRepository(name, newName);
            workload.publishCopy(newName, client);
        } else if (!isPermanent) {
            client.deleteRepository(name);
        }
    }

    private void runMaintenance() {
        List<String> tasks = selectElement(MAINTENANCE_TASKS, random);
        workload.sendConcurrently(random, other -> other.runMaintenance(name, tasks, _ -> {}));
    }

    private Push createFastForward(String branch) {
        GeneratedCommit base =
                refs.containsKey(branch) || refs.isEmpty() ? state.getCommit(getId(refs, branch)) : selectTip();
        return Push.ofCommits(branch, getId(refs, branch), state.createCommit(base, random), base);
    }

    /** Prefers a topic that does not exist, because the push need not be a fast-forward. */
    private Push createTopicPush(Map<String, String> targetRefs, GeneratedCommit tip, List<GeneratedCommit> bases) {
        String topic = TOPICS.stream()
                .filter(candidate -> !targetRefs.containsKey(candidate) && random.nextBoolean())
                .findFirst()
                .orElseGet(this::selectTopic);
        return Push.ofRefs(targetRefs, Map.of(topic, tip), bases);
    }

    /** Returns the newest commit in the ancestry of {@code tip} that {@code targetRefs} reach. */
    private GeneratedCommit findBase(GeneratedCommit tip, Map<String, String> targetRefs) {
        Set<GeneratedCommit> reached = new HashSet<>(GeneratedCommit.listRange(listTips(targetRefs), List.of()));
        return tip.streamAncestry().filter(reached::contains).findFirst().orElse(GeneratedCommit.NONE);
    }

    private List<GeneratedCommit> listTips(Map<String, String> targetRefs) {
        return targetRefs.values().stream().map(state::getCommit).toList();
    }

    private GeneratedCommit selectTip() {
        return state.getCommit(refs.getOrDefault(selectBranch(), selectElement(List.copyOf(refs.values()), random)));
    }

    private GeneratedCommit selectAncestor(GeneratedCommit commit) {
        return commit.streamAncestry().skip(random.nextInt(1, 6)).findFirst().orElse(GeneratedCommit.NONE);
    }

    private String selectBranch() {
        return random.nextBoolean() ? WorkloadState.MAIN : selectTopic();
    }

    private String selectTopic() {
        return selectElement(TOPICS, random);
    }

    private static String getId(Map<String, String> refs, String refName) {
        return refs.getOrDefault(refName, RefChange.ZERO_ID);
    }

    static <T> T selectElement(List<T> elements, RandomGenerator random) {
        return elements.get(random.nextInt(elements.size()));
    }
}
