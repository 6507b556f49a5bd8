package dev.packtable.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.proto.NodeRecord;
import dev.packtable.cluster.proto.NodeReport;
import dev.packtable.cluster.proto.TabletRecord;
import dev.packtable.table.CellKey;
import dev.packtable.table.KeyRange;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementPropertiesTest {
    private static CellKey createKey(RandomGenerator random) {
        Supplier<ByteString> part = () -> ByteString.fromHex(random.ints(random.nextInt(4), 0, 3)
                .mapToObj(List.of("00", "01", "ff")::get)
                .collect(Collectors.joining()));
        return new CellKey(part.get(), part.get());
    }

    @Property(seed = "1")
    void keyEncodingIsReversibleAndKeepsOrder(@ForAll long seed) {
        RandomGenerator random = new SplittableRandom(seed);
        CellKey first = createKey(random);
        CellKey second = createKey(random);
        ByteString encoded = ContentKeys.encode(1, first);
        assertThat(ContentKeys.decode(encoded)).isEqualTo(first);
        assertThat(Integer.signum(KeyRange.KEY_ORDER.compare(encoded, ContentKeys.encode(1, second))))
                .isEqualTo(Integer.signum(first.compareTo(second)));
        assertThat(encoded.startsWith(ContentKeys.encodeRow(1, second.row())))
                .isEqualTo(first.row().equals(second.row()));
    }

    private static List<NodeRecord> createNodes(int start, int end) {
        return IntStream.range(start, end)
                .mapToObj(index -> NodeRecord.newBuilder()
                        .setId("node-" + index)
                        .setZone("zone-" + index % 3)
                        .build())
                .toList();
    }

    /** The reports of nodes that have done everything that {@code map} asks. */
    private static ClusterReports createIdealReports(TabletMap map, ToLongFunction<String> replicaBytesByNodeId) {
        Map<String, NodeReport> reports = new HashMap<>();
        for (NodeRecord node : map.getNodes()) {
            NodeReport.Builder report = NodeReport.newBuilder();
            for (Tablet tablet : map.getHostedTablets(node.getId())) {
                report.addReplicasBuilder()
                        .setTabletId(tablet.getId())
                        .setTabletEpoch(tablet.getEpoch())
                        .setCaughtUp(true)
                        .setStoredBytes(replicaBytesByNodeId.applyAsLong(node.getId()))
                        .setLeader(true)
                        .addAllVoterIds(tablet.getTargetReplicas());
            }
            reports.put(node.getId(), report.build());
        }
        return new ClusterReports(reports);
    }

    private static TabletMap planUntilConverged(TabletMap start) {
        TabletMap map = start;
        for (int step = 0; step < 100; step++) {
            MapEditor editor = new MapEditor(map);
            PlacementPlanner.plan(editor, createIdealReports(map, _ -> 0), Set.of(), Long.MAX_VALUE);
            if (!editor.hasChanges()) {
                return map;
            }
            map = new TabletMap(editor.build());
        }
        throw new AssertionError("the planner does not converge");
    }

    private static void assertBalanced(TabletMap map) {
        assertThat(map.getTablets())
                .allMatch(tablet -> tablet.getHosts().stream()
                        .map(nodeId -> map.findNode(nodeId).getZone())
                        .sorted()
                        .toList()
                        .equals(List.of("zone-0", "zone-1", "zone-2")));
        for (String table : List.of("metadata", "chunk", "object_index")) {
            var counts = map.getNodes().stream()
                    .mapToLong(node -> map.getHostedTablets(node.getId()).stream()
                            .filter(tablet -> tablet.getTableName().equals(table))
                            .count())
                    .summaryStatistics();
            assertThat(counts.getMax() - counts.getMin())
                    .as(table)
                    .isLessThanOrEqualTo(Math.max(1, counts.getMax() / 5));
        }
        Map<String, Long> leaderCounts = map.getTablets().stream()
                .filter(tablet -> !tablet.isContent())
                .collect(Collectors.groupingBy(tablet -> tablet.getReplicas().getFirst(), Collectors.counting()));
        assertThat(leaderCounts.values())
                .allMatch(count ->
                        count <= map.getMetadataGroupCount() / map.getNodes().size() + 2);
    }

    @Property(tries = 25, seed = "1")
    void newAndGrownClustersAreBalanced(
            @ForAll @IntRange(min = 1, max = 20) int initialMembersPerZone,
            @ForAll @IntRange(min = 1, max = 19) int addedPerZone) {
        TabletMap initial = InitialMap.create(createNodes(0, 3 * initialMembersPerZone));
        assertBalanced(initial);
        MapEditor editor = new MapEditor(initial);
        createNodes(3 * initialMembersPerZone, 3 * (initialMembersPerZone + addedPerZone))
                .forEach(editor::registerNode);
        assertBalanced(planUntilConverged(new TabletMap(editor.build())));
    }

    @Test
    void inflatedSizeEstimatesOfOneNodeMoveNoTablet() {
        TabletMap map = planUntilConverged(InitialMap.create(createNodes(0, 60)));
        MapEditor editor = new MapEditor(map);
        ClusterReports reports = createIdealReports(map, nodeId -> nodeId.equals("node-0") ? 200 << 20 : 100 << 20);

        PlacementPlanner.plan(editor, reports, Set.of(), Long.MAX_VALUE);

        assertThat(editor.hasChanges()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"abc, abd", "ab, abc", "a, ab", "a, b"})
    void quorumsOfMoveIntersectThoseBeforeAndAfterIt(String before, String after) {
        BiFunction<String, String, Tablet> createTablet = (replicas, next) -> new Tablet(TabletRecord.newBuilder()
                .addAllReplicas(replicas.chars().mapToObj(Character::toString).toList())
                .addAllNextReplicas(next.chars().mapToObj(Character::toString).toList())
                .build());
        List<List<String>> subsets = IntStream.range(0, 16)
                .mapToObj(mask -> IntStream.range(0, 4)
                        .filter(bit -> ((mask >> bit) & 1) == 1)
                        .mapToObj(bit -> Character.toString('a' + bit))
                        .toList())
                .toList();
        for (String replicas : List.of(before, after)) {
            List<List<String>> quorumsWithoutMove = subsets.stream()
                    .filter(createTablet.apply(replicas, "")::isWriteQuorum)
                    .toList();
            assertThat(subsets)
                    .filteredOn(createTablet.apply(before, after)::isWriteQuorum)
                    .isNotEmpty()
                    .allMatch(quorum ->
                            quorumsWithoutMove.stream().noneMatch(other -> Collections.disjoint(quorum, other)));
        }
    }
}
