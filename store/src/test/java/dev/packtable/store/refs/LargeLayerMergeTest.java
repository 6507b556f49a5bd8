package dev.packtable.store.refs;

import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPDATED;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.ObjectId;
import dev.packtable.store.RefCommand;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.StoredValue;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeLayerMergeTest {
    private static final int LARGE_REF_COUNT = 9000;
    private static final int REF_COUNT = 1 + 2 * LARGE_REF_COUNT;

    private StoreFixture fixture;
    private StoreServices services;
    private ObjectId tip;

    /** A merge of the overlay after which the merge of the two layers is due. */
    private StagedRefs published;

    @BeforeEach
    void createTwoLargeLayers(@TempDir Path directory) throws IOException {
        fixture = new StoreFixture(directory);
        services = fixture.createServices();
        tip = fixture.history.createCommit(Map.of("a", "a"));
        fixture.push(UPSTREAM, MAIN, tip);
        pushTags("old/", LARGE_REF_COUNT + 1);
        fixture.push(UPSTREAM, "refs/tags/old/0", ObjectId.zeroId());
        RepositoryState state = readState();
        PoolWrite write = state.startWrite();
        for (int i = 0; i < LARGE_REF_COUNT; i++) {
            write.put(
                    RepositoryState.getRefKey(state.getId(), "refs/tags/new/" + i),
                    state.getRefs().find(MAIN).orElseThrow().record().toByteString());
        }
        assertThat(write.tryCommit()).isTrue();
        published = mergeOverlay();
        assertThat(listLayers()).hasSize(2);
    }

    @Test
    void mergeKeepsLayersAndOverlayCellsThatCameMeanwhile() throws IOException {
        fixture.push(UPSTREAM, "refs/tags/new/1", ObjectId.zeroId());
        mergeOverlay();
        fixture.push(UPSTREAM, "refs/tags/old/1", ObjectId.zeroId());
        StoredValue newest = listLayers().getFirst();
        List<RefEntry> expected = readState().getRefs().listAll().toList();

        LargeLayerMerge.mergeIfDue(services, published);

        assertThat(listLayers()).hasSize(2).startsWith(newest);
        assertThat(RefLayer.readAll(
                                readState().getLoader(), readState().getRecord().getSharedRefs())
                        .getLast()
                        .getSize())
                .isEqualTo(REF_COUNT);
        assertThat(readState().getRefs().listAll().toList())
                .hasSize(REF_COUNT - 2)
                .isEqualTo(expected);
    }

    @Test
    void mergeIsDiscardedIfAPushHasAbsorbedItsInput() throws IOException {
        pushTags("bulk/", LARGE_REF_COUNT);
        List<StoredValue> expected = listLayers();

        LargeLayerMerge.mergeIfDue(services, published);

        assertThat(listLayers()).isEqualTo(expected);
    }

    @Test
    void mergeIsDiscardedBelowTheWriteFloor() {
        RepositoryState state = readState();
        assertThat(state.startWrite()
                        .putControl(state.getLoader().getManifest().getControl().toBuilder()
                                .setWriteFloor(state.getLoader().getManifest().getVersion()))
                        .tryCommit())
                .isTrue();

        LargeLayerMerge.mergeIfDue(services, published);

        assertThat(listLayers()).hasSize(2);
    }

    private void pushTags(String prefix, int tagCount) throws IOException {
        List<RefCommand> commands = IntStream.range(0, tagCount)
                .mapToObj(i -> new RefCommand("refs/tags/" + prefix + i, ObjectId.zeroId(), tip))
                .toList();
        assertThat(StoreFixture.pushCommands(fixture.store.open(UPSTREAM), commands, null))
                .containsOnly(UPDATED);
    }

    private StagedRefs mergeOverlay() {
        StagedRefs staged = StagedRefs.writeOverlay(services, readState());
        assertThat(staged.addTo(staged.base().startWrite()).tryCommit()).isTrue();
        return staged;
    }

    private List<StoredValue> listLayers() {
        return readState().getRecord().getSharedRefs().getLayersList();
    }

    private RepositoryState readState() {
        return RepositoryState.read(services, fixture.getMemberId(UPSTREAM)).orElseThrow();
    }
}
