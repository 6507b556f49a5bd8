package dev.packtable.store.history;

import dev.packtable.store.proto.GraphNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Walks ancestors in the default order of {@code git log}, optionally simplified. A parent that git knows to be
 * excluded hides no other parent, and git learns that only as its walk by commit time proceeds. So with a path, the
 * excluded commits are walked too. Not thread-safe.
 */
final class CommitLog {
    private record QueuedCommit(PathCursor cursor, int sequence) {}

    private final HistoryReader reader;
    private final RoaringBitmap excluded = new RoaringBitmap();

    /** The ancestors of the excluded tip that git has marked as such at this step. */
    private final RoaringBitmap marked = new RoaringBitmap();

    /** The excluded commits that git has parsed but not marked, by number. A mark passes through them to their parents. */
    private final Map<Integer, GraphNode> unmarkedCommits = new HashMap<>();

    private final int excludedTip;
    private final boolean hasPath;
    private final boolean isSimplified;
    private final RoaringBitmap seen = new RoaringBitmap();
    private final Queue<QueuedCommit> queue = new PriorityQueue<>(Comparator.<QueuedCommit>comparingLong(
                    queued -> -queued.cursor().getCommit().getCommitTime())
            .thenComparingInt(QueuedCommit::sequence));
    private int nextSequence;
    private int queuedIncludedCount;

    CommitLog(
            HistoryReader reader,
            GraphNode tip,
            @Nullable GraphNode excludedCommit,
            String path,
            boolean isSimplified) {
        this.isSimplified = isSimplified;
        hasPath = !path.isEmpty();
        this.reader = reader;
        excludedTip = excludedCommit == null ? HistoryReader.NO_NUMBER : excludedCommit.getNumber();
        if (excludedCommit != null) {
            reader.addReachable(excluded, excludedCommit);
            if (hasPath) {
                markParents(excludedCommit);
                enqueue(PathCursor.open(reader, excludedCommit, ""));
            }
        }
        enqueue(PathCursor.open(reader, tip, path));
    }

    /** Like git, the walk does not pass a commit before {@code minTime}, even if an ancestor is newer. */
    Stream<GraphNode> streamSince(long minTime) {
        return Stream.iterate(findNext(minTime), Optional::isPresent, _ -> findNext(minTime))
                .map(Optional::orElseThrow);
    }

    private Optional<GraphNode> findNext(long minTime) {
        while (queuedIncludedCount > 0 && queue.element().cursor().getCommit().getCommitTime() >= minTime) {
            PathCursor cursor = queue.remove().cursor();
            GraphNode commit = cursor.getCommit();
            boolean isIncluded = !excluded.contains(commit.getNumber());
            queuedIncludedCount -= isIncluded ? 1 : 0;
            if (commit.getNumber() == excludedTip || marked.contains(commit.getNumber())) {
                visitExcludedCommit(commit);
            } else if (visitCommit(cursor) && isIncluded) {
                return Optional.of(commit);
            }
        }
        return Optional.empty();
    }

    /** Enqueues the parents to follow, and returns whether the commit is listed. */
    private boolean visitCommit(PathCursor cursor) {
        List<PathCursor> parents = new ArrayList<>();
        for (int i = 0; i < cursor.getCommit().getParentsCount(); i++) {
            PathCursor parent = cursor.moveToParent(i);
            int number = parent.getCommit().getNumber();
            boolean isRelevant = hasPath && !marked.contains(number);
            if (isRelevant && excluded.contains(number)) {
                unmarkedCommits.put(number, parent.getCommit());
            }
            if (isSimplified && isRelevant && parent.getEntry().equals(cursor.getEntry())) {
                enqueue(parent);
                return false;
            }
            parents.add(parent);
        }
        parents.forEach(this::enqueue);
        if (!hasPath) {
            return true;
        }
        return parents.isEmpty()
                ? !cursor.getEntry().isAbsent()
                : parents.stream().anyMatch(parent -> !parent.getEntry().equals(cursor.getEntry()));
    }

    private void visitExcludedCommit(GraphNode commit) {
        PathCursor cursor = PathCursor.open(reader, commit, "");
        markParents(commit);
        for (int i = 0; i < commit.getParentsCount(); i++) {
            PathCursor parent = cursor.moveToParent(i);
            markParents(parent.getCommit());
            enqueue(parent);
        }
    }

    private void markParents(GraphNode commit) {
        Deque<Integer> pending = new ArrayDeque<>(commit.getParentsList());
        while (!pending.isEmpty()) {
            int number = pending.pop();
            marked.add(number);
            GraphNode parsed = unmarkedCommits.remove(number);
            if (parsed != null) {
                pending.addAll(parsed.getParentsList());
            }
        }
    }

    private void enqueue(PathCursor cursor) {
        int number = cursor.getCommit().getNumber();
        boolean isIncluded = !excluded.contains(number);
        if ((isIncluded || hasPath) && seen.checkedAdd(number)) {
            queuedIncludedCount += isIncluded ? 1 : 0;
            queue.add(new QueuedCommit(cursor, nextSequence++));
        }
    }
}
