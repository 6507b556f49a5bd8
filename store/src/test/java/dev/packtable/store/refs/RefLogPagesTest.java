package dev.packtable.store.refs;

import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.RefLogEntry;
import dev.packtable.store.SalvageListener;
import dev.packtable.store.SalvagedRepository;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.format.ObjectHasher;
import dev.packtable.store.maintenance.TestMaintenance;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolSnapshot;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.RefLogArchive;
import dev.packtable.store.proto.RefLogPage;
import dev.packtable.store.proto.RefLogRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RefLogPagesTest {
    /** Enough for an index of indexes. */
    private static final int PAGE_COUNT = 65 * 65;

    private StoreFixture fixture;
    private StoreServices services;
    private RefLogArchive archive = RefLogArchive.getDefaultInstance();

    /** The log gets pages with one record each, whose sequences are 1 to {@link #PAGE_COUNT}. */
    @BeforeEach
    void createLongLog(@TempDir Path directory) throws IOException {
        fixture = new StoreFixture(directory);
        services = fixture.createServices();
        fixture.push(UPSTREAM, MAIN, fixture.history.createCommit(Map.of("a", "a")));
        fixture.store.open(UPSTREAM).clearRefLog();
        RepositoryState state = readState();
        PoolSnapshot snapshot = state.getLoader().getSnapshot();
        for (long sequence = 1; sequence <= PAGE_COUNT; sequence++) {
            RefLogPage records = RefLogPage.newBuilder()
                    .addRecords(RefLogRecord.newBuilder().setSequence(sequence))
                    .build();
            List<RefLogArchive.Page> pages = new ArrayList<>(archive.getPagesList());
            pages.add(RefLogArchive.Page.newBuilder()
                    .setLastSequence(sequence)
                    .setRecords(services.writeValue(snapshot, records.toByteString()))
                    .build());
            archive = RefLogPages.createArchive(services, snapshot, pages);
        }
        assertThat(state.startWrite()
                        .add(PoolCell.REF_LOG_ARCHIVE.createPut(
                                archive, state.getId().member()))
                        .tryCommit())
                .isTrue();
    }

    @Test
    void cellListsFewPagesAndTheSweepKeepsAll() {
        TestMaintenance.sweepTwice(fixture);

        assertThat(archive.getPagesList())
                .extracting(RefLogArchive.Page::getLevel)
                .containsExactly(2, 1, 1, 0);
        assertThat(listSequences(0, PAGE_COUNT)).isEqualTo(listRange(1, PAGE_COUNT));
    }

    @Test
    void readFromTheMiddleNeedsOnePathOfTheTree() {
        double startBytes =
                fixture.metrics.counter("packtable.chunk.read.bytes").count();

        assertThat(listSequences(1000, 2)).containsExactly(1001L, 1002L);

        assertThat(fixture.metrics.counter("packtable.chunk.read.bytes").count() - startBytes)
                .isLessThan(3 * ChunkAddress.getSizeBytes(archive.getPages(0).getRecords()));
    }

    @Test
    void detachCopiesAllPages() {
        fixture.runMaintenance(UPSTREAM, MaintenanceTask.DETACH);
        TestMaintenance.sweepTwice(fixture);

        assertThat(listSequences(0, PAGE_COUNT)).isEqualTo(listRange(1, PAGE_COUNT));
    }

    @Test
    void salvageDropsOnlyThePagesOfALostIndex() {
        ChunkAddress.listKeys(ChunkAddress.listParts(archive.getPages(0).getRecords()))
                .forEach(fixture.chunks.getValues()::remove);
        assertThat(fixture.runMaintenance(UPSTREAM, MaintenanceTask.VERIFY).affectedRepositories())
                .containsExactly(UPSTREAM);

        try (var store = fixture.createStore(fixture.tables, false, ObjectHasher.DEFAULT)) {
            store.createSalvager()
                    .salvagePool(readState().getId().pool(), ProgressListener.NONE, new SalvageListener() {
                        @Override
                        public void onChange(SalvagedRepository repository) {
                            assertThat(repository.refUpdates()).isEmpty();
                        }

                        @Override
                        public Path createPackFile(int objectCount) {
                            throw new AssertionError("salvage dropped " + objectCount + " objects");
                        }
                    });
        }

        assertThat(listSequences(0, PAGE_COUNT)).isEqualTo(listRange(64 * 64 + 1, PAGE_COUNT));
    }

    private List<Long> listSequences(long afterSequence, int limit) {
        return RefLog.read(readState())
                .streamEntries(afterSequence, _ -> {})
                .limit(limit)
                .map(RefLogEntry::sequence)
                .toList();
    }

    private static List<Long> listRange(long first, long last) {
        return LongStream.rangeClosed(first, last).boxed().toList();
    }

    private RepositoryState readState() {
        return RepositoryState.read(services, fixture.getMemberId(UPSTREAM)).orElseThrow();
    }
}
