package dev.packtable.store.refs;

import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;

import dev.packtable.store.graph.Graph;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.proto.GraphNode;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A change of a ref whose value in the snapshot is {@code oldTarget}. */
record Replacement(NumberedObject oldTarget, RefEntry change) {
    /**
     * Returns true only if each new commit reaches the old target. It reads two batches of nodes, none older than an old target,
     * and so can miss an ancestor that was numbered later than its descendant, or whose span is omitted.
     */
    static boolean areFastForwards(Graph graph, List<Replacement> replacements) {
        if (!replacements.stream()
                .allMatch(replacement -> replacement.change.record().getType() == OBJ_COMMIT)) {
            return false;
        }
        List<GraphNode> tips = graph.getNodes(IntArrayList.toList(replacements.stream()
                .mapToInt(replacement -> replacement.change.record().getNumber())));
        List<Search> searches = new ArrayList<>();
        for (int i = 0; i < tips.size(); i++) {
            GraphNode tip = tips.get(i);
            int number = replacements.get(i).oldTarget.number();
            if (tip.getNumber() != number
                    && !tip.getParentsList().contains(number)
                    && !tip.getSkipChainList().contains(number)) {
                searches.add(new Search(tip, number));
            }
        }
        // Caches the nodes of all searches with one batch.
        graph.getNodes(IntArrayList.toList(searches.stream().flatMapToInt(Search::listNewerChain)));
        return searches.stream().allMatch(search -> search.isInSpans(graph));
    }

    private record Search(GraphNode tip, int number) {
        IntStream listNewerChain() {
            return tip.getSkipChainList().stream().mapToInt(Integer::intValue).takeWhile(ancestor -> ancestor > number);
        }

        boolean isInSpans(Graph graph) {
            return Graph.getSpan(tip).contains(number)
                    || listNewerChain()
                            .anyMatch(ancestor ->
                                    Graph.getSpan(graph.getNode(ancestor)).contains(number));
        }
    }
}
