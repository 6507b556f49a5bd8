package dev.packtable.store;

import static dev.packtable.store.StoreFixture.FORK;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.runtime.Threshold;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HiddenRefForkTest {
    /** The first fork takes its refs from the parent's overlay, and the second from a layer too. */
    @ParameterizedTest
    @ValueSource(strings = {"refs/", "refs/he", "refs/heads/", "refs/heads/b1", "refs/t", "refs/tags/", "refs/tags/v1"})
    void forkInheritsExactlyTheVisibleRefs(String hiddenPrefix, @TempDir Path directory) throws IOException {
        StoreFixture fixture = new StoreFixture(directory);
        fixture.store.updateSettings(
                UPSTREAM,
                _ -> new RepositorySettings(UPSTREAM, "main", false, false, List.of(hiddenPrefix), List.of()));
        int lastIndex = Threshold.OVERLAY_REF_COUNT.getDefaultValue();
        for (int index = 0; index <= lastIndex; index++) {
            ObjectId commit = fixture.history.createCommit(Map.of("file", "version " + index));
            fixture.push(UPSTREAM, "refs/heads/b" + index, commit);
            fixture.push(UPSTREAM, "refs/tags/v" + index, commit);
            if (index == 1 || index == lastIndex) {
                List<Ref> expected = new ArrayList<>();
                fixture.store.open(UPSTREAM).listRefs("", "").forEach(expected::add);
                expected.removeIf(ref -> ref.name().startsWith(hiddenPrefix));
                assertThat(fixture.store.fork(UPSTREAM, FORK).listRefs("", "")).containsExactlyElementsOf(expected);
                fixture.store.delete(FORK);
            }
        }
    }
}
