package dev.packtable.store.pack;

import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.eclipse.jgit.lib.Constants.OBJ_OFS_DELTA;
import static org.eclipse.jgit.lib.Constants.OBJ_REF_DELTA;

import dev.packtable.store.Deepen;
import dev.packtable.store.FetchRequest;
import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.ObjectFilter;
import dev.packtable.store.ObjectId;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.TestHistory;
import dev.packtable.store.format.EntryHeader;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.segment.Segment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A base precedes its deltas, and they refer to it by offset exactly if the client allows that. */
class PackOrderTest {
    private final Random random = new Random(1);
    private final Map<String, String> files = new HashMap<>();
    private StoreFixture fixture;

    @BeforeEach
    void createFixture(@TempDir Path directory) {
        fixture = new StoreFixture(directory);
    }

    /** A pack of over 1,000 objects keeps only the offsets of the bases that the segment headers list. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1100})
    void chainAcrossSegmentsAndChunks(int smallFileCount) throws IOException {
        ObjectId tip = pushVersions(smallFileCount);
        assertCloneHasStockOrder(UPSTREAM, tip);
        fixture.runMaintenance(UPSTREAM, MaintenanceTask.COMPACT);
        assertCloneHasStockOrder(UPSTREAM, tip);
    }

    /** Compaction groups entries by repository, so in each order of the forks some delta is stored before its base. */
    @Test
    void chainThatAlternatesBetweenForks() throws IOException {
        ObjectId tip = pushVersions(0);
        List<RepositoryName> forks = List.of(new RepositoryName("test/first"), new RepositoryName("test/second"));
        forks.forEach(fork -> fixture.store.fork(UPSTREAM, fork));
        Map<RepositoryName, ObjectId> tips = new LinkedHashMap<>();
        for (int i = 0; i < 6; i++) {
            tip = commitEdit(tip);
            RepositoryName fork = forks.get(i % 2);
            if (i > 0) {
                fixture.push(fork, MAIN, tips.get(forks.get(1 - i % 2)));
            }
            fixture.push(fork, MAIN, tip);
            tips.put(fork, tip);
        }
        fixture.runMaintenance(UPSTREAM, MaintenanceTask.COMPACT);
        for (RepositoryName fork : forks) {
            assertCloneHasStockOrder(fork, tips.get(fork));
        }
    }

    @Test
    void scanFindsTheBasesThatTheHeaderLists() throws IOException {
        pushVersions(0);
        fixture.runMaintenance(UPSTREAM, MaintenanceTask.COMPACT);
        ObjectLoader loader = fixture.createServices()
                .readPoolOrThrow(fixture.getMemberId(UPSTREAM).pool())
                .loader();
        Segment segment = loader.getSegment(loader.getManifest().getSegments().getFirst());
        assertThat(new CrossChunkBases(
                                fixture.createServices().runtime(),
                                fixture.createServices().chunks(),
                                loader)
                        .scanSegment(segment)
                        .toArray())
                .isNotEmpty()
                .isEqualTo(segment.getCrossChunkBases().toArray());
    }

    /** Pushes four versions of a file that nearly fills a chunk, one at a time. */
    private ObjectId pushVersions(int smallFileCount) throws IOException {
        for (int i = 0; i < smallFileCount; i++) {
            files.put("directory" + i % 10 + "/file" + i, "content " + i);
        }
        files.put("large", TestHistory.createRandomBytes(random, 240 << 10));
        ObjectId tip = fixture.history.createCommit(files);
        fixture.push(UPSTREAM, MAIN, tip);
        for (int i = 0; i < 3; i++) {
            tip = commitEdit(tip);
            fixture.push(UPSTREAM, MAIN, tip);
        }
        return tip;
    }

    private ObjectId commitEdit(ObjectId parent) throws IOException {
        files.put("large", files.get("large").substring(20 << 10) + TestHistory.createRandomBytes(random, 20 << 10));
        return fixture.history.createCommit(files, parent);
    }

    private void assertCloneHasStockOrder(RepositoryName name, ObjectId tip) throws IOException {
        List<Long> deltaCounts = new ArrayList<>();
        for (boolean useOffsets : List.of(true, false)) {
            byte[] pack = StoreFixture.writePack(
                    fixture.store.open(name),
                    new FetchRequest(
                            List.of(tip),
                            List.of(),
                            List.of(),
                            new Deepen.None(),
                            ObjectFilter.NONE,
                            false,
                            useOffsets,
                            false));
            Map<ObjectId, EntryHeader> entries = fixture.history.parsePack(pack, List.of());
            assertThat(Set.copyOf(entries.keySet())).isEqualTo(fixture.history.listReachable(List.of(tip)));
            assertThat(entries.values())
                    .map(EntryHeader::typeCode)
                    .contains(useOffsets ? OBJ_OFS_DELTA : OBJ_REF_DELTA)
                    .doesNotContain(useOffsets ? OBJ_REF_DELTA : OBJ_OFS_DELTA);
            deltaCounts.add(entries.values().stream()
                    .filter(header -> header.typeCode() == OBJ_OFS_DELTA || header.typeCode() == OBJ_REF_DELTA)
                    .count());
        }
        // With useOffsets, a delta is sent whole if the offset of its base was not kept.
        assertThat(deltaCounts.getFirst()).isEqualTo(deltaCounts.getLast());
    }
}
