package dev.packtable.store.maintenance;

import static dev.packtable.store.StoreFixture.UPSTREAM;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.ObjectId;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.RepositoryStore;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.Tables;
import dev.packtable.store.TestHistory;
import dev.packtable.store.layout.TestPack;
import dev.packtable.table.ContentTable;
import dev.packtable.table.UnavailableException;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Maintenance on a chunk table that has only its reserved space left. */
class ReservedSpaceTest {
    private static final int RESERVED_CHUNK_COUNT = 6;

    private StoreFixture fixture;

    @BeforeEach
    void pushTwoBlobs(@TempDir Path directory) throws IOException {
        fixture = new StoreFixture(directory);
        for (String text : new String[] {"first", "second"}) {
            new TestPack()
                    .addObject(OBJ_BLOB, text.getBytes(UTF_8))
                    .pushTag(fixture.store.open(UPSTREAM), fixture.history.createBlob(text));
        }
    }

    private void runWithFullDisks(MaintenanceTask... tasks) {
        int maxChunkCount = fixture.chunks.getValues().size() + RESERVED_CHUNK_COUNT;
        ContentTable chunks = (ContentTable) Proxy.newProxyInstance(
                ContentTable.class.getClassLoader(), new Class<?>[] {ContentTable.class}, (_, method, arguments) -> {
                    synchronized (this) {
                        if (method.getName().equals("write")
                                || (method.getName().equals("writeToReservedSpace")
                                        && fixture.chunks.getValues().size() >= maxChunkCount)) {
                            throw new UnavailableException("the disk is full");
                        }
                        return method.invoke(fixture.chunks, arguments);
                    }
                });
        Tables tables = new Tables(chunks, fixture.objectIndex, fixture.tables.metadata());
        try (RepositoryStore store = fixture.createRewritingStore(tables)) {
            store.runMaintenance(UPSTREAM, Set.of(tasks), ProgressListener.NONE);
        }
    }

    @Test
    void deadObjectsAreDropped() throws IOException {
        String tagName =
                fixture.store.open(UPSTREAM).listRefs("", "").iterator().next().name();
        fixture.push(UPSTREAM, tagName, ObjectId.zeroId());

        runWithFullDisks(MaintenanceTask.GC, MaintenanceTask.COMPACT);

        assertThat(fixture.createServices()
                        .readPoolOrThrow(fixture.getMemberId(UPSTREAM).pool())
                        .loader()
                        .getManifest()
                        .getSegments())
                .extracting(segment -> segment.record().getObjectCount())
                .containsExactly(1);
        fixture.assertCloneIsExact(UPSTREAM);
    }

    @Test
    void compactionWithoutDeadObjectsIsRefused() {
        assertThatThrownBy(() -> runWithFullDisks(MaintenanceTask.COMPACT)).hasMessageContaining("the disk is full");
    }

    @Test
    void outputThatDoesNotFitIsDeleted() throws IOException {
        ObjectId tip =
                fixture.history.createCommit(Map.of("large", TestHistory.createRandomBytes(new Random(1), 2_500_000)));
        fixture.push(UPSTREAM, StoreFixture.MAIN, fixture.history.createCommit(Map.of("a", "garbage"), tip));
        fixture.push(UPSTREAM, StoreFixture.MAIN, tip);
        int chunkCount = fixture.chunks.getValues().size();

        assertThatThrownBy(() -> runWithFullDisks(MaintenanceTask.GC)).hasMessageContaining("the disk is full");

        assertThat(fixture.chunks.getValues().keySet())
                .as("the earlier chunks, and the candidate and dead bitmaps")
                .hasSize(chunkCount + 2);
    }
}
