package dev.packtable.store;

import static dev.packtable.store.Event.Type.CREATE;
import static dev.packtable.store.Event.Type.DELETE;
import static dev.packtable.store.Event.Type.REF_UPDATE;
import static dev.packtable.store.Event.Type.UPDATE;
import static dev.packtable.store.StoreFixture.FORK;
import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPDATED;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import dev.packtable.store.pool.MemberId;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolMetadata;
import dev.packtable.store.proto.EventSource;
import dev.packtable.store.refs.EventMarks;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.table.ClusterVersion;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.VersionedCell;
import dev.packtable.table.memory.InMemoryMetadataTable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(ints = {3, 4})
final class EventFeedTest {
    private static final String STAGING_NAME =
            "_import/00000000-0000-3000-8000-000000000000.00000000-0000-4000-8000-000000000000";
    private static final RepositoryName RENAMED = new RepositoryName("test/renamed");

    @Parameter
    int clusterVersion;

    private StoreFixture fixture;
    private ObjectId tip;
    private String cursor = "";

    @BeforeEach
    void pushRoot(@TempDir Path directory) throws IOException {
        fixture = new StoreFixture(directory);
        setClusterVersion(clusterVersion);
        tip = fixture.history.createCommit(Map.of("file", "content"));
        fixture.push(UPSTREAM, MAIN, tip);
        assertThat(readNewEvents()).extracting(Event::type).containsExactly(CREATE, REF_UPDATE);
    }

    @Test
    void endCursorFollowsChangesThatNobodyHasRead() throws IOException {
        for (int index = 0; index < 700; index++) {
            fixture.store.fork(UPSTREAM, new RepositoryName("test/fork-" + index));
        }
        EventPage end;
        do {
            end = fixture.store.readEvents(EventPage.END_CURSOR, 100);
            assertThat(end.events()).isEmpty();
        } while (end.hasMore());
        createTags(fixture.store, UPSTREAM, "later", 1);

        assertThat(fixture.store.readEvents(end.nextCursor(), 100).events())
                .extracting(Event::type)
                .containsExactly(REF_UPDATE);
        assertThat(readNewEvents()).as("the events of an earlier cursor").hasSize(701);
    }

    @Test
    void keepsChangesThatAreErasedBeforeAnyRead() throws IOException {
        String id = fixture.store.fork(UPSTREAM, FORK).getId();
        createTags(fixture.store, FORK, "cleared", 1);
        fixture.store.open(FORK).clearRefLog();
        rename(fixture.store, FORK, RENAMED);
        rename(fixture.store, RENAMED, FORK);
        createTags(fixture.store, FORK, "detached", 1);
        fixture.runMaintenance(FORK, MaintenanceTask.DETACH);
        createTags(fixture.store, FORK, "deleted", 1);
        fixture.store.delete(FORK);
        fixture.store.create(RepositorySettings.createDefault(FORK), ObjectFormat.SHA_1, id);

        assertThat(readNewEvents())
                .allMatch(event -> event.repositoryId().equals(id))
                .extracting(Event::type)
                .containsExactly(CREATE, REF_UPDATE, UPDATE, UPDATE, REF_UPDATE, REF_UPDATE, DELETE, CREATE);
    }

    @Test
    void slowPushDoesNotHideARenamedAndDetachedRepository() {
        boolean hasMoreSteps = true;
        for (int step = 0; hasMoreSteps; step++) {
            fixture.store.fork(UPSTREAM, FORK);
            readNewEvents();
            try (var push = new PausedOperation(fixture, step, store -> createTags(store, FORK, "slow", 1))) {
                hasMoreSteps = push.wasPaused();
                if (fixture.store.open(FORK).readRefLog(0, 1, _ -> {}).isEmpty()) {
                    push.kill();
                } else {
                    rename(fixture.store, FORK, RENAMED);
                    push.finish();
                    fixture.runMaintenance(RENAMED, MaintenanceTask.DETACH);
                    assertThat(readNewEvents()).extracting(Event::type).containsExactly(REF_UPDATE, UPDATE);
                    rename(fixture.store, RENAMED, FORK);
                }
            }
            fixture.store.delete(FORK);
        }
    }

    @Test
    void omitsRefUpdatesOfStagingRepository() throws IOException {
        RepositoryName staging = new RepositoryName(STAGING_NAME);
        fixture.store.fork(UPSTREAM, staging);
        createTags(fixture.store, staging, "imported", 1);
        rename(fixture.store, staging, FORK);
        createTags(fixture.store, FORK, "pushed", 1);

        assertThat(readNewEvents()).extracting(Event::type).containsExactly(CREATE, UPDATE, REF_UPDATE);
    }

    @Test
    void publishesRefUpdatesOfUsersRepositoryOfTheStagingOwner() throws IOException {
        RepositoryName name = new RepositoryName("_import/mine");
        fixture.store.fork(UPSTREAM, name);
        createTags(fixture.store, name, "pushed", 1);

        assertThat(readNewEvents()).extracting(Event::type).containsExactly(CREATE, REF_UPDATE);
    }

    @Test
    void splitsPushThatExceedsOneWrite() throws IOException {
        List<RefCommand> commands = createTags(fixture.store, UPSTREAM, "x".repeat(200), 5_000);

        assertThat(readNewEvents().stream()
                        .flatMap(event -> event.commands().stream())
                        .toList())
                .isEqualTo(commands);
    }

    @Test
    void pushLargerThanItsShardExpiresNoCurrentCursor() throws IOException {
        createTags(fixture.store, UPSTREAM, ("x".repeat(199) + "/").repeat(10) + "x", 19_200);

        assertThat(fixture.store.readEvents(cursor, 1).events()).hasSize(1);
        // A reader that does not advance must not cause further events to be appended.
        for (int i = 0; i < 80; i++) {
            assertThat(fixture.store.readEvents(cursor, 1).events()).hasSize(1);
        }
    }

    @Test
    void pushAfterOneThatSpansBatchesHasAllItsUpdates() throws IOException {
        String prefix = ("x".repeat(199) + "/").repeat(10) + "x";
        int largeCount = MetadataTable.MAX_WRITE_BYTES / prefix.length();
        List<RefCommand> expected = new ArrayList<>(createTags(fixture.store, UPSTREAM, prefix, largeCount));
        expected.addAll(createTags(fixture.store, UPSTREAM, "later", 2));

        assertThat(readNewEvents().stream()
                        .flatMap(event -> event.commands().stream())
                        .collect(Collectors.toSet()))
                .hasSameSizeAs(expected)
                .contains(expected.getLast());
    }

    @Test
    void publishesMoreRepositoriesThanOneReadClaims() {
        List<RepositoryName> names = IntStream.range(0, 600)
                .mapToObj(i -> new RepositoryName("test/" + i))
                .toList();
        names.forEach(name -> fixture.store.create(RepositorySettings.createDefault(name)));

        assertThat(readNewEvents()).extracting(Event::name).containsExactlyInAnyOrderElementsOf(names);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stalledOrKilledReaderLosesNoEvent(boolean isKilled) throws IOException {
        for (int step = 0; ; step++) {
            List<RefCommand> first = createTags(fixture.store, UPSTREAM, "a" + step, 1);
            try (var reader = new PausedOperation(fixture, step, store -> store.readEvents(cursor, 1))) {
                List<RefCommand> second = createTags(fixture.store, UPSTREAM, "b" + step, 1);
                if (isKilled) {
                    reader.kill();
                } else {
                    reader.finish();
                }

                assertThat(readNewEvents()).extracting(Event::commands).isEqualTo(List.of(first, second));
                if (!reader.wasPaused()) {
                    return;
                }
            }
        }
    }

    @Test
    void pushThatRacesRenameAndDeletionIsPublished() throws IOException {
        for (int step = 0; ; step++) {
            fixture.store.fork(UPSTREAM, FORK);
            try (var deletion = new PausedOperation(fixture, step, store -> {
                rename(store, FORK, RENAMED);
                store.delete(RENAMED);
            })) {
                List<RefCommand> acknowledged = new ArrayList<>();
                for (Repository repository : fixture.store.list("test/", "", 10)) {
                    if (!repository.getSettings().name().equals(UPSTREAM)) {
                        acknowledged.addAll(createTags(
                                fixture.store, repository.getSettings().name(), "racing", 1));
                    }
                }
                deletion.finish();

                List<Event> events = readNewEvents();
                assertThat(events).flatMap(Event::commands).isEqualTo(acknowledged);
                assertThat(events)
                        .extracting(Event::type)
                        .startsWith(CREATE)
                        .contains(UPDATE)
                        .endsWith(DELETE);
                if (!deletion.wasPaused()) {
                    return;
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {STAGING_NAME, "test/fork"})
    void stalledReaderGivesAPushTheNameThatItHad(String formerName) throws IOException {
        boolean hasMoreSteps = true;
        for (int step = 0; hasMoreSteps; step++) {
            fixture.store.fork(UPSTREAM, new RepositoryName(formerName));
            readNewEvents();
            // This leaves a mark without an event, so that the next rename does not advance the progress.
            fixture.store.updateSettings(new RepositoryName(formerName), settings -> settings);
            try (var reader = new PausedOperation(fixture, step, store -> store.readEvents(cursor, 1))) {
                hasMoreSteps = reader.wasPaused();
                rename(fixture.store, new RepositoryName(formerName), RENAMED);
                createTags(fixture.store, RENAMED, "pushed", 1);
                reader.finish();
            }

            assertThat(readNewEvents())
                    .extracting(Event::type, Event::name)
                    .containsExactly(tuple(UPDATE, RENAMED), tuple(REF_UPDATE, RENAMED));
            fixture.store.delete(RENAMED);
        }
    }

    @Test
    void pushThatOvertakesARenamePrecedesItsEvent() throws IOException {
        for (int step = 0; ; step++) {
            fixture.store.fork(UPSTREAM, FORK);
            readNewEvents();
            try (var renaming = new PausedOperation(fixture, step, store -> rename(store, FORK, RENAMED))) {
                if (!hasRepository(FORK)) {
                    renaming.finish();
                    return;
                }
                createTags(fixture.store, FORK, "before", 1);
                renaming.finish();
            }
            createTags(fixture.store, RENAMED, "after", 1);
            fixture.runMaintenance(RENAMED, MaintenanceTask.DETACH);

            assertThat(readNewEvents())
                    .extracting(Event::type, Event::name)
                    .containsExactly(tuple(REF_UPDATE, FORK), tuple(UPDATE, RENAMED), tuple(REF_UPDATE, RENAMED));
            fixture.store.delete(RENAMED);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletionPrecedesTheRestoreOfItsId(boolean isKilled) {
        String id = fixture.store.create(RepositorySettings.createDefault(FORK)).getId();
        readNewEvents();
        boolean hasMoreSteps = true;
        for (int step = 0; hasMoreSteps; step++) {
            try (var deletion = new PausedOperation(fixture, step, store -> store.delete(FORK))) {
                hasMoreSteps = deletion.wasPaused();
                if (hasRepository(FORK)) {
                    deletion.kill();
                    continue;
                }
                fixture.store.create(RepositorySettings.createDefault(RENAMED), ObjectFormat.SHA_1, id);
                rename(fixture.store, RENAMED, FORK);
                if (isKilled) {
                    deletion.kill();
                } else {
                    deletion.finish();
                }
            }

            assertThat(readNewEvents()).extracting(Event::type).containsExactly(DELETE, CREATE, UPDATE);
        }
    }

    @Test
    void pushOfAKilledFrontEndHasAnEvent() {
        boolean hasMoreSteps = true;
        for (int step = 0; hasMoreSteps; step++) {
            String prefix = "step" + step;
            try (var push = new PausedOperation(fixture, step, store -> createTags(store, UPSTREAM, prefix, 1))) {
                hasMoreSteps = push.wasPaused();
                push.kill();
            }

            boolean isApplied = fixture.store
                    .open(UPSTREAM)
                    .findRef("refs/tags/" + prefix + "-0")
                    .isPresent();
            assertThat(readNewEvents()).hasSize(isApplied ? 1 : 0);
        }
    }

    @Test
    void cursorAndUnreadChangesSurviveFinalizationAtAnyStepOfAPush() throws IOException {
        boolean hasMoreSteps = true;
        for (int step = 0; hasMoreSteps; step++) {
            setClusterVersion(clusterVersion);
            fixture.store.fork(UPSTREAM, FORK);
            String prefix = "step" + step;
            try (var push = new PausedOperation(fixture, step, store -> createTags(store, UPSTREAM, prefix, 1))) {
                hasMoreSteps = push.wasPaused();
                createTags(fixture.store, FORK, "before", 1);
                setClusterVersion(ClusterVersion.V4.getNumber());
                push.finish();
            }
            fixture.store.delete(FORK);

            List<Event> events = readNewEvents();
            assertThat(events)
                    .filteredOn(Event::name, UPSTREAM)
                    .extracting(Event::type)
                    .containsExactly(REF_UPDATE);
            assertThat(events)
                    .filteredOn(Event::name, FORK)
                    .extracting(Event::type)
                    .containsExactly(CREATE, REF_UPDATE, DELETE);
        }
    }

    @Test
    void defaultBranchThatAPushChoosesFollowsThatPush() throws IOException {
        fixture.store.create(new RepositorySettings(FORK, null, false, false, List.of(), List.of()));
        readNewEvents();
        fixture.push(FORK, "refs/tags/first", tip);
        fixture.push(FORK, "refs/heads/trunk", tip);
        fixture.push(FORK, "refs/tags/last", tip);

        assertThat(readNewEvents()).extracting(Event::type).containsExactly(REF_UPDATE, REF_UPDATE, UPDATE, REF_UPDATE);
    }

    @Test
    void oldRepositoryKeepsItsCursorsAndReplaysNoHistory() throws IOException {
        fixture.store.fork(UPSTREAM, FORK);
        createTags(fixture.store, FORK, "old", 1);
        MemberId id = fixture.getMemberId(FORK);
        PoolMetadata metadata = new PoolMetadata(fixture.tables.metadata());
        VersionedCell record = metadata.read(id.pool(), PoolCell.REPOSITORY.createQuery(id.member()))
                .listAll()
                .getFirst();
        VersionedCell entry = metadata.read(id.pool(), PoolCell.REF_LOG.createQuery(id.member()))
                .listAll()
                .getFirst();
        metadata.write(
                id.pool(),
                List.of(),
                List.of(
                        new Mutation.Put(
                                record.key(),
                                PoolCell.REPOSITORY.decode(record).toBuilder()
                                        .clearHasPublicIdSinceCreation()
                                        .build()
                                        .toByteString()),
                        new Mutation.Put(
                                entry.key(),
                                PoolCell.REF_LOG.decode(entry).toBuilder()
                                        .clearIsForEventFeed()
                                        .build()
                                        .toByteString())));
        long sequence =
                fixture.store.open(FORK).readRefLog(0, 1, _ -> {}).getFirst().sequence();
        assertThat(readNewEvents()).isEmpty();

        createTags(fixture.store, UPSTREAM, "other", 1);
        createTags(fixture.store, FORK, "new", 1);

        assertThat(readNewEvents()).extracting(Event::type).containsExactly(REF_UPDATE, REF_UPDATE);
        assertThat(fixture.store.open(FORK).acceptsBareSequence(sequence, _ -> {}))
                .isTrue();
        assertThat(fixture.store.open(FORK).acceptsBareSequence(sequence + 1, _ -> {}))
                .isFalse();
    }

    private List<RefCommand> createTags(RepositoryStore store, RepositoryName name, String prefix, int count)
            throws IOException {
        List<RefCommand> commands = IntStream.range(0, count)
                .mapToObj(i -> new RefCommand("refs/tags/" + prefix + "-" + i, ObjectId.zeroId(), tip))
                .toList();
        assertThat(StoreFixture.pushCommands(store.open(name), commands, null)).containsOnly(UPDATED);
        return commands;
    }

    private void setClusterVersion(int version) {
        ((InMemoryMetadataTable) fixture.tables.metadata()).setClusterVersion(version);
    }

    private boolean hasRepository(RepositoryName name) {
        return !fixture.store.list(name.value(), "", 1).isEmpty();
    }

    private static void rename(RepositoryStore store, RepositoryName name, RepositoryName newName) {
        store.updateSettings(name, _ -> RepositorySettings.createDefault(newName));
    }

    /** Cluster version 2 put a mark into the repository's shard under "m", and a reader moved it to "c" to publish it. */
    @ParameterizedTest
    @ValueSource(strings = {"m", "c"})
    void markOfClusterVersion2IsPublishedOnce(String keyPrefix) throws IOException {
        createTags(fixture.store, UPSTREAM, "unread", 1);
        var metadata = (InMemoryMetadataTable) fixture.tables.metadata();
        metadata.deletePartitions("tablet_outbox/");
        assertThat(readNewEvents()).isEmpty();
        EventSource source =
                EventMarks.describeSource(RepositoryState.read(fixture.createServices(), fixture.getMemberId(UPSTREAM))
                        .orElseThrow());
        ByteString partition = ByteString.copyFromUtf8(
                "event_feed/" + Math.floorMod(source.getRepositoryId().hashCode(), 16));
        ByteString key = ByteString.copyFromUtf8(keyPrefix + "digest");
        metadata.write(partition, List.of(), List.of(new Mutation.Put(key, source.toByteString())));

        assertThat(readNewEvents()).extracting(Event::type).containsExactly(REF_UPDATE);

        assertThat(metadata.readCell(partition, key)).isEmpty();
    }

    private List<Event> readNewEvents() {
        List<Event> events = new ArrayList<>();
        for (EventPage page = fixture.store.readEvents(cursor, 100);
                !page.events().isEmpty();
                page = fixture.store.readEvents(cursor, 100)) {
            events.addAll(page.events());
            cursor = page.nextCursor();
        }
        return events;
    }
}
