package dev.packtable.store;

import static dev.packtable.store.MaintenanceTask.GC;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import dev.packtable.store.layout.TestPack;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ThinPushBesideGcTest {
    /** The push started while a tag reached its delta base. */
    @Test
    void requestedGcErasesDeltaBaseOfPushAtEachStep(@TempDir Path directory) throws IOException {
        String text = TestHistory.createText(1);
        boolean hasMoreSteps = true;
        for (int step = 0; hasMoreSteps; step++) {
            StoreFixture fixture = new StoreFixture(directory);
            ObjectId baseId = fixture.history.createBlob(text);
            ObjectId editedId = fixture.history.createBlob(text + "edit");
            new TestPack().addObject(OBJ_BLOB, text.getBytes(UTF_8)).pushTag(fixture.store.open(UPSTREAM), baseId);
            Repository repository = fixture.store.open(UPSTREAM);
            fixture.push(UPSTREAM, "refs/tags/" + baseId.name(), ObjectId.zeroId());
            byte[] pack = new TestPack()
                    .addDelta(baseId, TestPack.createDelta(text.length(), 1, "edit".getBytes(UTF_8)))
                    .toBytes();

            try (var _ = fixture.store;
                    var gc = new PausedOperation(
                            fixture,
                            step,
                            store -> store.runMaintenance(UPSTREAM, Set.of(GC), ProgressListener.NONE))) {
                hasMoreSteps = gc.wasPaused();
                RefResult result = StoreFixture.pushPack(repository, "refs/tags/edited", editedId, pack);
                gc.finish();

                assertThat(fixture.getObjectCount(UPSTREAM))
                        .as("stored objects after a push at step %d", step)
                        .isEqualTo(result.equals(StoreFixture.UPDATED) ? 1 : 0);
                fixture.assertCloneIsExact(UPSTREAM);
            }
        }
    }
}
