package dev.packtable.store.repository;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.packtable.store.GrantIssuance;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositoryNotFoundException;
import dev.packtable.store.RepositorySettings;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.Tables;
import dev.packtable.store.runtime.InlineRuntime;
import dev.packtable.store.support.SweepSlice;
import dev.packtable.table.BatchedWrite;
import dev.packtable.table.Condition;
import dev.packtable.table.KeyRange;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.VersionedCell;
import dev.packtable.table.WriteResult;
import dev.packtable.table.memory.InMemoryContentTable;
import dev.packtable.table.memory.InMemoryMetadataTable;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class NameHistoryTest {
    private static final RepositoryName NAME = new RepositoryName("test/app");
    private static final GrantIssuance UNTIMED = GrantIssuance.withoutTime("token");
    private static final Duration EXPIRY = Duration.ofDays(31);

    private final InMemoryMetadataTable metadata = new InMemoryMetadataTable();
    private long epochMillis = 1_800_000_000_000L;
    private Runnable beforeCall = () -> {};
    private TableRepositoryStore store;
    private NameHistory history;

    @TempDir
    Path directory;

    /** Also replaces the store by one with empty caches. */
    @BeforeEach
    void createStore() {
        InlineRuntime runtime = new InlineRuntime() {
            @Override
            public long getEpochMillis() {
                return epochMillis;
            }
        };
        Tables tables = new Tables(new InMemoryContentTable(), new InMemoryContentTable(), new HookedTable());
        store = new TableRepositoryStore(tables, StoreFixture.createOptions(directory, false), runtime);
        history = store.getNameHistory();
    }

    @Test
    void writesAndReadsTheCellsOfClusterVersion3() {
        metadata.setClusterVersion(3);
        String firstId = create(NAME).getId();
        store.delete(NAME);
        assertThat(listCells())
                .extracting(cell -> cell.key().toStringUtf8() + " = "
                        + cell.value().toStringUtf8().replace('"', '\''))
                .containsExactly(
                        "test/app = {'repository_id':'" + firstId
                                + "','start_micros':-9223372036854775808,'creator':null,"
                                + "'end_micros':1800000000000000,'is_end_pending':false}\n",
                        "test/app " + firstId + " -9223372036854775808 = "
                                + "{'start_micros':-9223372036854775808,'creator':null,'end_micros':1800000000000000}\n");

        String secondId = create(NAME).getId();
        String record =
                "{'repository_id':'" + secondId + "','start_micros':9,'creator':{'subject':'user','epoch_micros':7},"
                        + "'end_micros':9,'is_end_pending':false}\n";
        metadata.write(
                NameHistoryCells.getPartition(NAME),
                List.of(),
                List.of(new Mutation.Put(
                        NameHistoryCells.getAssignmentKey(NAME), ByteString.copyFromUtf8(record.replace('\'', '"')))));

        assertThat(store.open(NAME).acceptsNameGrant(new GrantIssuance("user", 7)))
                .isTrue();
        assertThat(store.open(NAME).acceptsNameGrant(new GrantIssuance("other", 7)))
                .isFalse();
    }

    @Test
    void acceptingAGrantReadsNothing() {
        Repository first = create(NAME);
        store.delete(NAME);
        Repository second = create(NAME);
        GrantIssuance later = issueGrantAfter(Duration.ofMinutes(5));
        AtomicInteger callCount = new AtomicInteger();
        beforeCall = callCount::incrementAndGet;

        assertThat(first.acceptsNameGrant(UNTIMED)).isTrue();
        assertThat(second.acceptsNameGrant(later)).isTrue();
        assertThat(callCount).hasValue(0);
    }

    /** Before one call of a paused deletion, another request deletes the repository, and the name is used again. */
    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void lateDeletionKeepsGrantsOfNextRepository(int clusterVersion) {
        metadata.setClusterVersion(clusterVersion);
        for (int pauseIndex = 0; ; pauseIndex++) {
            RepositoryName name = new RepositoryName("test/r" + pauseIndex);
            String firstId = create(name).getId();
            AtomicInteger remainingCount = new AtomicInteger(pauseIndex);
            AtomicReference<GrantIssuance> grant = new AtomicReference<>();
            beforeCall = () -> {
                if (remainingCount.getAndDecrement() == 0
                        && !store.list(name.value(), "", 1).isEmpty()) {
                    store.delete(name);
                    create(name);
                    grant.set(issueGrantAfter(Duration.ofMinutes(5)));
                    epochMillis += 1_000;
                }
            };
            try {
                store.delete(name, repository -> {
                    if (!repository.getId().equals(firstId)) {
                        throw new RepositoryNotFoundException(name);
                    }
                });
                assertThat(pauseIndex).isGreaterThan(3);
                return;
            } catch (RepositoryNotFoundException _) {
                createStore();
                assertThat(store.open(name).acceptsNameGrant(grant.get()))
                        .as("pause %d", pauseIndex)
                        .isTrue();
            }
        }
    }

    @Test
    void expiredNameRefusesOldGrantsAndNewNameRefusesNone() {
        GrantIssuance old = issueGrantAfter(Duration.ZERO);
        List<RepositoryName> names = listNames("test/deleted", 500);
        for (RepositoryName name : names) {
            create(name);
            store.delete(name);
        }
        GrantIssuance later = issueGrantAfter(Duration.ofDays(29));
        history.expireCells(SweepSlice.ALL);
        assertThat(listCells()).hasSize(1_000);

        epochMillis += Duration.ofDays(2).toMillis();
        history.expireCells(SweepSlice.ALL);

        assertThat(listCells()).isEmpty();
        assertThat(names.stream().map(this::create))
                .allMatch(repository -> repository.acceptsNameGrant(later))
                .noneMatch(repository -> repository.acceptsNameGrant(old) || repository.acceptsNameGrant(UNTIMED));
        assertThat(listNames("test/new", 500).stream().map(this::create))
                .allMatch(repository -> repository.acceptsNameGrant(old) && repository.acceptsNameGrant(UNTIMED));
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void expiryChangesNoAnswerOfAnExistingRepository(int clusterVersionAtCreation) {
        metadata.setClusterVersion(clusterVersionAtCreation);
        GrantIssuance old = issueGrantAfter(Duration.ZERO);
        create(NAME);
        store.delete(NAME);
        create(NAME).admitNameGrant(UNTIMED);
        GrantIssuance later = issueGrantAfter(Duration.ofMinutes(5));
        metadata.setClusterVersion(4);

        epochMillis += EXPIRY.toMillis();
        history.expireCells(SweepSlice.ALL);

        assertThat(List.of(old, UNTIMED, later).stream().map(store.open(NAME)::acceptsNameGrant))
                .containsExactly(false, true, true);
        assertThat(listCells()).as("the period of the first repository is gone").hasSize(2);
    }

    @Test
    void nothingExpiresBeforeClusterVersion4() {
        metadata.setClusterVersion(3);
        create(NAME);
        store.delete(NAME);

        epochMillis += EXPIRY.toMillis();
        history.expireCells(SweepSlice.ALL);

        assertThat(listCells()).hasSize(2);
    }

    private GrantIssuance issueGrantAfter(Duration delay) {
        epochMillis += delay.toMillis();
        return new GrantIssuance("user", 1_000 * epochMillis);
    }

    private Repository create(RepositoryName name) {
        return store.create(RepositorySettings.createDefault(name));
    }

    private static List<RepositoryName> listNames(String prefix, int count) {
        return IntStream.range(0, count)
                .mapToObj(i -> new RepositoryName(prefix + i))
                .toList();
    }

    /** Omits the cells of which a partition has a bounded number. */
    private List<VersionedCell> listCells() {
        return NameHistoryCells.listPartitions().stream()
                .flatMap(partition ->
                        metadata.read(partition, List.of(RangeQuery.ofRange(KeyRange.ALL))).cells().getFirst().stream())
                .filter(cell -> cell.key().byteAt(0) != ' ')
                .toList();
    }

    private final class HookedTable implements MetadataTable {
        @Override
        public int getClusterVersion() {
            return metadata.getClusterVersion();
        }

        @Override
        public ReadResult read(ByteString partition, List<RangeQuery> queries) {
            beforeCall.run();
            return metadata.read(partition, queries);
        }

        @Override
        public List<WriteResult> writeBatch(
                ByteString partition,
                List<Condition> conditions,
                List<Mutation> mutations,
                List<BatchedWrite> followers) {
            beforeCall.run();
            return metadata.writeBatch(partition, conditions, mutations, followers);
        }

        @Override
        public WriteResult write(ByteString partition, List<Condition> conditions, List<Mutation> mutations) {
            beforeCall.run();
            return metadata.write(partition, conditions, mutations);
        }
    }
}
