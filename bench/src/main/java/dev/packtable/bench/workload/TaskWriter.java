package dev.packtable.bench.workload;

import dev.packtable.testkit.client.GitClient;
import dev.packtable.testkit.client.RefUpdate;
import dev.packtable.testkit.client.WrongAnswerException;
import dev.packtable.testkit.pack.ObjectId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A writer of the busy repository, with one branch per task on top of the base history. It can push to several of them
 * at once. Thread-safe.
 */
public final class TaskWriter {
    /** Enough that few writers delete all their branches during a run. */
    public static final int INITIAL_BRANCH_COUNT = 8;

    private static final int MEDIAN_PACK_BYTES = 2 << 10;

    /** Puts the 99th percentile, which is 2.326 standard deviations above the median, at 64 KiB. */
    private static final double PACK_SIZE_SIGMA = Math.log(32) / 2.326;

    /** One push in 70,000 would be larger. */
    private static final int MAX_PACK_BYTES = 1 << 20;

    private final BaseHistory base;
    private final WriterAccess access;
    private final RandomGenerator random;
    private final List<Task> idleTasks = new ArrayList<>();
    private int taskCount;

    /** A branch, which one thread uses from {@link #preparePush} until {@link #sendPush} ends. */
    public final class Task {
        private final OwnedRef ref;
        private RequestKind kind = RequestKind.CREATE_BRANCH;
        private @Nullable Branch commits;
        private ObjectSet acknowledgedObjects = ObjectSet.EMPTY;

        private Task(ObjectId id) {
            ref = new OwnedRef(access, "task-" + taskCount++, id);
        }

        public RequestKind getKind() {
            return kind;
        }

        /** Sends the prepared push, and returns the size of its pack. */
        public int sendPush(GitClient client) throws IOException {
            int packBytes = ref.sendUpdate(client);
            acknowledgedObjects = getPreparedObjects();
            return packBytes;
        }

        /** Makes the branch available again, whether or not its push succeeded. */
        public void releaseBranch() {
            if (ref.hasPendingUpdate() || kind != RequestKind.DELETE_BRANCH) {
                synchronized (idleTasks) {
                    idleTasks.add(this);
                }
            }
        }

        private ObjectSet getPreparedObjects() {
            return commits == null ? ObjectSet.EMPTY : commits.getAcknowledged().added();
        }

        private void prepareUpdate(RequestKind newKind, long seed) throws IOException {
            kind = newKind;
            if (kind == RequestKind.DELETE_BRANCH) {
                ref.prepareUpdate(ObjectId.zeroId(), new byte[0]);
                return;
            }
            if (commits == null || kind == RequestKind.FORCE_PUSH) {
                commits = new Branch(base, ref.getName(), seed);
            }
            commits.preparePackOfSize(pickPackBytes(new SplittableRandom(seed)));
            byte[] pack = commits.getPendingPack();
            commits.acknowledgePush();
            ref.prepareUpdate(commits.getAcknowledged().id(), pack);
        }
    }

    /** Models a writer whose initial branches are at the base history's tip. */
    public TaskWriter(BaseHistory base, WriterAccess access, long seed) {
        this.base = base;
        this.access = access;
        random = new SplittableRandom(seed);
        while (idleTasks.size() < INITIAL_BRANCH_COUNT) {
            idleTasks.add(new Task(base.getTip()));
        }
    }

    public WriterAccess getAccess() {
        return access;
    }

    static int pickPackBytes(RandomGenerator random) {
        return (int) Math.min(MAX_PACK_BYTES, MEDIAN_PACK_BYTES * Math.exp(PACK_SIZE_SIGMA * random.nextGaussian()));
    }

    /** Returns the updates that turn the writer's {@code currentRefs}, left by an earlier run, into the initial ones. */
    public List<RefUpdate> listResetUpdates(Map<String, ObjectId> currentRefs) {
        Map<String, ObjectId> initialRefs = new HashMap<>();
        currentRefs.keySet().forEach(name -> initialRefs.put(name, ObjectId.zeroId()));
        idleTasks.forEach(task -> initialRefs.put(task.ref.getName(), base.getTip()));
        return initialRefs.entrySet().stream()
                .map(ref -> new RefUpdate(
                        ref.getKey(), currentRefs.getOrDefault(ref.getKey(), ObjectId.zeroId()), ref.getValue()))
                .filter(update -> !update.oldId().equals(update.newId()))
                .toList();
    }

    /**
     * Prepares a push of {@code kind} to an idle branch. The push has another kind if no branch is idle (a creation), if
     * a force push finds no branch with commits to replace (an advance), or if the branch's last push failed (its retry).
     */
    public Task preparePush(RequestKind kind) throws IOException {
        Task task;
        RequestKind actualKind;
        long seed;
        synchronized (idleTasks) {
            seed = random.nextLong();
            if (kind == RequestKind.CREATE_BRANCH || idleTasks.isEmpty()) {
                task = new Task(ObjectId.zeroId());
                actualKind = RequestKind.CREATE_BRANCH;
            } else {
                // The last idle branch is the one that was pushed most recently.
                task = kind == RequestKind.FORCE_PUSH
                        ? idleTasks.removeLast()
                        : idleTasks.remove(random.nextInt(idleTasks.size()));
                actualKind = kind == RequestKind.FORCE_PUSH && task.commits == null ? RequestKind.PUSH : kind;
            }
        }
        if (!task.ref.hasPendingUpdate()) {
            task.prepareUpdate(actualKind, seed);
        }
        return task;
    }

    /** Checks that exactly the acknowledged branches exist, and fetches the commits of each. No push may be running. */
    public void verifyBranches(GitClient client) throws IOException {
        Map<String, ObjectId> refs = client.listRefs(access.refPrefix());
        Set<String> expectedNames =
                idleTasks.stream().map(task -> task.ref.getName()).collect(Collectors.toSet());
        for (String name : refs.keySet()) {
            if (!expectedNames.contains(name)) {
                throw new WrongAnswerException(name + " exists, but was deleted or never pushed");
            }
        }
        List<ObjectId> tips = new ArrayList<>();
        ObjectSet expected = ObjectSet.EMPTY;
        for (Task task : idleTasks) {
            ObjectId id = task.ref.findAdvertisedId(refs);
            if (!id.equals(ObjectId.zeroId()) && !id.equals(base.getTip())) {
                tips.add(id);
                expected = expected.plus(
                        id.equals(task.ref.getAcknowledgedId()) ? task.acknowledgedObjects : task.getPreparedObjects());
            }
        }
        if (!tips.isEmpty()) {
            new FetchPlan(tips, List.of(base.getTip()), List.of(), expected)
                    .fetchPack(client, access.refPrefix(), null);
        }
    }
}
