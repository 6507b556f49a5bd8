package dev.packtable.store.graph;

import dev.packtable.store.proto.GraphNode;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.Stream;

/** Walks a commit's ancestry in the default order of {@code git log}. Not thread-safe. */
public final class CommitLog {
    private final Graph graph;
    private final IntSet seen = new IntOpenHashSet();
    private final Queue<QueuedCommit> queue = new PriorityQueue<>(
            Comparator.<QueuedCommit>comparingLong(commit -> -commit.node().getCommitTime())
                    .thenComparingInt(QueuedCommit::sequence));

    public CommitLog(Graph graph, int tipNumber) {
        this.graph = graph;
        enqueue(tipNumber);
    }

    public Stream<GraphNode> stream() {
        return Stream.generate(() -> queue)
                .takeWhile(remaining -> !remaining.isEmpty())
                .map(_ -> takeNext());
    }

    private GraphNode takeNext() {
        GraphNode node = queue.remove().node();
        node.getParentsList().forEach(this::enqueue);
        return node;
    }

    private void enqueue(int number) {
        if (seen.add(number)) {
            queue.add(new QueuedCommit(graph.getNode(number), seen.size()));
        }
    }

    private record QueuedCommit(GraphNode node, int sequence) {}
}
