package dev.packtable.store.refs;

import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.chunk.ChunkWriter;
import dev.packtable.store.pool.DanglingReferenceException;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.RefSnapshot;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReferenceCountsTest {
    private StoreServices services;
    private ObjectLoader loader;

    @BeforeEach
    void openPool(@TempDir Path directory) {
        StoreFixture fixture = new StoreFixture(directory);
        services = fixture.createServices();
        loader = services.readPoolOrThrow(fixture.getMemberId(UPSTREAM).pool()).loader();
    }

    @Test
    void emptyCountsReachNothing() {
        RefSnapshot snapshot = writeCounts(new ReferenceCounts());

        assertThat(snapshot.hasCountBits()).isTrue();
        assertThat(ReferenceCounts.readReachable(loader, snapshot).isEmpty()).isTrue();
        assertThat(ReferenceCounts.read(loader, snapshot).getCount(0)).isZero();
    }

    @Test
    void onlyTheFirstAndLastReferenceChangeReachability() {
        ReferenceCounts counts = new ReferenceCounts();

        assertThat(counts.addToCount(7, 1)).isTrue();
        assertThat(counts.addToCount(7, 2_000_000)).isFalse();
        assertThat(counts.getCount(7)).isEqualTo(2_000_001);
        assertThat(counts.addToCount(7, -2_000_000)).isFalse();
        assertThat(counts.listReachable().toArray()).containsExactly(7);
        assertThat(counts.addToCount(7, -1)).isTrue();
        assertThat(counts.listReachable().isEmpty()).isTrue();
    }

    @Test
    void successiveSnapshotsEqualAMapAndShareTheirBase() {
        Random random = new Random(1);
        Map<Integer, Integer> expected = new HashMap<>();
        Set<ByteString> baseWriteIds = new HashSet<>();
        RefSnapshot snapshot = writeCounts(new ReferenceCounts());
        for (int merge = 0; merge < 100; merge++) {
            ReferenceCounts counts = ReferenceCounts.read(loader, snapshot);
            for (int change = 0; change < (merge == 0 ? 20_000 : 50); change++) {
                int number = random.nextInt(20_000) * 7;
                int delta = random.nextInt(-expected.getOrDefault(number, 0), 4);
                counts.addToCount(number, delta);
                expected.merge(number, delta, Integer::sum);
            }
            snapshot = writeCounts(counts);
            baseWriteIds.add(snapshot.getReachable().getWriteId());
            assertThat(ChunkAddress.getSizeBytes(snapshot.getFlippedBits())).isLessThan(10_000);
        }

        ReferenceCounts stored = ReferenceCounts.read(loader, snapshot);
        expected.forEach((number, count) -> assertThat(stored.getCount(number)).isEqualTo(count));
        expected.values().removeIf(count -> count == 0);
        assertThat(ReferenceCounts.readReachable(loader, snapshot).toArray())
                .isEqualTo(expected.keySet().stream().mapToInt(i -> i).sorted().toArray());
        assertThat(baseWriteIds).hasSizeBetween(2, 5);
    }

    @Test
    void changeOfACopyLeavesTheCachedCountsIntact() {
        ReferenceCounts counts = new ReferenceCounts();
        counts.addToCount(1, 2);
        counts = ReferenceCounts.read(loader, writeCounts(counts));
        counts.addToCount(2, 1);
        RefSnapshot snapshot = writeCounts(counts);
        assertThat(snapshot.hasFlippedBits()).isTrue();

        ReferenceCounts.read(loader, snapshot).addToCount(1, -2);
        ReferenceCounts.read(loader, snapshot).addToCount(2, -1);

        assertThat(ReferenceCounts.read(loader, snapshot).getCount(1)).isEqualTo(2);
        assertThat(ReferenceCounts.readReachable(loader, snapshot).toArray()).containsExactly(1, 2);
    }

    @Test
    void negativeCountIsAnInconsistency() {
        assertThatThrownBy(() -> new ReferenceCounts().addToCount(7, -1))
                .isInstanceOf(DanglingReferenceException.class)
                .hasMessage("object number 7 has 0 references, and would lose 1");
    }

    @Test
    void malformedCountsAreRefused() {
        RefSnapshot snapshot = RefSnapshot.newBuilder()
                .setCountBits(services.writeValue(loader.getSnapshot(), ByteString.fromHex("0a03010203")))
                .build();

        assertThatThrownBy(() -> ReferenceCounts.read(loader, snapshot)).isInstanceOf(RuntimeException.class);
    }

    private RefSnapshot writeCounts(ReferenceCounts counts) {
        ChunkWriter writer = services.createChunkWriter(loader.getSnapshot());
        RefSnapshot.Builder snapshot = RefSnapshot.newBuilder();
        counts.writeTo(snapshot, writer);
        writer.flush();
        return snapshot.build();
    }
}
