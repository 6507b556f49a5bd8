package dev.packtable.store;

import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPDATED;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PushFromSourceTest {
    private static final RepositoryName SOURCE = new RepositoryName("test/source");

    @Test
    void duplicateCommitCanHaveAParentThatOnlyTheSourceReaches(@TempDir Path directory) throws IOException {
        StoreFixture fixture = new StoreFixture(directory);
        ObjectId parent = fixture.history.createCommit(Map.of("a", "parent"));
        ObjectId child = fixture.history.createCommit(Map.of("a", "child"), parent);
        fixture.store.fork(UPSTREAM, SOURCE);
        fixture.push(SOURCE, MAIN, parent);
        fixture.push(SOURCE, "refs/heads/deleted", child);
        fixture.push(SOURCE, "refs/heads/deleted", ObjectId.zeroId());
        var request = new PushRequest(
                List.of(new RefCommand(MAIN, ObjectId.zeroId(), child)),
                true,
                /* isAdmin= */ true,
                PushPolicy.ALLOW_ALL,
                "test");
        var pack = new ByteArrayInputStream(fixture.history.createThinPack(List.of(child), List.of(parent)));

        assertThat(fixture.store
                        .open(UPSTREAM)
                        .pushFrom(fixture.store.open(SOURCE), request, pack, ProgressListener.NONE))
                .containsExactly(UPDATED);
        fixture.assertCloneIsExact(UPSTREAM);
    }
}
