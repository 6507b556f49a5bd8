package dev.packtable.store.refs;

import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPDATED;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.ObjectId;
import dev.packtable.store.RefCommand;
import dev.packtable.store.StoreFixture;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RefChangesTest {
    private StoreFixture fixture;
    private ObjectId commit;

    @Test
    void candidatesAreTheRefsOutsideOfSharedLayers(@TempDir Path directory) throws IOException {
        fixture = new StoreFixture(directory);
        commit = fixture.history.createCommit(Map.of("a", "a"));
        fixture.push(UPSTREAM, MAIN, commit);
        createRefs("refs/tags/old", 2000);
        createRefs("refs/changes/old", 2000);
        RepositoryState earlier = readState();

        fixture.push(UPSTREAM, "refs/changes/old7", ObjectId.zeroId());
        List<String> expectedNames = new ArrayList<>(createRefs("refs/tags/new", 40));
        fixture.push(UPSTREAM, "refs/tags/old7", ObjectId.zeroId());
        expectedNames.addAll(List.of("refs/changes/old7", "refs/tags/old7"));

        assertThat(RefChanges.streamCandidateNames(earlier, readState()))
                .containsExactlyElementsOf(expectedNames.stream().sorted().toList());
    }

    private List<String> createRefs(String prefix, int count) throws IOException {
        List<String> names = IntStream.range(0, count).mapToObj(i -> prefix + i).toList();
        List<RefCommand> commands = names.stream()
                .map(name -> new RefCommand(name, ObjectId.zeroId(), commit))
                .toList();
        assertThat(StoreFixture.pushCommands(fixture.store.open(UPSTREAM), commands, null))
                .containsOnly(UPDATED);
        return names;
    }

    private RepositoryState readState() {
        return RepositoryState.read(fixture.createServices(), fixture.getMemberId(UPSTREAM))
                .orElseThrow();
    }
}
