package dev.packtable.store.repository;

import static dev.packtable.store.ObjectFormat.SHA_1;
import static dev.packtable.store.ObjectFormat.SHA_256;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositorySettings;
import dev.packtable.store.RepositoryStore;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.Tables;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.table.KeyRange;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.memory.InMemoryContentTable;
import dev.packtable.table.memory.InMemoryMetadataTable;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two instances on a clock that advances only while one sleeps. Their background tasks run at once. */
class FormatHintsTest {
    private static final RepositoryName NAME = new RepositoryName("test/app");
    private static final RepositoryName OTHER_NAME = new RepositoryName("test/other");
    private static final ByteString EPOCH_PARTITION = ByteString.copyFromUtf8("object_format");

    private final InMemoryMetadataTable metadata = new InMemoryMetadataTable();
    private final List<Object> readPartitions = new ArrayList<>();
    private Duration time = Duration.ZERO;
    private boolean isEpochUnavailable;
    private RepositoryStore writer;
    private RepositoryStore reader;

    @BeforeEach
    void createStores(@TempDir Path directory) {
        StoreRuntime runtime = (StoreRuntime) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {StoreRuntime.class}, (_, method, arguments) -> {
                    if (method.getName().equals("getMonotonicNanos")) {
                        return time.toNanos();
                    } else if (method.getName().equals("startIoTask")) {
                        ((Runnable) arguments[0]).run();
                        return null;
                    } else if (method.getName().equals("await")
                            && !((CompletableFuture<?>) arguments[0]).isDone()
                            && arguments[arguments.length - 1] instanceof Duration timeout) {
                        time = time.plus(timeout);
                        return false;
                    }
                    return method.invoke(StoreFixture.RUNTIME, arguments);
                });
        MetadataTable observed = (MetadataTable) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {MetadataTable.class}, (_, method, arguments) -> {
                    if (method.getName().startsWith("read")) {
                        readPartitions.add(arguments[0]);
                        if (isEpochUnavailable && arguments[0].equals(EPOCH_PARTITION)) {
                            throw new UnavailableException("no quorum");
                        }
                    }
                    return method.invoke(metadata, arguments);
                });
        Tables tables = new Tables(new InMemoryContentTable(), new InMemoryContentTable(), observed);
        writer = new TableRepositoryStore(tables, StoreFixture.createOptions(directory, false), runtime);
        reader = new TableRepositoryStore(tables, StoreFixture.createOptions(directory, false), runtime);
    }

    @Test
    void clusterWithoutSha256ReadsOnlyTheEpoch() {
        createRepository(NAME, SHA_1);
        readPartitions.clear();

        assertThat(List.of(NAME, OTHER_NAME, NAME).stream().map(reader::getLikelyObjectFormat))
                .containsOnly(SHA_1);
        assertThat(readPartitions).containsExactly(EPOCH_PARTITION);
    }

    @Test
    void onlyTheFirstSha256RepositoryWaits() {
        assertThat(reader.getLikelyObjectFormat(NAME)).isEqualTo(SHA_1);
        createRepository(NAME, SHA_256);
        assertThat(reader.getLikelyObjectFormat(NAME)).isEqualTo(SHA_256);
        var _ = reader.getLikelyObjectFormat(OTHER_NAME);
        Duration startTime = time;

        createRepository(OTHER_NAME, SHA_256);
        writer.delete(NAME);
        createRepository(NAME, SHA_256);

        assertThat(time).isEqualTo(startTime);
        assertThat(reader.getLikelyObjectFormat(OTHER_NAME)).isEqualTo(SHA_256);
        readPartitions.clear();
        assertThat(reader.getLikelyObjectFormat(OTHER_NAME)).isEqualTo(SHA_256);
        assertThat(readPartitions).isEmpty();
    }

    @Test
    void nameGetsTheOtherFormatByCreationForkOrRename() {
        createRepository(OTHER_NAME, SHA_256);
        createRepository(NAME, SHA_1);
        assertThat(reader.getLikelyObjectFormat(NAME)).isEqualTo(SHA_1);

        writer.delete(NAME);
        writer.fork(OTHER_NAME, NAME);
        assertThat(reader.getLikelyObjectFormat(NAME)).isEqualTo(SHA_256);

        writer.delete(NAME);
        createRepository(NAME, SHA_1);
        assertThat(reader.getLikelyObjectFormat(NAME)).isEqualTo(SHA_1);

        writer.delete(NAME);
        writer.updateSettings(OTHER_NAME, _ -> RepositorySettings.createDefault(NAME));
        assertThat(reader.getLikelyObjectFormat(NAME)).isEqualTo(SHA_256);
    }

    @Test
    void listingRemovesAWrongHint() {
        createRepository(NAME, SHA_256);
        assertThat(reader.getLikelyObjectFormat(NAME)).isEqualTo(SHA_256);
        writer.delete(NAME);
        // A front end whose clock is a month ahead expires the release at once.
        var _ = metadata.write(
                NameHistoryCells.getPartition(NAME),
                List.of(),
                List.of(Mutation.deleteKey(NameHistoryCells.getAssignmentKey(NAME))));
        createRepository(NAME, SHA_1);
        assertThat(reader.getLikelyObjectFormat(NAME)).isEqualTo(SHA_256);

        reader.open(NAME, /* listsRefs= */ true);

        assertThat(reader.getLikelyObjectFormat(NAME)).isEqualTo(SHA_1);
    }

    @Test
    void repositoryIsReadWhileTheEpochIsUnavailable() {
        assertThat(reader.getLikelyObjectFormat(NAME)).isEqualTo(SHA_1);
        createRepository(NAME, SHA_256);
        isEpochUnavailable = true;

        assertThat(reader.getLikelyObjectFormat(NAME)).isEqualTo(SHA_256);
    }

    @Test
    void recoveryThatLosesTheEpochDoesNotMeanSha1() {
        metadata.createRollback().run();
        assertThat(reader.getLikelyObjectFormat(NAME)).isEqualTo(SHA_1);
        createRepository(NAME, SHA_256);
        var _ = metadata.write(EPOCH_PARTITION, List.of(), List.of(Mutation.deleteRange(KeyRange.ALL)));

        assertThat(reader.getLikelyObjectFormat(NAME)).isEqualTo(SHA_256);
    }

    private void createRepository(RepositoryName name, ObjectFormat format) {
        writer.create(RepositorySettings.createDefault(name), format, null);
    }
}
