package dev.packtable.store;

import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPDATED;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.packtable.store.pool.MemberId;
import dev.packtable.store.refs.RefLog;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.table.CellKey;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RefLogTest {
    private static final int LARGE_UPDATE_COUNT = 6_000;

    private StoreFixture fixture;
    private ObjectId commit;

    @BeforeEach
    void pushCommit(@TempDir Path directory) throws IOException {
        fixture = new StoreFixture(directory);
        commit = fixture.history.createCommit(Map.of("a", "a"));
        fixture.push(UPSTREAM, MAIN, commit);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsOnlyTheLargeEntriesThatItReturns(boolean isArchived) throws IOException {
        for (String prefix : List.of("a", "b", "c")) {
            pushManyTags(prefix);
        }
        if (isArchived) {
            readLog().archiveCells(fixture.createServices());
        }
        Repository repository = fixture.store.open(UPSTREAM);
        List<Integer> reservations = new ArrayList<>();

        List<RefLogEntry> firstPage = repository.readRefLog(0, 100, reservations::add);
        List<RefLogEntry> lastPage = repository.readRefLog(firstPage.getLast().sequence(), 100, reservations::add);

        assertThat(firstPage.stream().map(entry -> entry.commands().getFirst().name()))
                .containsExactly(MAIN, "refs/tags/a0", "refs/tags/b0");
        assertThat(lastPage).flatMap(RefLogEntry::commands).isEqualTo(createTagCommands("c"));
        assertThat(reservations).hasSize(3).allMatch(byteCount -> byteCount / LARGE_UPDATE_COUNT < 100);
    }

    @Test
    void archiveCommitsAlthoughTheRefSnapshotChangedMeanwhile() throws IOException {
        RefLog logBeforeLayer = readLog();
        pushManyTags("a");
        List<RefLogEntry> expected = listEntries(0);
        assertThat(readLog().listStoredValues()).hasSize(1);

        logBeforeLayer.archiveCells(fixture.createServices());

        assertThat(readLog().listStoredValues()).hasSize(2);
        assertThat(listEntries(0)).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void clearingFencesARunningArchiveAndKeepsCursorsValid(boolean isArchived) throws IOException {
        if (isArchived) {
            readLog().archiveCells(fixture.createServices());
        }
        pushManyTags("a");
        long cursor = listEntries(0).getLast().sequence();
        RefLog logBeforeClearing = readLog();

        fixture.store.open(UPSTREAM).clearRefLog();
        logBeforeClearing.archiveCells(fixture.createServices());
        fixture.push(UPSTREAM, "refs/heads/topic", commit);

        assertThat(listEntries(0)).hasSize(1).isEqualTo(listEntries(cursor));
    }

    @Test
    void detachDuringTheRequestDoesNotLookLikeAnEmptyLog() {
        Repository openedEarlier = fixture.store.open(UPSTREAM);

        fixture.runMaintenance(UPSTREAM, MaintenanceTask.DETACH);

        assertThat(openedEarlier.readRefLog(0, 100, _ -> {})).isNotEmpty().isEqualTo(listEntries(0));
    }

    @Test
    void refusesACursorBeyondTheEnd() {
        assertThatThrownBy(() -> listEntries(1L << 50)).isInstanceOf(InvalidRequestException.class);
    }

    @Test
    void verifyReportsALostPage() throws IOException {
        pushManyTags("a");
        Set<CellKey> keysBeforeArchive = Set.copyOf(fixture.chunks.getValues().keySet());
        readLog().archiveCells(fixture.createServices());
        assertThat(fixture.runMaintenance(UPSTREAM, MaintenanceTask.VERIFY).affectedRepositories())
                .isEmpty();

        fixture.chunks.getValues().keySet().retainAll(keysBeforeArchive);

        assertThat(fixture.runMaintenance(UPSTREAM, MaintenanceTask.VERIFY).affectedRepositories())
                .containsExactly(UPSTREAM);
    }

    /** A backup copies only the pools that are reported, and needs no ref log. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pushThatFollowsALostPageIsReportedAsAChangeOfItsPool(boolean sharesAppend) throws IOException {
        String cursor = fixture.store.readPoolChanges(EventPage.END_CURSOR, 1).nextCursor();
        pushManyTags("a");
        Set<CellKey> keysBeforeArchive = Set.copyOf(fixture.chunks.getValues().keySet());
        readLog().archiveCells(fixture.createServices());
        fixture.chunks.getValues().keySet().retainAll(keysBeforeArchive);
        cursor = fixture.store.readPoolChanges(cursor, 1000).nextCursor();

        fixture.push(UPSTREAM, "refs/heads/topic", commit);
        // With this many, one has the shard of upstream.
        IntStream.range(0, sharesAppend ? 200 : 0)
                .forEach(index ->
                        fixture.store.create(RepositorySettings.createDefault(new RepositoryName("other/" + index))));

        PoolChangePage page = fixture.store.readPoolChanges(cursor, 1000);
        assertThat(page.changes())
                .filteredOn(change -> change.repositoryId()
                        .equals(fixture.store.open(UPSTREAM).getId()))
                .extracting(PoolChangePage.Change::poolId, PoolChangePage.Change::isMove)
                .containsExactly(tuple(fixture.getMemberId(UPSTREAM).pool().value(), false));
        assertThat(fixture.store.readPoolChanges(page.nextCursor(), 1000).changes())
                .isEmpty();
        assertThat(fixture.store.readEvents("", 1000).events()).isNotEmpty();
    }

    private void pushManyTags(String prefix) throws IOException {
        assertThat(StoreFixture.pushCommands(fixture.store.open(UPSTREAM), createTagCommands(prefix), null))
                .allMatch(UPDATED::equals);
    }

    private List<RefCommand> createTagCommands(String prefix) {
        return IntStream.range(0, LARGE_UPDATE_COUNT)
                .mapToObj(i -> new RefCommand("refs/tags/" + prefix + i, ObjectId.zeroId(), commit))
                .toList();
    }

    private List<RefLogEntry> listEntries(long afterSequence) {
        return fixture.store.open(UPSTREAM).readRefLog(afterSequence, 100, _ -> {});
    }

    private RefLog readLog() {
        MemberId id = fixture.getMemberId(UPSTREAM);
        return RefLog.read(RepositoryState.read(fixture.createServices(), id).orElseThrow());
    }
}
