package dev.packtable.bench.distributed;

import dev.packtable.bench.result.Phase;
import dev.packtable.bench.workload.RandomFileWriter;
import dev.packtable.bench.workload.Request;
import dev.packtable.bench.workload.RequestKind;
import dev.packtable.testkit.client.GitClient;
import dev.packtable.testkit.client.RefusedException;
import dev.packtable.testkit.client.Retry;
import dev.packtable.testkit.process.Parallel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;

/** A closed loop of writers, each of which pushes to its own branch of one new repository. */
final class WritersWorkload implements Workload {
    private static final int HTTP_CONFLICT = 409;

    private final Job job;
    private final RemoteCluster cluster;
    private final String repository;
    private final List<Writer> writers = new ArrayList<>();

    /** {@code permit} keeps a phase from using a writer whose last push of the phase before is still running. */
    private record Writer(int index, RandomFileWriter model, Semaphore permit) {}

    WritersWorkload(Job job, RemoteCluster cluster, int driverIndex, long runId) {
        this.job = job;
        this.cluster = cluster;
        repository = "writers/run-" + runId;
        double writerCount = job.phases.stream().mapToDouble(Phase::load).max().orElseThrow();
        for (int index = driverIndex; index < writerCount; index += job.driverCount) {
            writers.add(new Writer(
                    index,
                    new RandomFileWriter(
                            cluster.createWriterAccess(repository, index, !job.usesPlainTokens), job.fileBytes),
                    new Semaphore(1)));
        }
    }

    @Override
    public void loadModel() throws IOException {
        try {
            Retry.runUntilAccepted(() -> cluster.getRestClient().createRepository(repository));
        } catch (RefusedException e) {
            // Every driver tries to create it.
            if (e.getHttpStatus() != HTTP_CONFLICT) {
                throw e;
            }
        }
    }

    @Override
    public PhaseLoad planPhase(int phaseIndex) {
        List<ScheduledRequest.Preparer> clients = writers.stream()
                .filter(writer -> writer.index() < job.phases.get(phaseIndex).load())
                .<ScheduledRequest.Preparer>map(writer -> route -> preparePush(writer, route))
                .toList();
        return recorder -> recorder.runClosedLoop(RequestKind.PUSH, clients);
    }

    @Override
    public int verifyPushes() throws IOException {
        Parallel.forEachIndex(
                2 * cluster.endpoints().size(),
                writers.size(),
                i -> Retry.runUntilAccepted(() -> {
                    try (GitClient client = cluster.connect(repository)) {
                        writers.get(i).model().verifyBranch(client);
                    }
                }));
        return writers.size();
    }

    private Request preparePush(Writer writer, RequestRoute route) throws IOException {
        writer.permit().acquireUninterruptibly();
        writer.model().prepareCommit();
        return () -> {
            try (GitClient client = route.setToken(writer.model().getToken()).connect(repository)) {
                return new Request.Transfer(writer.model().sendPush(client), 0);
            } finally {
                writer.permit().release();
            }
        };
    }
}
