package dev.packtable.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.bench.history.HistoryGenerator;
import dev.packtable.testkit.client.ConnectionPool;
import dev.packtable.testkit.client.GitClient;
import dev.packtable.testkit.client.RefUpdate;
import dev.packtable.testkit.client.RefusedException;
import dev.packtable.testkit.client.WrongAnswerException;
import dev.packtable.testkit.pack.PackOutput;
import dev.packtable.testkit.process.Subprocess;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each client accepts the answers of a correct server, and detects a change that it did not push. */
class AnswerChecksTest {
    private static final String NAME = "owner/name";
    private static final String MAIN = "refs/heads/main";
    private static final WriterAccess ACCESS = new WriterAccess(WriterAccess.formatRefPrefix(1), "token", false);
    private static final String WRITER_REF = ACCESS.refPrefix() + "work";

    @TempDir
    Path gitDirectory;

    private final RandomGenerator random = new SplittableRandom(1);
    private BaseHistory base;
    private TestGitServer server;
    private GitClient client;

    @BeforeEach
    void startServer() throws Exception {
        HistoryGenerator.generateRepository(gitDirectory, 1000, 1);
        base = BaseHistory.loadHistory(Subprocess.forGit("git"), gitDirectory);
        base.awaitExpectedObjects();
        server = new TestGitServer(gitDirectory);
        client = server.connect(NAME);
    }

    @AfterEach
    void stopServer() throws Exception {
        client.close();
        server.close();
    }

    @Test
    void fileWriterDetectsALostPush() throws IOException {
        RandomFileWriter writer = new RandomFileWriter(ACCESS, 3000);
        for (int i = 0; i < 3; i++) {
            writer.prepareCommit();
            assertThat(writer.sendPush(client)).isBetween(3000, 32_000);
        }
        writer.verifyBranch(client);

        server.setRef(WRITER_REF, WRITER_REF + "~");

        assertWrongAnswer(() -> writer.verifyBranch(client), WRITER_REF);
        writer.prepareCommit();
        assertWrongAnswer(() -> writer.sendPush(client), WRITER_REF);
    }

    @Test
    void rejectedPushIsNotExpectedUntilItsRetrySucceeds() throws IOException {
        RandomFileWriter writer = new RandomFileWriter(ACCESS, 100);
        writer.prepareCommit();
        writer.sendPush(client);
        server.setRejectsPushes(true);
        writer.prepareCommit();
        assertThatThrownBy(() -> writer.sendPush(client)).isInstanceOf(RefusedException.class);
        writer.verifyBranch(client);

        server.setRejectsPushes(false);
        writer.prepareCommit();
        writer.sendPush(client);

        writer.verifyBranch(client);
        assertThat(server.resolveRevision(WRITER_REF + "~")).isNotNull();
        assertThat(server.resolveRevision(WRITER_REF + "~2")).isNull();
    }

    @Test
    void otherRefsInTheAdvertisementOfALimitedTokenAreAWrongAnswer() throws IOException {
        RandomFileWriter writer = new RandomFileWriter(new WriterAccess(ACCESS.refPrefix(), "token", true), 100);
        writer.prepareCommit();

        assertWrongAnswer(() -> writer.sendPush(client), "other refs");
    }

    @Test
    void poolReusesAConnection() throws IOException {
        ConnectionPool pool = new ConnectionPool(server.pickEndpoint(), 1);
        RandomFileWriter writer = new RandomFileWriter(ACCESS, 100);
        for (int i = 0; i < 3; i++) {
            try (GitClient pooled = pool.connect(NAME, "token")) {
                writer.prepareCommit();
                writer.sendPush(pooled);
            }
        }

        assertThat(server.getPushConnectionCount()).isEqualTo(1);
    }

    @Test
    void taskWriterDetectsADeletedBranchThatReturns() throws IOException {
        TaskWriter writer = createTaskWriter(1);
        for (RequestKind kind : List.of(
                RequestKind.CREATE_BRANCH, RequestKind.FORCE_PUSH, RequestKind.PUSH, RequestKind.DELETE_BRANCH)) {
            assertThat(pushTask(writer, kind)).isEqualTo(kind);
            writer.verifyBranches(client);
        }
        assertThat(client.listRefs(ACCESS.refPrefix())).hasSize(TaskWriter.INITIAL_BRANCH_COUNT);

        for (int i = 0; i <= TaskWriter.INITIAL_BRANCH_COUNT; i++) {
            if (server.resolveRevision(ACCESS.refPrefix() + "task-" + i) == null) {
                server.setRef(ACCESS.refPrefix() + "task-" + i, MAIN);
            }
        }

        assertWrongAnswer(() -> writer.verifyBranches(client), "was deleted");
    }

    @Test
    void taskWriterResetsTheBranchesOfAnEarlierRun() throws IOException {
        TaskWriter earlier = createTaskWriter(1);
        for (int i = 0; i < TaskWriter.INITIAL_BRANCH_COUNT; i++) {
            pushTask(earlier, RequestKind.DELETE_BRANCH);
        }
        assertThat(pushTask(earlier, RequestKind.PUSH)).isEqualTo(RequestKind.CREATE_BRANCH);

        createTaskWriter(2).verifyBranches(client);
    }

    @Test
    void readerOfASharedBranchDetectsAMoveBackward() throws IOException {
        SharedBranch writer = new SharedBranch(NAME, base, 7);
        writer.preparePush(server, 20).execute();
        SharedBranch reader = new SharedBranch(NAME, base, 7);
        reader.replayHistory(server, 2);
        for (RequestKind kind : List.of(RequestKind.FETCH, RequestKind.DEPTH_ONE)) {
            writer.preparePush(server, 1).execute();
            assertThat(reader.prepareRead(kind, server, random).execute().packBytes())
                    .isPositive();
        }
        reader.prepareRead(RequestKind.BLOB, server, random).execute();
        assertThat(reader.listObservations())
                .hasSize(2)
                .allSatisfy(seen -> writer.createPushLog().checkObservation(seen, Duration.ZERO));
        writer.createPushLog().checkObservation(observeClone(RequestKind.DEPTH_ONE, false), Duration.ZERO);

        server.setRef(MAIN, MAIN + "~");

        assertWrongAnswer(
                () -> reader.prepareRead(RequestKind.POLL, server, random).execute(), MAIN);
    }

    @Test
    void commitsThatArriveDuringAPushGoWithTheNextOne() throws IOException {
        SharedBranch writer = new SharedBranch(NAME, base, 7);
        Request running = writer.preparePush(server, 1);

        assertThat(writer.preparePush(server, 1)).isNull();
        running.execute();
        writer.preparePush(server, 1).execute();

        assertThat(server.resolveRevision(MAIN + "~3")).isEqualTo(base.getTip());
    }

    @Test
    void pushLogChecksTheClonesOfAnotherProcess() throws IOException {
        HostedRepository repository = new HostedRepository(NAME, base, 3);
        repository.prepareSmallPushes(server, 0, 1).execute();
        repository.prepareSmallPushes(server, 2, 1).execute();
        repository.verifyPushes(server);
        for (RequestKind kind : List.of(RequestKind.CLONE, RequestKind.DEPTH_ONE)) {
            repository.createPushLog().checkObservation(observeClone(kind, true), Duration.ZERO);
        }

        server.setRef("refs/tags/unexpected", MAIN);

        Observation observation = observeClone(RequestKind.CLONE, true);
        assertWrongAnswer(() -> repository.createPushLog().checkObservation(observation, Duration.ZERO), "fixed refs");
        assertWrongAnswer(() -> repository.verifyPushes(server), "ref count");
    }

    private Observation observeClone(RequestKind kind, boolean listsAllRefs) throws IOException {
        List<Observation> observations = new ArrayList<>();
        Observation.prepareClone(kind, server, NAME, MAIN, listsAllRefs, observations::add)
                .execute();
        return observations.getFirst();
    }

    private TaskWriter createTaskWriter(long seed) throws IOException {
        TaskWriter writer = new TaskWriter(base, ACCESS, seed);
        List<RefUpdate> updates = writer.listResetUpdates(client.listRefs(ACCESS.refPrefix()));
        assertThat(client.pushPack(updates, PackOutput.encodePack(List.of()))).isEqualTo(Map.of());
        return writer;
    }

    private RequestKind pushTask(TaskWriter writer, RequestKind kind) throws IOException {
        TaskWriter.Task task = writer.preparePush(kind);
        task.sendPush(client);
        task.releaseBranch();
        return task.getKind();
    }

    private static void assertWrongAnswer(ThrowingCallable request, String expectedText) {
        assertThatThrownBy(request).isInstanceOf(WrongAnswerException.class).hasMessageContaining(expectedText);
    }
}
