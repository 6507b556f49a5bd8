package dev.packtable.store.history;

import dev.packtable.store.AbbreviatedObjectId;
import dev.packtable.store.DatedRef;
import dev.packtable.store.History;
import dev.packtable.store.ObjectId;
import dev.packtable.store.RequestCancellation;
import dev.packtable.store.RequestMemory;
import dev.packtable.store.TreeEntry;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.proto.GraphNode;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.SharedCache;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.Constants;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** The {@link History} of one or more members of a pool. */
public final class GraphHistory implements History {
    /** What {@link #lastChanges} takes for each commit that a walk has passed. */
    private static final int MEMO_ENTRY_BYTES = 24;

    private final ObjectLoader loader;
    private final List<RepositoryState> members;
    private final HistoryReader reader;

    /** By path and commit number. The branches of a blame converge, and would each walk their common history. */
    private final Map<String, Int2ObjectMap<Change>> lastChanges = new HashMap<>();

    /** The first of {@code members} is the repository itself. */
    public GraphHistory(StoreRuntime runtime, List<RepositoryState> members) {
        this.members = members;
        // Only the manifest that was read last lists the segments of every member's refs.
        loader = members.stream()
                .map(RepositoryState::getLoader)
                .max(Comparator.comparingLong(read -> read.getManifest().getVersion()))
                .orElseThrow();
        reader = new HistoryReader(loader, runtime, members);
    }

    @Override
    public List<ObjectId> findMergeBases(ObjectId commit, List<ObjectId> others) {
        List<GraphNode> candidates = walkRange(commit, others).boundary();
        candidates.sort(Comparator.comparingInt(GraphNode::getGeneration).reversed());
        List<GraphNode> bases = new ArrayList<>();
        RoaringBitmap superseded = new RoaringBitmap();
        for (GraphNode candidate : candidates) {
            if (!bases.isEmpty()) {
                reader.addReachable(superseded, bases.getLast());
            }
            if (!superseded.contains(candidate.getNumber())) {
                bases.add(candidate);
            }
        }
        return bases.stream()
                .sorted(Comparator.comparingLong(GraphNode::getCommitTime).reversed())
                .map(reader::exportId)
                .toList();
    }

    @Override
    public int countCommits(ObjectId tip, ObjectId excluded) {
        return walkRange(tip, List.of(excluded)).commitCount();
    }

    @Override
    public Stream<ObjectId> streamCommits(
            ObjectId tip, @Nullable ObjectId excluded, String path, long since, long until) {
        return new CommitLog(
                        reader,
                        reader.getCommit(tip),
                        excluded == null ? null : reader.getCommit(excluded),
                        path,
                        /* isSimplified= */ true)
                .streamSince(since)
                .filter(commit -> commit.getCommitTime() <= until)
                .map(commit -> Codecs.decodeId(commit.getId()));
    }

    @Override
    public Stream<ObjectId> streamFullHistory(ObjectId tip, ObjectId excluded, String path) {
        return new CommitLog(reader, reader.getCommit(tip), reader.getCommit(excluded), path, /* isSimplified= */ false)
                .streamSince(Long.MIN_VALUE)
                .map(commit -> Codecs.decodeId(commit.getId()));
    }

    @Override
    public void prefetchVersions(ObjectId tip, String path) {
        reader.prefetchVersions(tip, path);
    }

    @Override
    public Change findLastChange(ObjectId tip, String path) {
        Int2ObjectMap<Change> known = lastChanges.computeIfAbsent(path, _ -> new Int2ObjectOpenHashMap<>());
        IntList passedCommits = new IntArrayList();
        PathCursor cursor = PathCursor.open(reader, reader.getCommit(tip), path);
        while (!known.containsKey(cursor.getCommit().getNumber())) {
            RequestMemory.reserveMemory(MEMO_ENTRY_BYTES);
            passedCommits.add(cursor.getCommit().getNumber());
            PathCursor parent = findUnchangedParent(cursor);
            if (parent == null) {
                known.put(cursor.getCommit().getNumber(), describeChange(cursor));
            } else {
                cursor = parent;
            }
        }
        Change change = known.get(cursor.getCommit().getNumber());
        passedCommits.intStream().forEach(number -> known.put(number, change));
        return change;
    }

    @Override
    public Map<String, ObjectId> findLastCommits(ObjectId tip, String directory, Map<String, TreeEntry> entries) {
        GraphNode commit = reader.getCommit(tip);
        return loader.computeIfAbsent(
                new LastCommitsKey(loader.getPoolId(), commit.getNumber(), directory, Set.copyOf(entries.keySet())),
                () -> Map.copyOf(new LastCommitFinder(reader, directory, entries).findLastCommits(commit)));
    }

    @Override
    public List<DatedRef> listRefsByDate(String prefix, boolean includesHidden, @Nullable DatedRef after, int limit) {
        return new RefSorter(members.getFirst(), prefix, includesHidden).listRefs(after, limit);
    }

    @Override
    public Map<ObjectId, Integer> findByPrefix(AbbreviatedObjectId prefix) {
        return findByPrefix(prefix, reader::isReachable);
    }

    private Map<ObjectId, Integer> findByPrefix(AbbreviatedObjectId prefix, IntPredicate isIncluded) {
        Map<ObjectId, NumberedObject> found = loader.findNumbersByPrefix(prefix, isIncluded);
        members.stream()
                .distinct()
                .forEach(member -> found.putAll(member.getRemovedObjects().findMatching(prefix::isPrefixOf)));
        return found.entrySet().stream()
                .filter(match -> isIncluded.test(match.getValue().number()))
                .collect(Collectors.toMap(
                        Map.Entry::getKey, match -> match.getValue().type()));
    }

    @Override
    public Map<ObjectId, Integer> findVisibleByPrefix(AbbreviatedObjectId prefix) {
        return findByPrefix(prefix, members.getFirst().getVisibleReachable()::contains);
    }

    @Override
    public String abbreviateId(ObjectId id) {
        int bitCount = Integer.SIZE
                - Integer.numberOfLeadingZeros(members.getFirst().getReachable().getCardinality());
        int length = Math.max(Constants.OBJECT_ID_ABBREV_STRING_LENGTH, Math.ceilDiv(bitCount, 2));
        while (findByPrefix(id.abbreviate(length)).size() > 1) {
            length++;
        }
        return id.abbreviate(length).name();
    }

    /** Counts the commits that only {@code tip} reaches, and lists the shared commits at which that walk ends. */
    private CommitRange walkRange(ObjectId tip, List<ObjectId> excludedTips) {
        RoaringBitmap excluded = new RoaringBitmap();
        excludedTips.forEach(id -> reader.addReachable(excluded, reader.getCommit(id)));
        int tipNumber = reader.getCommit(tip).getNumber();
        return loader.callRelocating(current -> {
            RoaringBitmap included = new RoaringBitmap();
            List<GraphNode> boundary = new ArrayList<>();
            new Graph(current).walkCommits(RoaringBitmap.bitmapOf(tipNumber), commit -> {
                RequestCancellation.checkCancelled();
                if (excluded.contains(commit.getNumber())) {
                    boundary.add(commit);
                    return false;
                }
                return included.checkedAdd(commit.getNumber());
            });
            return new CommitRange(included.getCardinality(), boundary);
        });
    }

    private static @Nullable PathCursor findUnchangedParent(PathCursor cursor) {
        return streamParents(cursor)
                .filter(parent -> parent.getEntry().equals(cursor.getEntry()))
                .findFirst()
                .orElse(null);
    }

    private static Stream<PathCursor> streamParents(PathCursor cursor) {
        return IntStream.range(0, cursor.getCommit().getParentsCount()).mapToObj(cursor::moveToParent);
    }

    private Change describeChange(PathCursor cursor) {
        return new Change(
                describeVersion(cursor),
                cursor.getCommit().getGeneration(),
                streamParents(cursor).map(this::describeVersion).toList());
    }

    private Version describeVersion(PathCursor cursor) {
        // A blame reads this blob next.
        cursor.resolveNumber();
        return new Version(reader.exportId(cursor.getCommit()), cursor.getEntry());
    }

    private record CommitRange(int commitCount, List<GraphNode> boundary) {}

    /** Every visitor of a repository's front page asks for the same entries, whose walk can span all of history. */
    private record LastCommitsKey(PoolId pool, int commit, String directory, Set<String> names)
            implements SharedCache.Key<Map<String, ObjectId>> {
        @Override
        public int getSizeBytes(Map<String, ObjectId> value) {
            return directory.length()
                    + names.stream().mapToInt(name -> 150 + 2 * name.length()).sum();
        }
    }
}
