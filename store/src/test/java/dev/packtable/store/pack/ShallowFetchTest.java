package dev.packtable.store.pack;

import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.Deepen;
import dev.packtable.store.FetchRequest;
import dev.packtable.store.ObjectFilter;
import dev.packtable.store.ObjectId;
import dev.packtable.store.ShallowUpdate;
import dev.packtable.store.StoreFixture;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShallowFetchTest {
    private StoreFixture fixture;

    @BeforeEach
    void createFixture(@TempDir Path directory) {
        fixture = new StoreFixture(directory);
    }

    @Test
    void relativeDepthCountsFromTheWants() throws IOException {
        ObjectId first = fixture.history.createCommit(Map.of("file", "content"));
        ObjectId second = appendCommits(first, 1);
        ObjectId third = appendCommits(second, 1);
        ObjectId branchStart = appendCommits(third, 1);
        ObjectId merge = fixture.history.createCommit(Map.of(), third, appendCommits(branchStart, 1));
        fixture.push(UPSTREAM, MAIN, merge);

        ShallowUpdate update = fixture.store
                .open(UPSTREAM)
                .computeShallowUpdate(
                        createRequest(merge, merge, List.of(second, branchStart), new Deepen.ByDepth(1, true)));

        assertThat(update.shallowIds()).containsExactly(first);
        assertThat(update.unshallowIds()).containsExactlyInAnyOrder(second, branchStart);
    }

    @Test
    void fetchDoesNotReadTheHistoryAboveTheBoundary() throws IOException {
        ObjectId boundary = appendCommits(fixture.history.createCommit(Map.of("file", "content")), 1);
        ObjectId have = appendCommits(boundary, 6000);
        ObjectId want = fixture.history.createCommit(Map.of("copy", "content"), have);
        fixture.push(UPSTREAM, MAIN, want);
        AtomicInteger tableCallCount = new AtomicInteger();

        int objectCount = fixture.createHookedStore(tableCallCount::incrementAndGet)
                .open(UPSTREAM)
                .planPack(createRequest(want, have, List.of(boundary), new Deepen.None()))
                .getObjectCount();

        assertThat(objectCount).as("the commit and its tree").isEqualTo(2);
        assertThat(tableCallCount).hasValueLessThan(15);
    }

    private ObjectId appendCommits(ObjectId parent, int commitCount) throws IOException {
        ObjectId tip = parent;
        for (int i = 0; i < commitCount; i++) {
            tip = fixture.history.createCommit(Map.of(), tip);
        }
        return tip;
    }

    private static FetchRequest createRequest(ObjectId want, ObjectId have, List<ObjectId> shallowIds, Deepen deepen) {
        return new FetchRequest(List.of(want), List.of(have), shallowIds, deepen, ObjectFilter.NONE, true, true, false);
    }
}
