package dev.packtable.store.history;

import dev.packtable.store.proto.GraphNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Walks ancestors in the default order of {@code git log}, with its default simplification. Not thread-safe. */
final class CommitLog {
    private record QueuedCommit(PathCursor cursor, int sequence) {}

    private final RoaringBitmap excluded = new RoaringBitmap();
    private final int excludedTip;
    private final boolean hasPath;
    private final RoaringBitmap seen = new RoaringBitmap();
    private final Queue<QueuedCommit> queue = new PriorityQueue<>(Comparator.<QueuedCommit>comparingLong(
                    queued -> -queued.cursor().getCommit().getCommitTime())
            .thenComparingInt(QueuedCommit::sequence));
    private int nextSequence;

    CommitLog(HistoryReader reader, GraphNode tip, @Nullable GraphNode excludedCommit, String path) {
        hasPath = !path.isEmpty();
        excludedTip = excludedCommit == null ? HistoryReader.NO_NUMBER : excludedCommit.getNumber();
        if (excludedCommit != null) {
            reader.addReachable(excluded, excludedCommit);
        }
        enqueue(PathCursor.open(reader, tip, path));
    }

    Stream<GraphNode> stream() {
        return Stream.iterate(findNext(), Optional::isPresent, _ -> findNext()).map(Optional::orElseThrow);
    }

    private Optional<GraphNode> findNext() {
        while (!queue.isEmpty()) {
            PathCursor cursor = queue.remove().cursor();
            if (visitCommit(cursor)) {
                return Optional.of(cursor.getCommit());
            }
        }
        return Optional.empty();
    }

    /** Enqueues the parents to follow, and returns whether the commit is listed. */
    private boolean visitCommit(PathCursor cursor) {
        List<PathCursor> parents = new ArrayList<>();
        for (int i = 0; i < cursor.getCommit().getParentsCount(); i++) {
            PathCursor parent = cursor.moveToParent(i);
            if (hasPath && isRelevant(parent) && parent.getEntry().equals(cursor.getEntry())) {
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

    /** As in git, an excluded parent hides no other parent, unless it is the excluded tip itself. */
    private boolean isRelevant(PathCursor parent) {
        int number = parent.getCommit().getNumber();
        return number == excludedTip || !excluded.contains(number);
    }

    private void enqueue(PathCursor cursor) {
        int number = cursor.getCommit().getNumber();
        if (!excluded.contains(number) && seen.checkedAdd(number)) {
            queue.add(new QueuedCommit(cursor, nextSequence++));
        }
    }
}
