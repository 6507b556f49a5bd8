package dev.packtable.bench.distributed;

import dev.packtable.bench.workload.Observation;
import dev.packtable.bench.workload.RequestKind;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** One front end's share of the clones. It needs no history, because the report checks its answers. */
final class CloneAgentWorkload implements Workload {
    /** The default branch of every generated history. */
    private static final String DEFAULT_BRANCH = "refs/heads/main";

    private final Job job;
    private final int agentIndex;
    private final long runId;
    private final Queue<Observation> observations = new ConcurrentLinkedQueue<>();

    CloneAgentWorkload(Job job, int agentIndex, long runId) {
        this.job = job;
        this.agentIndex = agentIndex;
        this.runId = runId;
    }

    @Override
    public PhaseLoad planPhase(int phaseIndex) {
        if (job.workload == Job.WorkloadName.BUSY) {
            return ScheduledRequest.planOpenLoop(new BusyPlan(job, 0, runId)
                    .listAgentArrivals(phaseIndex, agentIndex).stream()
                            .map(arrival -> scheduleClone(arrival.offsetNanos(), arrival.kind(), BusyPlan.REPOSITORY)));
        }
        FleetPlan plan = new FleetPlan(job, runId);
        return ScheduledRequest.planOpenLoop(plan.listArrivals(phaseIndex).stream()
                .filter(arrival -> plan.isSentByAgent(arrival) && arrival.agentIndex() == agentIndex)
                .map(arrival -> scheduleClone(
                        arrival.offsetNanos(),
                        arrival.kind(),
                        plan.getRanking().get(arrival.rank()).formatName())));
    }

    private ScheduledRequest scheduleClone(long offsetNanos, RequestKind kind, String repository) {
        boolean listsAllRefs = job.workload == Job.WorkloadName.FLEET;
        return new ScheduledRequest(
                offsetNanos,
                kind,
                route -> Observation.prepareClone(
                        kind, route, repository, DEFAULT_BRANCH, listsAllRefs, observations::add));
    }

    @Override
    public List<Observation> listObservations() {
        return List.copyOf(observations);
    }
}
