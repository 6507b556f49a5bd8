package dev.packtable.system;

import static dev.packtable.system.GitObjects.createBlob;
import static dev.packtable.system.GitObjects.createChain;
import static dev.packtable.system.GitObjects.createCommit;
import static dev.packtable.system.GitObjects.createTag;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The forms of {@code git push}. */
@Tag("both-formats")
class PushTest extends ProtocolTestBase {
    private final List<RawObject> history = createChain("main", 6);

    @Test
    void deletesBranchWithoutPack() {
        pushRefs(Map.of(MAIN, history.get(1), TOPIC, history.get(2)));

        source.run("push", writeUrl, ":" + TOPIC);

        assertThat(source.listRemoteRefs(readUrl))
                .containsExactly(history.get(1).getId() + "\t" + MAIN);
    }

    @Test
    void refusesToDeleteDefaultBranch() throws Exception {
        pushRef(MAIN, history.get(1));

        assertThat(source.execute("push", writeUrl, ":" + MAIN).expectFailure()).contains("remote rejected");
        source.assertMirroredBy(readUrl);
    }

    @Test
    void createsRefWithEmptyPackOnlyToKnownId() throws Exception {
        pushRef(MAIN, history.get(3));
        byte[] emptyPack = new PackBuilder().build();

        assertRefused(wire.createRef("refs/heads/unknown", history.get(4), emptyPack));
        assertAccepted(wire.createRef(TOPIC, history.get(1), emptyPack), TOPIC);

        source.setRef(TOPIC, history.get(1));
        source.assertMirroredBy(readUrl);
    }

    @Test
    void acceptsPushFromShallowCloneOnlyIfHistoryIsComplete() throws Exception {
        pushRef(MAIN, history.get(3));
        source.setRef(MAIN, history.get(5));
        GitClient shallowClone = source.cloneFrom(source.directory().toUri().toString(), "--depth=1");

        assertThat(shallowClone
                        .execute("push", "--force", writeUrl, MAIN + ":" + TOPIC)
                        .expectFailure())
                .contains("remote rejected");

        shallowClone.run("fetch", "--deepen=2");
        shallowClone.run("push", writeUrl, MAIN);
        source.assertMirroredBy(readUrl);
    }

    @Test
    void refusesNonFastForwardUnlessAllowed() throws Exception {
        pushRef(MAIN, history.get(3));
        source.setRef(MAIN, createCommit(createBlob("rewritten"), history.get(1)));

        assertThat(source.execute("push", "--force", writeUrl, MAIN).expectFailure())
                .contains("remote rejected", "non-fast-forward");

        allowForcePush();
        source.run("push", "--force", writeUrl, MAIN);
        assertSurvivesCompaction();
    }

    @Test
    void appliesAtomicPushEntirelyOrNotAtAll() {
        pushRef(MAIN, history.get(3));
        List<String> originalRefs = source.listRefs();
        source.setRefs(Map.of(MAIN, history.get(1), TOPIC, history.get(4)));

        assertThat(source.execute("push", "--atomic", "--force", writeUrl, MAIN, TOPIC)
                        .expectFailure())
                .contains("remote rejected");
        assertThat(source.listRemoteRefs(readUrl)).isEqualTo(originalRefs);

        source.execute("push", "--force", writeUrl, MAIN, TOPIC).expectFailure();
        assertThat(source.listRemoteRefs(readUrl))
                .containsExactly(originalRefs.getFirst(), history.get(4).getId() + "\t" + TOPIC);

        source.setRefs(Map.of(MAIN, history.get(5), TOPIC, history.get(5)));
        source.run("push", "--atomic", writeUrl, MAIN, TOPIC);
        assertThat(source.listRemoteRefs(readUrl)).isEqualTo(source.listRefs());
    }

    @Test
    void mirrorsCreationsUpdatesAndDeletions() throws Exception {
        allowForcePush();
        pushRefs(Map.of(MAIN, history.get(3), TOPIC, history.get(5), "refs/tags/v1", history.get(0)));
        source.run("update-ref", "-d", TOPIC);

        pushRefs(Map.of(
                MAIN,
                history.get(2),
                "refs/tags/v1",
                createTag("v1", history.get(1)),
                "refs/notes/commits",
                createCommit(createBlob("note"))));

        assertSurvivesCompaction();
    }

    @Test
    void honorsForceWithLease() throws Exception {
        allowForcePush();
        pushRef(MAIN, history.get(3));
        source.setRef(MAIN, history.get(1));

        assertThat(source.execute(
                                "push",
                                "--force-with-lease=main:" + history.get(2).getId(),
                                writeUrl,
                                MAIN)
                        .expectFailure())
                .contains("stale info");

        source.run("push", "--force-with-lease=main:" + history.get(3).getId(), writeUrl, MAIN);
        source.assertMirroredBy(readUrl);
    }

    @Test
    void refusesLeaseThatExpiresAfterAdvertisement() throws Exception {
        allowForcePush();
        pushRef(MAIN, history.get(3));
        source.setRef(MAIN, history.get(4));
        Consumer<String> pushConcurrently = body -> {
            if (body.contains(MAIN)) {
                source.run("push", writeUrl, MAIN);
            }
        };

        try (LoadBalancer balancer = new LoadBalancer(List.of(reader), pushConcurrently)) {
            Execution push = source.execute(
                    "push",
                    "--force-with-lease=main:" + history.get(3).getId(),
                    balancer.getGitUrl(repository),
                    history.get(1).getId() + ":" + MAIN);

            assertThat(push.expectFailure()).contains("remote rejected");
        }
        source.assertMirroredBy(readUrl);
    }

    @Test
    void acceptsPushOptions() throws Exception {
        source.setRef(MAIN, history.getLast());

        source.run("push", "--push-option=ci.skip", "--push-option=title=Two words", writeUrl, MAIN);

        source.assertMirroredBy(readUrl);
    }

    /** Over HTTP, stock git compares each refspec with each ref, which takes it minutes at this count. */
    @Test
    void accepts50000RefsAtOnce() throws Exception {
        SortedMap<String, RawObject> targets = new TreeMap<>(Map.of(MAIN, history.getLast()));
        IntStream.range(1, 50_000)
                .forEach(index -> targets.put("refs/tags/v" + index, history.get(index % history.size())));

        WireClient.Response response = wire.post(
                WireClient.RECEIVE_PACK,
                WireClient.encodeRefCreations(targets, "report-status", PackBuilder.buildClosure(history.getLast())));

        assertThat(response.lines()).filteredOn(line -> line.startsWith("ok ")).hasSize(50_000);
        List<String> expectedRefs = targets.entrySet().stream()
                .map(ref -> ref.getValue().getId() + "\t" + ref.getKey())
                .toList();
        assertThat(source.cloneFrom(readUrl, "--mirror").listRefs()).isEqualTo(expectedRefs);
        assertThat(source.listRemoteRefs(reader.getGitUrl(writer.createFork(repository))))
                .isEqualTo(expectedRefs);
    }
}
