package dev.packtable.frontend;

import static dev.packtable.frontend.TestFrontend.ADMIN_TOKEN;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import dev.packtable.frontend.access.Grant;
import dev.packtable.frontend.access.Permission;
import dev.packtable.frontend.access.TokenSigner;
import dev.packtable.frontend.admission.AdmissionLimits;
import dev.packtable.table.KeyRange;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.UnknownOutcomeException;
import dev.packtable.table.memory.InMemoryMetadataTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits and merges with {@code on_current_tip}. */
@Tag("both-formats")
final class CurrentTipApiTest extends FrontendTestBase {
    private static final String COMMON_FIELDS =
            "'ref':'refs/heads/main','on_current_tip':true,'message':'m','author':{'name':'A','email':'a@example.com'}";

    private final AtomicInteger chainCount = new AtomicInteger();
    private String baseId;

    @BeforeEach
    void pushBase() throws Exception {
        frontend.admission = new AdmissionLimits(2_048, 256, 1_024, 1_024, 16_384, /* maxRequestBytes= */ 4 << 20);
        baseId = startWithOneCommit();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void queuedCallsFormOneHistoryWithALogEntryEach(int clusterVersion) throws Exception {
        ((InMemoryMetadataTable) frontend.metadata).setClusterVersion(clusterVersion);

        List<TestFrontend.Response> responses = sendQueued(IntStream.range(0, 20)
                .mapToObj(i -> createCommit(frontend, "user" + i, "f" + i))
                .toList());

        List<JsonNode> log = assertLogMatches(responses);
        assertThat(log).hasSize(20);
        for (int i = 0; i < responses.size(); i++) {
            String commitId = responses
                    .get(i)
                    .assertStatus(201)
                    .getJson()
                    .get("commit_id")
                    .asText();
            assertThat(log)
                    .filteredOn(entry -> entry.at("/updates/0/new_id").asText().equals(commitId))
                    .extracting(entry -> entry.get("subject").asText())
                    .containsExactly("user" + i);
        }
        assertThat(chainCount.get() > 0).isEqualTo(clusterVersion == 4);
        assertThat(runScript(
                        "git pull -q " + frontend.getGitUrl() + " main; git fsck --strict; git ls-files 'f*' | wc -l"))
                .isEqualTo("20");
    }

    @Test
    void eachQueuedCallGetsItsOwnAnswer() throws Exception {
        List<TestFrontend.Response> responses = sendQueued(List.of(
                createCommit(frontend, "first", "a"),
                createCommit(frontend, "valid", "b"),
                createCommit(frontend, "refused-by-the-store", ".git/config"),
                createCommit(frontend, "valid", "c"),
                createCommit(frontend, "below-a-file", "README/x"),
                createCommit(frontend, "valid", "d")));

        assertThat(responses)
                .extracting(TestFrontend.Response::getStatus)
                .containsExactly(201, 201, 400, 201, 400, 201);
        assertThat(assertLogMatches(responses)).hasSize(4);
    }

    /** The last call creates trees, on the leader's memory account, until that is exhausted. */
    @Test
    void followerThatExceedsTheMemoryLimitDoesNotFailItsLeader() throws Exception {
        String changes = IntStream.range(0, 1_000)
                .mapToObj(i -> "{'path':'%d%s','content_base64':''}".formatted(i, "/d".repeat(200)))
                .collect(Collectors.joining(","));

        List<TestFrontend.Response> responses = sendQueued(List.of(
                createCommit(frontend, "first", "a"),
                createCommit(frontend, "leader", "b"),
                () -> frontend.callApi(
                        "POST", APP + "/-/commits", "{%s,'changes':[%s]}".formatted(COMMON_FIELDS, changes))));

        assertThat(responses).extracting(TestFrontend.Response::getStatus).containsExactly(201, 201, 413);
        assertThat(assertLogMatches(responses)).hasSize(2);
    }

    @Test
    void writerCannotFollowAnAdminOntoAProtectedRef() throws Exception {
        frontend.callApi("PATCH", APP, "{'protected_ref_prefixes':['refs/heads/main']}")
                .assertStatus(200);
        Callable<TestFrontend.Response> byAdmin =
                () -> frontend.callApi("POST", APP + "/-/commits", createCommitBody("a"));

        List<TestFrontend.Response> responses =
                sendQueued(List.of(byAdmin, byAdmin, createCommit(frontend, "writer", "b"), byAdmin));

        assertThat(responses).extracting(TestFrontend.Response::getStatus).containsExactly(201, 201, 409, 201);
        assertThat(assertLogMatches(responses)).hasSize(3);
    }

    /** {@code child} continues {@code one}, so its merge base is a commit that only the unpublished merge of that reaches. */
    @Test
    void queuedMergesSeeEachOther() throws Exception {
        runScript("""
                add() { git checkout -qb $1 $2; echo $1 > $3; git add -A; git commit -qm $1; }
                add one main x; add child one x; add rival main x; add squashed main y; add rebased main z
                """);
        pushAll();

        List<TestFrontend.Response> responses = sendQueued(List.of(
                createCommit(frontend, "first", "a"),
                createMerge("merge", "one"),
                createMerge("merge", "child"),
                createMerge("merge", "one"),
                createMerge("squash", "squashed"),
                createMerge("merge", "rival"),
                createMerge("rebase", "rebased")));

        assertThat(responses)
                .extracting(TestFrontend.Response::getStatus)
                .containsExactly(201, 200, 200, 200, 200, 409, 200);
        JsonNode repeated = responses.get(3).getJson();
        assertThat(repeated.get("commit_id")).isEqualTo(repeated.get("old_id"));
        assertThat(responses.get(5).getJson().at("/conflicts/0").asText()).isEqualTo("x");
        assertThat(assertLogMatches(responses)).hasSize(5);
        assertThat(chainCount).hasPositiveValue();
        assertThat(runScript("git checkout -q main; git pull -q " + frontend.getGitUrl() + " main; cat x y z"))
                .isEqualTo("child\nsquashed\nrebased");
    }

    @Test
    void unknownOutcomeOfAChainIsNotRetried() throws Exception {
        frontend.storeMetadataInterceptor.injectFailure("writeBatch", new UnknownOutcomeException("injected", null));

        List<TestFrontend.Response> responses = sendQueued(IntStream.range(0, 4)
                .mapToObj(i -> createCommit(frontend, "user", "f" + i))
                .toList());

        assertThat(responses.subList(1, 4)).allMatch(response -> response.getStatus() >= 500);
        assertThat(chainCount).hasValue(1);
        assertThat(assertLogMatches(responses)).hasSize(1);
    }

    @Test
    void frontEndsTakeTurns() throws Exception {
        try (TestFrontend other = new TestFrontend();
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            other.metadata = frontend.metadata;
            other.chunks = frontend.chunks;
            other.objectIndex = frontend.objectIndex;
            other.admission = frontend.admission;
            other.start(directory);

            List<TestFrontend.Response> responses = new ArrayList<>();
            for (Future<TestFrontend.Response> response : threads.invokeAll(IntStream.range(0, 24)
                    .mapToObj(i -> createCommit(i % 2 == 0 ? frontend : other, "user", "f" + i))
                    .toList())) {
                responses.add(response.get().assertStatus(201));
            }

            assertThat(assertLogMatches(responses)).hasSize(24);
            assertThat(countLockCells()).isZero();
        }
    }

    @Test
    void lockOfAFailedFrontEndExpires() throws Exception {
        String name = frontend.callApi("GET", APP, "").getJson().get("id").asText()
                + '/'
                + UUID.nameUUIDFromBytes(
                        ByteString.copyFromUtf8("refs/heads/main").toByteArray())
                + '/';
        frontend.metadata.write(
                ByteString.copyFromUtf8("ref_lock/" + Math.floorMod(name.hashCode(), 16)),
                List.of(),
                List.of(new Mutation.Put(ByteString.copyFromUtf8(name + "failed"), ByteString.EMPTY)));

        createCommit(frontend, "user", "a").call().assertStatus(201);

        assertThat(countLockCells()).isZero();
    }

    @Test
    void absentRefIsCreatedByACommitButNotByAMerge() throws Exception {
        String fields = COMMON_FIELDS.replace("main", "new");
        frontend.callApi("POST", APP + "/-/merge", "{" + fields + ",'revision':'main'}")
                .assertStatus(400);

        JsonNode result = frontend.callApi(
                        "POST", APP + "/-/commits", createCommitBody("a").replace("main", "new"))
                .assertStatus(201)
                .getJson();

        assertThat(result.get("old_id").asText()).isEqualTo(ZERO_ID);
    }

    @Test
    void dryRunAnswersTheTipAndOldIdIsRefused() throws Exception {
        String body = "{" + COMMON_FIELDS + ",'revision':'main',";
        assertThat(frontend.callApi("POST", APP + "/-/merge", body + "'dry_run':true}")
                        .getJson()
                        .get("old_id")
                        .asText())
                .isEqualTo(baseId);
        frontend.callApi("POST", APP + "/-/merge", body + "'old_id':'" + baseId + "'}")
                .assertStatus(400);
    }

    private int countLockCells() {
        return IntStream.range(0, 16)
                .map(i -> frontend.metadata
                        .read(ByteString.copyFromUtf8("ref_lock/" + i), List.of(RangeQuery.ofRange(KeyRange.ALL)))
                        .cells()
                        .getFirst()
                        .size())
                .sum();
    }

    /** Expects the log of {@code main} to be one chain of exactly the changes that {@code responses} acknowledge, and returns it. */
    private List<JsonNode> assertLogMatches(List<TestFrontend.Response> responses) throws Exception {
        List<JsonNode> log = read("ref-log")
                .getJson()
                .get("entries")
                .valueStream()
                .filter(entry -> entry.at("/updates/0/name").asText().equals("refs/heads/main"))
                .skip(1)
                .toList();
        List<Map.Entry<String, String>> loggedChanges = new ArrayList<>();
        String tipId = baseId;
        for (JsonNode entry : log) {
            assertThat(entry.at("/updates/0/old_id").asText()).isEqualTo(tipId);
            loggedChanges.add(Map.entry(tipId, entry.at("/updates/0/new_id").asText()));
            tipId = loggedChanges.getLast().getValue();
        }
        assertThat(read("commit?revision=main").getJson().get("id").asText()).isEqualTo(tipId);

        List<Map.Entry<String, String>> acknowledgedChanges = new ArrayList<>();
        for (TestFrontend.Response response : responses) {
            JsonNode result = response.getJson();
            if (response.getStatus() < 300 && !result.get("old_id").equals(result.get("commit_id"))) {
                acknowledgedChanges.add(Map.entry(
                        result.get("old_id").asText(), result.get("commit_id").asText()));
                assertThat(read("commit?revision=" + result.get("commit_id").asText())
                                .getJson()
                                .at("/parent_ids/0"))
                        .isEqualTo(result.get("old_id"));
            }
        }
        assertThat(loggedChanges).containsExactlyInAnyOrderElementsOf(acknowledgedChanges);
        return log;
    }

    /** Holds back the first call's commit until all others are queued behind it, in order. */
    private List<TestFrontend.Response> sendQueued(List<Callable<TestFrontend.Response>> calls) throws Exception {
        CompletableFuture<Boolean> release = new CompletableFuture<>();
        AtomicBoolean isHeld = new AtomicBoolean();
        frontend.storeMetadataInterceptor.argumentListener = arguments -> {
            if (arguments.length >= 3
                    && arguments[2] instanceof List<?> mutations
                    && mutations.stream().anyMatch(Mutation.PutInOutbox.class::isInstance)) {
                chainCount.addAndGet(arguments.length == 4 ? 1 : 0);
                isHeld.set(true);
                var _ = release.join();
            }
        };
        List<Future<TestFrontend.Response>> pending = new ArrayList<>();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            try {
                for (Callable<TestFrontend.Response> call : calls) {
                    pending.add(threads.submit(call));
                    waitUntil(
                            () -> isHeld.get() && frontend.readGauge("packtable.api.queued.commits") == pending.size());
                }
            } finally {
                release.complete(true);
            }
        }
        return pending.stream().map(Future::resultNow).toList();
    }

    private static Callable<TestFrontend.Response> createCommit(TestFrontend server, String subject, String path) {
        String token = new TokenSigner(TestFrontend.SIGNING_KEY)
                .createToken(new Grant(subject, Permission.WRITE, List.of("acme/app")), Duration.ofHours(1));
        return () -> server.callApi(token, "POST", APP + "/-/commits", createCommitBody(path));
    }

    private static String createCommitBody(String path) {
        return "{%s,'changes':[{'path':'%s','content_base64':'eAo='}]}".formatted(COMMON_FIELDS, path);
    }

    private Callable<TestFrontend.Response> createMerge(String method, String revision) {
        return () -> frontend.callApi(
                ADMIN_TOKEN,
                "POST",
                APP + "/-/merge",
                "{%s,'method':'%s','revision':'%s'}".formatted(COMMON_FIELDS, method, revision));
    }
}
