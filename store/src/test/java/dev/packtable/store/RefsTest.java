package dev.packtable.store;

import static dev.packtable.store.StoreFixture.FORK;
import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPDATED;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.store.format.ObjectHasher;
import dev.packtable.store.pool.MemberId;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.refs.RefLog;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.table.UnavailableException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RefsTest {
    private StoreFixture fixture;
    private ObjectId base;

    @BeforeEach
    void pushBase(@TempDir Path directory) throws IOException {
        fixture = new StoreFixture(directory);
        base = fixture.history.createCommit(Map.of("a", "a"));
        fixture.push(UPSTREAM, MAIN, base);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "HEAD",
                "refs/tags",
                "refs/heads/a..b",
                "refs/heads/.a",
                "refs/heads/a.lock",
                "refs/a.lock/b",
                "refs/heads/a b",
                "refs/heads/a/",
                "refs/heads/a\n",
                "refs/heads/a@{1}"
            })
    void forbiddenNameIsRejected(String name) throws IOException {
        assertThat(StoreFixture.pushPack(fixture.store.open(UPSTREAM), name, base, null))
                .isEqualTo(new RefResult.Rejected("funny refname"));
    }

    @Test
    void forkSharesALargeSnapshot() throws IOException {
        ObjectId tip = fixture.history.createCommit(Map.of("b", "b"), base);
        byte[] pack = fixture.history.createThinPack(List.of(tip), List.of(base));
        List<RefCommand> commands = IntStream.range(0, 5000)
                .mapToObj(i -> new RefCommand("refs/tags/v" + i, ObjectId.zeroId(), tip))
                .toList();
        assertThat(StoreFixture.pushCommands(fixture.store.open(UPSTREAM), commands, pack))
                .containsOnly(UPDATED);
        int chunkCount = fixture.chunks.getValues().size();

        fixture.store.fork(UPSTREAM, FORK);
        fixture.push(FORK, "refs/tags/v10", ObjectId.zeroId());

        assertThat(fixture.chunks.getValues()).hasSize(chunkCount);
        assertThat(fixture.store.open(FORK).listRefs("refs/tags/", "")).hasSize(4999);
        assertThat(fixture.store.open(UPSTREAM).listRefs("refs/tags/v99", "refs/tags/v997"))
                .extracting(Ref::name)
                .containsExactly("refs/tags/v998", "refs/tags/v999");
    }

    @Test
    void forksShareTheOverlayOfTheirParentAsOneLayer() throws IOException {
        for (int i = 0; i < 29; i++) {
            fixture.push(UPSTREAM, "refs/heads/b" + i, base);
        }
        fixture.store.fork(UPSTREAM, FORK);
        ObjectId tip = fixture.history.createCommit(Map.of("b", "b"), base);
        fixture.push(UPSTREAM, MAIN, tip);
        int chunkCount = fixture.chunks.getValues().size();
        RepositoryName secondFork = new RepositoryName("test/second-fork");

        fixture.store.fork(UPSTREAM, secondFork);

        assertThat(fixture.chunks.getValues()).hasSize(chunkCount);
        List<RepositoryState> states = Stream.of(UPSTREAM, FORK, secondFork)
                .flatMap(name -> RepositoryState.read(fixture.createServices(), fixture.getMemberId(name)).stream())
                .toList();
        assertThat(states).extracting(RepositoryState::getOverlaySize).containsExactly(1, 0, 1);
        assertThat(states.stream()
                        .map(state -> state.getRecord().getSharedRefs())
                        .distinct())
                .hasSize(1);
        assertThat(fixture.store.open(FORK).findRef(MAIN).map(Ref::id)).contains(base);
        assertThat(fixture.store.open(secondFork).listRefs("", ""))
                .hasSize(30)
                .containsExactlyElementsOf(fixture.store.open(UPSTREAM).listRefs("", ""));
    }

    @ParameterizedTest
    @ValueSource(strings = {"refs/pull/1/head", "refs/heads/hidden/a"})
    void forkDoesNotReachPrivateRefs(String ref) throws IOException {
        ObjectId secret = fixture.history.createCommit(Map.of("b", "b"), base);
        fixture.store.updateSettings(
                UPSTREAM,
                _ -> new RepositorySettings(UPSTREAM, "main", false, false, List.of("refs/heads/hidden/"), List.of()));
        fixture.push(UPSTREAM, ref, secret);

        Repository fork = fixture.store.fork(UPSTREAM, FORK);

        assertThat(fork.listRefs("", "")).extracting(Ref::name).containsExactly(MAIN);
        assertThat(fork.findReachable(List.of(base, secret))).containsExactly(base);
    }

    @Test
    void automaticMaintenanceKeepsRefsLogAndObjects() throws IOException {
        Random random = new Random(1);
        List<String> expectedLog = new ArrayList<>(List.of(MAIN));
        StoreServices services = fixture.createServices();
        try (RepositoryStore store = fixture.createStore(fixture.tables, true, ObjectHasher.DEFAULT)) {
            MemberId id = fixture.getMemberId(UPSTREAM);
            ObjectId tip = base;
            for (int i = 0; i < 200; i++) {
                ObjectId parent = tip;
                tip = fixture.history.createRandomCommit(random, parent);
                expectedLog.add("refs/heads/b" + i % 150);
                byte[] pack = fixture.history.createThinPack(List.of(tip), List.of(parent));
                assertThat(StoreFixture.pushPack(store.open(UPSTREAM), expectedLog.getLast(), tip, pack))
                        .isEqualTo(UPDATED);
                if (i % 30 == 0) {
                    RefLog.read(RepositoryState.read(services, id).orElseThrow())
                            .archiveCells(services);
                }
            }
            Awaitility.await()
                    .until(() -> store.open(UPSTREAM).getPoolStatistics().segmentCount() < 64
                            && RepositoryState.read(services, id).orElseThrow().getOverlaySize() < 100);
        }
        fixture.assertCloneIsExact(UPSTREAM);
        assertThat(fixture.store.open(UPSTREAM).listRefs("", "")).hasSize(151);
        assertThat(readLoggedRefNames(UPSTREAM)).isEqualTo(expectedLog);
    }

    @Test
    void pushToAnOldNameFailsAfterARename() {
        Repository beforeRename = fixture.store.open(UPSTREAM);
        fixture.store.updateSettings(UPSTREAM, _ -> RepositorySettings.createDefault(FORK));

        assertThatThrownBy(() -> StoreFixture.pushPack(beforeRename, "refs/heads/late", base, null))
                .isInstanceOf(UnavailableException.class);
        assertThat(fixture.store.open(FORK).findRef("refs/heads/late")).isEmpty();
    }

    @Test
    void creationIsRejectedWithTheDeletionThatItNeeds() throws IOException {
        fixture.push(UPSTREAM, "refs/heads/release/1", base);
        List<RefCommand> commands = List.of(
                new RefCommand("refs/heads/release/1", base, ObjectId.zeroId()),
                new RefCommand("refs/heads/release", ObjectId.zeroId(), base));
        PushRequest request = new PushRequest(
                commands, false, /* isAdmin= */ true, _ -> Map.of("refs/heads/release/1", "protected"), "test");
        assertThat(fixture.store.open(UPSTREAM).push(request, null, ProgressListener.NONE))
                .hasSize(2)
                .doesNotContain(UPDATED);
    }

    @Test
    void detachKeepsRefsSettingsAndLog() throws IOException {
        fixture.store.fork(UPSTREAM, FORK);
        RepositorySettings settings = fixture.store.open(UPSTREAM).getSettings();

        fixture.runMaintenance(UPSTREAM, MaintenanceTask.DETACH);
        fixture.push(UPSTREAM, "refs/heads/next", base);

        Repository detached = fixture.createColdStore().open(UPSTREAM);
        assertThat(detached.getPoolStatistics().id())
                .isNotEqualTo(fixture.store.open(FORK).getPoolStatistics().id());
        assertThat(detached.getSettings()).isEqualTo(settings);
        assertThat(readLoggedRefNames(UPSTREAM)).containsExactly(MAIN, "refs/heads/next");
        fixture.assertCloneIsExact(detached);
    }

    private List<String> readLoggedRefNames(RepositoryName name) {
        Repository repository = fixture.store.open(name);
        List<String> names = new ArrayList<>();
        for (var page = repository.readRefLog(0, 7, _ -> {});
                !page.isEmpty();
                page = repository.readRefLog(page.getLast().sequence(), 7, _ -> {})) {
            page.forEach(entry -> names.add(entry.commands().getFirst().name()));
        }
        return names;
    }
}
