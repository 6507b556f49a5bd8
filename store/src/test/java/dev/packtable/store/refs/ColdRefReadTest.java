package dev.packtable.store.refs;

import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPDATED;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.ObjectId;
import dev.packtable.store.Ref;
import dev.packtable.store.RefCommand;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositoryStore;
import dev.packtable.store.RoundTripCounter;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.chunk.ChunkStore;
import dev.packtable.store.proto.RepositoryRecord;
import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ColdRefReadTest {
    @Test
    void allLayersAreReadInOneRoundTrip(@TempDir Path directory) throws IOException {
        StoreFixture fixture = new StoreFixture(directory);
        ObjectId tip = fixture.history.createCommit(Map.of("a", "a"));
        fixture.push(UPSTREAM, MAIN, tip);
        for (int refCount : List.of(900, 200, 40)) {
            for (String prefix : List.of("refs/tags/", "refs/pull/")) {
                List<RefCommand> commands = IntStream.range(0, refCount)
                        .mapToObj(i -> new RefCommand(prefix + refCount + "/" + i, ObjectId.zeroId(), tip))
                        .toList();
                assertThat(StoreFixture.pushCommands(fixture.store.open(UPSTREAM), commands, null))
                        .containsOnly(UPDATED);
            }
        }
        RepositoryRecord record = RepositoryState.read(fixture.createServices(), fixture.getMemberId(UPSTREAM))
                .orElseThrow()
                .getRecord();
        assertThat(List.of(record.getSharedRefs(), record.getPrivateRefs()))
                .allMatch(snapshot -> snapshot.getLayersCount() == 3);

        RoundTripCounter counter = new RoundTripCounter();
        try (RepositoryStore cold = counter.createColdStore(fixture, StoreFixture.createOptions(directory, false))) {
            Repository repository = cold.open(UPSTREAM);
            int startCount = counter.getRoundTripCount();
            assertThat(repository.findRef(MAIN).map(Ref::id)).contains(tip);
            assertThat(repository.listRefs("", "")).hasSize(2281);
            assertThat(counter.getRoundTripCount() - startCount).isEqualTo(1);
        }
    }

    @Test
    void lookupInLargeLayersReadsOnlyItsRanges(@TempDir Path directory) throws IOException {
        StoreFixture fixture = new StoreFixture(directory);
        ObjectId tip = fixture.history.createCommit(Map.of("a", "a"));
        fixture.push(UPSTREAM, MAIN, tip);
        String padding = "x".repeat(200);
        for (int refCount : List.of(30_000, 6000)) {
            for (String prefix : List.of("refs/heads/", "refs/pull/")) {
                List<RefCommand> commands = IntStream.range(0, refCount)
                        .mapToObj(i -> new RefCommand(prefix + i + "/" + refCount + padding, ObjectId.zeroId(), tip))
                        .toList();
                assertThat(StoreFixture.pushCommands(fixture.store.open(UPSTREAM), commands, null))
                        .containsOnly(UPDATED);
            }
        }

        RoundTripCounter counter = new RoundTripCounter();
        Counter readBytes = fixture.metrics.counter("packtable.chunk.read.bytes");
        try (RepositoryStore cold = counter.createColdStore(fixture, StoreFixture.createOptions(directory, false))) {
            Repository repository = cold.open(UPSTREAM);
            int startCount = counter.getRoundTripCount();
            double startBytes = readBytes.count();
            assertThat(repository.listRefs("refs/heads/2345/", "")).hasSize(2);
            assertThat(repository.listRefs("HEAD", "")).isEmpty();
            assertThat(repository.listRefs("refs/remotes/", "")).isEmpty();
            assertThat(counter.getRoundTripCount() - startCount).isEqualTo(2);
            assertThat(readBytes.count() - startBytes).isLessThan(5 * ChunkStore.MAX_CHUNK_BYTES);
        }
    }
}
