package dev.packtable.store.refs;

import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.ObjectId;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.pool.StoreServices;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;

class RefWalkerTest {
    @Test
    void closureIsExactlyWhatTheVisitedMembersReach(@TempDir Path directory) throws IOException {
        StoreFixture fixture = new StoreFixture(directory);
        for (int index = 0; index < 8; index++) {
            fixture.push(UPSTREAM, "refs/heads/b" + index, fixture.history.createCommit(Map.of("a", "" + index)));
        }
        RepositoryName withoutBranch = new RepositoryName("test/without-branch");
        RepositoryName unchanged = new RepositoryName("test/unchanged");
        RepositoryName withOwnRefs = new RepositoryName("test/with-own-refs");
        List<RepositoryName> forks = List.of(withoutBranch, unchanged, withOwnRefs);
        forks.forEach(name -> fixture.store.fork(UPSTREAM, name));
        fixture.push(withoutBranch, "refs/heads/b0", ObjectId.zeroId());
        fixture.push(withOwnRefs, "refs/heads/own", fixture.history.createCommit(Map.of("a", "branch")));
        fixture.push(withOwnRefs, "refs/notes/own", fixture.history.createCommit(Map.of("a", "note")));
        StoreServices services = fixture.createServices();

        RefWalker walker = new RefWalker();
        RoaringBitmap expected = new RoaringBitmap();
        for (RepositoryName name : forks) {
            RepositoryState state =
                    RepositoryState.read(services, fixture.getMemberId(name)).orElseThrow();
            assertThat(state.getRecord().getSharedRefs().getLayersList()).isNotEmpty();
            assertThat(expected.contains(state.getReachable())).isFalse();
            expected.or(state.getReachable());

            walker.walkRefs(state);

            assertThat(walker.getClosure()).as("after %s", name).isEqualTo(expected);
        }
    }
}
