package dev.packtable.bench.workload;

import static java.util.Objects.requireNonNull;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;

import dev.packtable.bench.history.SourceText;
import dev.packtable.testkit.client.GitClient;
import dev.packtable.testkit.client.RefUpdate;
import dev.packtable.testkit.client.RefusedException;
import dev.packtable.testkit.client.WrongAnswerException;
import dev.packtable.testkit.pack.ObjectId;
import dev.packtable.testkit.pack.PackEntry;
import dev.packtable.testkit.pack.PackOutput;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntImmutableList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A linear series of commits on top of the base history's tip. Commit {@code n} depends only on the seed and
 * {@code n}. Reads are thread-safe; preparing and sending a push need {@link #pushPermit}.
 */
final class Branch {
    private static final int MIN_OBJECTS_PER_PUSH = 5;
    private static final int MAX_OBJECTS_PER_PUSH = 50;
    private static final int MAX_REPLAYED_COMMITS = 1_000_000;
    private static final int MEAN_ENTRY_HEADER_BYTES = 10;

    /**
     * The branch after {@code index} commits.
     *
     * @param added the objects that it reaches beyond the base history
     * @param snapshotChange its commit, trees and blobs, minus those of the base history's tip
     * @param replacedIndexes for each object that the commit replaced, the index of the revision that added it
     */
    record Revision(
            int index,
            ObjectId id,
            ObjectSet added,
            ObjectSet addedBlobs,
            ObjectSet snapshotChange,
            IntList replacedIndexes) {}

    private record Acknowledgement(Revision revision, long epochMillis) {}

    private record ThinEntry(PackEntry entry, ObjectId baseId) {}

    final Semaphore pushPermit = new Semaphore(1);
    final String refName;

    private final BaseHistory base;
    private final long seed;
    private final WorkTree workTree;
    private final List<Revision> revisions = Collections.synchronizedList(new ArrayList<>());
    private final Object2IntMap<ObjectId> snapshotIndexesById = new Object2IntOpenHashMap<>(0);

    /** The first element is the revision at which this process took over the branch. */
    private final List<Acknowledgement> acknowledgements = new ArrayList<>();

    private final AtomicInteger confirmedIndex = new AtomicInteger();
    private volatile Revision acknowledged;

    /** The pack from {@link #acknowledged} to the last revision. It is sent again until it is known to be applied. */
    private byte @Nullable [] pendingPack;

    Branch(BaseHistory base, String refName, long seed) {
        this.base = base;
        this.refName = refName;
        this.seed = HashCommon.murmurHash3(seed);
        workTree = new WorkTree(base.snapshot(), new SplittableRandom(this.seed));
        acknowledged = new Revision(0, base.getTip(), ObjectSet.EMPTY, ObjectSet.EMPTY, ObjectSet.EMPTY, IntList.of());
        revisions.add(acknowledged);
        acknowledgements.add(new Acknowledgement(acknowledged, 0));
    }

    Revision getAcknowledged() {
        return acknowledged;
    }

    Revision getRevision(int index) {
        return revisions.get(index);
    }

    /** Returns the revision that the server advertised, which must not be older than {@code oldest}. */
    Revision findAdvertised(Map<String, ObjectId> advertisedRefs, Revision oldest) {
        ObjectId advertised = advertisedRefs.getOrDefault(refName, ObjectId.zeroId());
        for (int index = oldest.index(); index < revisions.size(); index++) {
            if (getRefValue(revisions.get(index)).equals(advertised)) {
                return revisions.get(index);
            }
        }
        throw new WrongAnswerException(refName + " is " + advertised.name() + ", expected the acknowledged "
                + oldest.id().name() + " or a later push");
    }

    /** Regenerates the commits that an earlier invocation pushed. */
    void replayUntil(ObjectId tip) {
        while (!getLastRevision().id().equals(tip)) {
            if (revisions.size() > MAX_REPLAYED_COMMITS) {
                throw new WrongAnswerException(refName + " is " + tip.name() + ", which this workload never pushed");
            }
            appendCommit(null);
        }
        acknowledged = getLastRevision();
        acknowledgements.set(0, new Acknowledgement(acknowledged, 0));
    }

    /** Generates the next {@code commitCount} commits, which another process will push. */
    void predictCommits(int commitCount) {
        for (int i = 0; i < commitCount; i++) {
            appendCommit(null);
        }
    }

    /** Makes any later advertisement of a revision before {@code advertised} a wrong answer. */
    void confirmRevision(Revision advertised) {
        if (advertised.index() > confirmedIndex.get()) {
            confirmedIndex.accumulateAndGet(advertised.index(), Math::max);
        }
    }

    /** Returns the newest revision that was acknowledged or confirmed. */
    Revision getNewestKnown() {
        return getRevision(Math.max(confirmedIndex.get(), acknowledged.index()));
    }

    /** Plans the fetch of {@code tip} by a client that is {@code commitsBehind}, or has only the base history. */
    FetchPlan planIncrementalFetch(Revision tip, int commitsBehind) {
        Revision have = getRevision(Math.max(0, tip.index() - commitsBehind));
        return new FetchPlan(
                List.of(tip.id()),
                listHaves(have),
                List.of("include-tag"),
                tip.added().minus(have.added()));
    }

    FetchPlan planDepthOneClone(Revision tip) {
        return new FetchPlan(
                List.of(tip.id()),
                List.of(),
                FetchPlan.DEPTH_ONE_OPTIONS,
                base.awaitExpectedObjects().depthOne().plus(tip.snapshotChange()));
    }

    /** Returns the haves of the first round of negotiation, for a client whose newest commit is {@code have}. */
    private List<ObjectId> listHaves(Revision have) {
        Stream<ObjectId> ownCommits = IntStream.iterate(have.index(), i -> i > 0, i -> i - 1)
                .mapToObj(i -> getRevision(i).id());
        return Stream.concat(ownCommits, base.recentCommits().stream())
                .limit(BaseHistory.HAVE_COUNT)
                .toList();
    }

    /** Plans the depth-1 fetch of {@code tip} into a depth-1 clone. The expected set has only its count. */
    FetchPlan planShallowUpdate(Revision tip, int commitsBehind) {
        Revision have = getRevision(Math.max(0, tip.index() - commitsBehind));
        // Each object of the old snapshot that a later commit replaced has exactly one successor in the new snapshot.
        int objectCount = 0;
        for (int index = have.index() + 1; index <= tip.index(); index++) {
            IntList replacedIndexes = getRevision(index).replacedIndexes();
            for (int i = 0; i < replacedIndexes.size(); i++) {
                objectCount += replacedIndexes.getInt(i) <= have.index() ? 1 : 0;
            }
        }
        return new FetchPlan(
                List.of(tip.id()),
                List.of(have.id()),
                List.of("include-tag", "shallow " + have.id().name(), "deepen 1"),
                new ObjectSet(objectCount, 0));
    }

    /** Returns the values that this process gave the ref, oldest first. No push may be in progress. */
    List<PushLog.Tip> listTips() {
        List<Acknowledgement> pushes = new ArrayList<>(acknowledgements);
        if (pendingPack != null) {
            pushes.add(new Acknowledgement(getLastRevision(), Long.MAX_VALUE));
        }
        return pushes.stream()
                .map(push -> new PushLog.Tip(
                        getRefValue(push.revision()).name(),
                        push.epochMillis(),
                        push.revision().added().count(),
                        push.revision().snapshotChange().count()))
                .toList();
    }

    /** Prepares one or more commits as one pack of about {@code packBytes}. No pack may be pending. */
    void preparePackOfSize(int packBytes) throws IOException {
        List<ThinEntry> entries = new ArrayList<>();
        int byteCount = 0;
        int commitBytes;
        do {
            int firstIndex = entries.size();
            appendCommit(entries);
            commitBytes = entries.subList(firstIndex, entries.size()).stream()
                    .mapToInt(thin -> thin.entry().deflated().length + MEAN_ENTRY_HEADER_BYTES)
                    .sum();
            byteCount += commitBytes;
        } while (byteCount + commitBytes / 2 < packBytes);
        pendingPack = encodePack(entries);
    }

    /** Prepares the commits of {@code pushCount} small pushes as one pack, unless a pack is pending. */
    void prepareSmallPushes(int pushCount) throws IOException {
        if (pendingPack == null) {
            List<ThinEntry> entries = new ArrayList<>();
            for (int i = 0; i < pushCount; i++) {
                int minEntryCount = entries.size()
                        + new SplittableRandom(seed - revisions.size())
                                .nextInt(
                                        MIN_OBJECTS_PER_PUSH,
                                        MAX_OBJECTS_PER_PUSH - WorkTree.MAX_OBJECTS_PER_CHANGE + 1);
                while (entries.size() < minEntryCount) {
                    appendCommit(entries);
                }
            }
            pendingPack = encodePack(entries);
        }
    }

    /** Prepares {@code commitCount} commits as one pack, unless a pack is pending. */
    void prepareCommits(int commitCount) throws IOException {
        if (pendingPack == null) {
            List<ThinEntry> entries = new ArrayList<>();
            for (int i = 0; i < commitCount; i++) {
                appendCommit(entries);
            }
            pendingPack = encodePack(entries);
        }
    }

    /** Sends the pending pack, and returns its size. */
    int sendPush(GitClient client) throws IOException {
        byte[] pack = getPendingPack();
        Revision current = findAdvertised(client.listRefsForPush(refName).refs(), acknowledged);
        Revision last = getLastRevision();
        if (current.index() < last.index()) {
            Map<String, String> rejections =
                    client.pushPack(List.of(new RefUpdate(refName, getRefValue(current), last.id())), pack);
            if (!rejections.isEmpty()) {
                throw new RefusedException(200, rejections.toString());
            }
        }
        acknowledgePush();
        return pack.length;
    }

    boolean hasPendingPack() {
        return pendingPack != null;
    }

    byte[] getPendingPack() {
        return requireNonNull(pendingPack, "no push is prepared");
    }

    void acknowledgePush() {
        acknowledged = getLastRevision();
        acknowledgements.add(new Acknowledgement(acknowledged, System.currentTimeMillis()));
        pendingPack = null;
    }

    private ObjectId getRefValue(Revision revision) {
        return revision.index() > 0 ? revision.id() : base.refs().getOrDefault(refName, ObjectId.zeroId());
    }

    private Revision getLastRevision() {
        return revisions.get(revisions.size() - 1);
    }

    private void appendCommit(@Nullable List<ThinEntry> entries) {
        Revision parent = getLastRevision();
        int index = parent.index() + 1;
        RandomGenerator random = new SplittableRandom(seed + index);
        CommitRecorder recorder = new CommitRecorder(index, entries);
        ObjectId tree = workTree.applyChange(random, recorder);
        byte[] commit = SourceText.formatCommit(
                random, tree, List.of(parent.id()), base.snapshot().epochSecond() + index);
        ObjectId id = PackEntry.hashObject(OBJ_COMMIT, commit);
        recorder.onReplaced(
                OBJ_COMMIT, new WorkTree.Version(parent.id(), new byte[0]), new WorkTree.Version(id, commit));
        revisions.add(new Revision(
                index,
                id,
                parent.added().plus(recorder.added),
                parent.addedBlobs().plus(recorder.addedBlobs),
                parent.snapshotChange().plus(recorder.added).minus(recorder.replaced),
                new IntImmutableList(recorder.replacedIndexes)));
    }

    private static byte[] encodePack(List<ThinEntry> entries) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        PackOutput pack = new PackOutput(bytes, entries.size());
        Map<ObjectId, Long> offsets = new HashMap<>();
        entries.sort(Comparator.comparingInt(thin -> thin.entry().type()));
        for (ThinEntry thin : entries) {
            offsets.put(thin.entry().id(), pack.getOffset());
            Long baseOffset = offsets.get(thin.baseId());
            if (!thin.entry().isDelta()) {
                pack.writeWhole(thin.entry());
            } else if (baseOffset != null) {
                pack.writeOffsetDelta(thin.entry(), baseOffset);
            } else {
                pack.writeRefDelta(thin.entry(), thin.baseId());
            }
        }
        pack.writeTrailer();
        return bytes.toByteArray();
    }

    private final class CommitRecorder implements WorkTree.ObjectListener {
        private final int index;
        private final IntList replacedIndexes = new IntArrayList();
        private final @Nullable List<ThinEntry> entries;
        private ObjectSet added = ObjectSet.EMPTY;
        private ObjectSet addedBlobs = ObjectSet.EMPTY;
        private ObjectSet replaced = ObjectSet.EMPTY;

        CommitRecorder(int index, @Nullable List<ThinEntry> entries) {
            this.index = index;
            this.entries = entries;
        }

        @Override
        public void onReplaced(int type, WorkTree.Version oldVersion, WorkTree.Version newVersion) {
            ObjectSet object = ObjectSet.of(newVersion.id());
            added = added.plus(object);
            addedBlobs = type == OBJ_BLOB ? addedBlobs.plus(object) : addedBlobs;
            replaced = replaced.plus(ObjectSet.of(oldVersion.id()));
            replacedIndexes.add(snapshotIndexesById.removeInt(oldVersion.id()));
            snapshotIndexesById.put(newVersion.id(), index);
            if (entries != null) {
                entries.add(new ThinEntry(
                        PackEntry.encodeAgainst(type, newVersion.content(), oldVersion.content()), oldVersion.id()));
            }
        }
    }
}
