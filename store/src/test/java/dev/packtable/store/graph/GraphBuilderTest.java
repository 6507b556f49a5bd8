package dev.packtable.store.graph;

import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.packtable.store.StoreFixture;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.GraphNode;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.roaringbitmap.RoaringBitmap;

class GraphBuilderTest {
    private static final int FIRST_BLOB_NUMBER = 10_000;

    private StoreServices services;
    private ObjectLoader loader;
    private GraphBuilder builder;
    private Graph graph;

    @BeforeEach
    void createPool(@TempDir Path directory) {
        StoreFixture fixture = new StoreFixture(directory);
        services = fixture.createServices();
        loader = services.readPoolOrThrow(fixture.getMemberId(UPSTREAM).pool()).loader();
        createBuilder(Long.MAX_VALUE);
    }

    @Test
    void skipChainClearsTheLowestBitsOfTheDepth() {
        addCommit(1, List.of());
        IntStream.rangeClosed(2, 16).forEach(number -> addCommit(number, List.of(number - 1)));
        assertThat(graph.getNode(15).getSkipChainList()).containsExactly(14, 12, 8);
        assertThat(graph.getNode(15).getSpan()).isEmpty();
        assertThat(Graph.getSpan(graph.getNode(12)).toArray()).containsExactly(9, 10, 11, 12);
        assertThat(graph.getNode(16).getSkipChainList()).isEmpty();
        assertThat(Graph.getSpan(graph.getNode(16)).getCardinality()).isEqualTo(16);
    }

    @Test
    void spanOfAMergeHasWhatOnlyItsOtherParentsReach() {
        addCommit(1, List.of());
        addCommit(2, List.of(1));
        addCommit(3, List.of(1));
        addCommit(4, List.of(3));
        addCommit(5, List.of(2, 4));
        assertThat(Graph.getSpan(graph.getNode(5)).toArray()).containsExactly(3, 4, 5);
        assertThat(graph.getNode(5).getFirstParentDepth()).isEqualTo(3);
        assertThat(graph.getNode(5).getGeneration()).isEqualTo(4);
    }

    @ParameterizedTest
    @CsvSource({"1, 1000000", "2, 1000000", "3, 1000000", "1, 0", "2, 1000", "3, 4000"})
    void bitmapsEqualTheClosuresOfARandomHistory(int seed, long maxSpanBytes) {
        createBuilder(maxSpanBytes);
        Random random = new Random(seed);
        List<RoaringBitmap> closures = new ArrayList<>();
        for (int number = 0; number < 300; number++) {
            List<Integer> parents = number == 0 || random.nextInt(50) == 0
                    ? List.of()
                    : random.ints(random.nextInt(4) == 0 ? 3 : 1, Math.max(0, number - 6), number)
                            .distinct()
                            .boxed()
                            .toList();
            int blob = FIRST_BLOB_NUMBER + random.nextInt(100);
            addCommit(number, parents, blob);
            closures.add(RoaringBitmap.bitmapOf(number, blob));
            parents.forEach(parent -> closures.getLast().or(closures.get(parent)));
            int other = random.nextInt(number + 1);
            assertThat(computeReachable(OBJ_COMMIT, number))
                    .isEqualTo(closures.getLast().toArray());
            assertThat(computeReachable(OBJ_COMMIT, other, number))
                    .isEqualTo(RoaringBitmap.or(closures.get(other), closures.getLast())
                            .toArray());
        }
    }

    /** Each merge's span has a parent of the other merge's first parent, but not their common ancestor 1. */
    @Test
    void crissCrossMergesOfOmittedSpansReachTheCommonAncestor() {
        addCommit(1, List.of());
        addCommit(2, List.of(1));
        addCommit(3, List.of(2));
        addCommit(4, List.of(2));
        addCommit(5, List.of(3));
        addCommit(6, List.of(4));
        addCommit(7, List.of(5, 4));
        addCommit(8, List.of(6, 3));
        addCommit(9, List.of(7, 8));
        Int2ObjectMap<GraphNode> nodes = new Int2ObjectOpenHashMap<>();
        IntStream.rangeClosed(1, 9).forEach(number -> nodes.put(number, graph.getNode(number)));
        IntStream.of(5, 6, 9)
                .forEach(number -> nodes.put(
                        number,
                        nodes.get(number).toBuilder()
                                .clearSpan()
                                .setIsSpanOmitted(true)
                                .build()));
        graph = new Graph(loader, nodes);

        assertThat(computeReachable(OBJ_COMMIT, 9)).containsExactly(1, 2, 3, 4, 5, 6, 7, 8, 9);
    }

    @Test
    void spanThatExceedsAChunkIsOmitted() {
        createBuilder(Long.MAX_VALUE);
        int blobCount = 1_100_000;
        addCommit(
                1,
                List.of(),
                IntStream.range(0, blobCount)
                        .map(index -> FIRST_BLOB_NUMBER + 2 * index)
                        .toArray());
        addCommit(2, List.of(1));
        addCommit(
                3,
                List.of(2),
                IntStream.range(0, blobCount)
                        .map(index -> FIRST_BLOB_NUMBER + 2 * index + 1)
                        .toArray());
        addCommit(4, List.of(3));

        assertThat(graph.getNode(2).getIsSpanOmitted()).isTrue();
        assertThat(Graph.getSpan(graph.getNode(4)).getCardinality()).isEqualTo(2 * blobCount + 4);
    }

    @Test
    void nestedTagReachesTheHistoryOfItsTarget() {
        addCommit(1, List.of(), FIRST_BLOB_NUMBER);
        addCommit(2, List.of(1));
        addNode(OBJ_TAG, 3, List.of(2));
        addNode(OBJ_TAG, 4, List.of(3));
        assertThat(computeReachable(OBJ_TAG, 4)).containsExactly(1, 2, 3, 4, FIRST_BLOB_NUMBER);
    }

    @Test
    void nodeOfATreeIsUsedButNotStored() {
        addCommit(7, List.of());
        addCommit(3, List.of());
        addNode(OBJ_TREE, 5, List.of(), FIRST_BLOB_NUMBER);
        assertThat(computeReachable(OBJ_TREE, 5)).containsExactly(5, FIRST_BLOB_NUMBER);
        assertThat(builder.listStoredNodes()).extracting(GraphNode::getNumber).containsExactly(3, 7);
    }

    private void createBuilder(long maxSpanBytes) {
        builder = new GraphBuilder(services, loader, /* maxNodeCount= */ 300, maxSpanBytes);
        graph = builder.getGraph();
    }

    private void addCommit(int number, List<Integer> parents, int... blobs) {
        addNode(OBJ_COMMIT, number, parents, blobs);
    }

    private void addNode(int type, int number, List<Integer> parents, int... blobs) {
        RoaringBitmap introduced = RoaringBitmap.bitmapOf(blobs);
        introduced.add(number);
        builder.addNode(GraphNode.newBuilder().setType(type).setNumber(number).addAllParents(parents), introduced);
    }

    private int[] computeReachable(int type, int... numbers) {
        return graph.computeReachable(IntStream.of(numbers)
                        .mapToObj(number -> new NumberedObject(number, type))
                        .toList())
                .toArray();
    }
}
