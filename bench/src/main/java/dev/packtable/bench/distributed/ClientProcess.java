package dev.packtable.bench.distributed;

import dev.packtable.bench.result.HardwareCosts;
import dev.packtable.bench.result.ResultFile;
import dev.packtable.bench.result.Role;
import dev.packtable.bench.result.RunDescription;
import dev.packtable.bench.usage.UsageObserver;
import dev.packtable.testkit.client.ConnectionPool;
import dev.packtable.testkit.process.Parallel;
import dev.packtable.testkit.process.Progress;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A driver or an agent: runs its share of every phase, and then checks its pushes. */
final class ClientProcess {
    private static final int MAX_REPORTED_ERRORS = 20;

    private final Job job;
    private final RemoteCluster cluster;
    private final Role role;
    private final int index;
    private final Workload workload;
    private final List<String> errors = new CopyOnWriteArrayList<>();
    private List<Workload.PhaseLoad> loads = List.of();
    private @Nullable HardwareCosts hardware;

    private ClientProcess(Job job, RemoteCluster cluster, Role role, int index, Workload workload) {
        this.job = job;
        this.cluster = cluster;
        this.role = role;
        this.index = index;
        this.workload = workload;
    }

    static ClientProcess createDriver(Job job, RemoteCluster cluster, int index, long runId) {
        return new ClientProcess(job, cluster, Role.DRIVER, index, job.createWorkload(cluster, index, runId));
    }

    static ClientProcess createAgent(Job job, RemoteCluster cluster, int index, long runId) {
        Job.checkRange("--index", index, 0, job.agentCount - 1);
        return new ClientProcess(
                job, cluster.selectFrontend(index), Role.AGENT, index, new CloneAgentWorkload(job, index, runId));
    }

    /** Does everything that must precede the start time. */
    void prepareRun() throws IOException {
        workload.loadModel();
        loads = IntStream.range(0, job.phases.size())
                .mapToObj(workload::planPhase)
                .toList();
        if (role == Role.DRIVER && index == 0) {
            hardware = HardwareProbe.measureCosts(cluster.pickEndpoint().url());
        }
        // The first request of a JVM takes hundreds of milliseconds to load the classes of TLS.
        cluster.getRestClient().sendRequest("GET", "/healthz", null);
        Progress.log("%s %d is ready", role, index);
    }

    ResultFile runPhases(Timetable timetable, String machine) throws IOException {
        int maxIdleCount =
                Math.ceilDiv(job.maxInFlightCount, cluster.endpoints().size());
        List<RequestRoute.Frontend> frontends = cluster.endpoints().stream()
                .map(endpoint -> endpoint.withTimeout(Duration.ofSeconds(job.timeoutSeconds)))
                .map(endpoint -> new RequestRoute.Frontend(
                        endpoint, job.reusesConnections ? new ConnectionPool(endpoint, maxIdleCount) : null))
                .toList();
        Semaphore inFlightPermits = new Semaphore(job.maxInFlightCount);
        List<PhaseRecorder> recorders = IntStream.range(0, loads.size())
                .mapToObj(i -> new PhaseRecorder(
                        frontends,
                        timetable.getStartNanos(i),
                        timetable.getEndNanos(i),
                        inFlightPermits,
                        this::addError))
                .toList();
        AtomicReference<ResultFile.Usage> usage = new AtomicReference<>();
        Parallel.runAll(
                () -> usage.set(timetable.observePhases(
                        machine, new UsageObserver(ProcessHandle.current().pid(), null))),
                // A phase starts on time even if requests of the one before are still running.
                () -> Parallel.forEachIndex(
                        loads.size(), loads.size(), i -> loads.get(i).sendRequests(recorders.get(i))));
        int verifiedCount = 0;
        try {
            verifiedCount = workload.verifyPushes();
        } catch (IOException | RuntimeException e) {
            errors.add("%s %d, final check: %s".formatted(role, index, e));
        }
        ResultFile.Client client = new ResultFile.Client(
                describeRun(timetable),
                recorders.stream().map(PhaseRecorder::createResult).toList(),
                workload.listPushLogs(),
                workload.listObservations(),
                errors,
                verifiedCount,
                hardware);
        return new ResultFile(role, index, timetable.startMillis(), usage.get(), client);
    }

    boolean hasErrors() {
        return !errors.isEmpty();
    }

    private void addError(RuntimeException wrongAnswer) {
        if (errors.size() < MAX_REPORTED_ERRORS) {
            Progress.log("wrong answer: %s", wrongAnswer);
            errors.add("%s %d: %s".formatted(role, index, wrongAnswer));
        }
    }

    private RunDescription describeRun(Timetable timetable) {
        return new RunDescription(
                job.describeWorkload(),
                timetable.startMillis(),
                job.phases,
                job.driverCount,
                job.agentCount,
                job.reusesConnections,
                job.workload == Job.WorkloadName.FLEET ? 500 : 1000);
    }
}
