package dev.packtable.bench.distributed;

import dev.packtable.bench.result.Phase;
import dev.packtable.bench.result.ResultFile;
import dev.packtable.bench.usage.SystemCounters;
import dev.packtable.bench.usage.UsageObserver;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The times of a run's phases on this process's monotonic clock.
 *
 * @param startMillis since the epoch, the same in all processes
 */
record Timetable(long startMillis, long originNanos, List<Phase> phases, Duration pause) {
    static Timetable createTimetable(Job job, long startMillis) throws IOException {
        long remainingMillis = startMillis - System.currentTimeMillis();
        if (remainingMillis < 0) {
            throw new IOException("--start passed " + -remainingMillis + " ms before this process was ready");
        }
        return new Timetable(
                startMillis,
                System.nanoTime() + Duration.ofMillis(remainingMillis).toNanos(),
                job.phases,
                Duration.ofSeconds(job.pauseSeconds));
    }

    long getStartNanos(int phaseIndex) {
        return phaseIndex == 0 ? originNanos : getEndNanos(phaseIndex - 1) + pause.toNanos();
    }

    long getEndNanos(int phaseIndex) {
        return getStartNanos(phaseIndex)
                + Duration.ofSeconds(phases.get(phaseIndex).seconds()).toNanos();
    }

    /** Returns when the last phase has ended. */
    ResultFile.Usage observePhases(String machine, UsageObserver observer) throws IOException {
        List<Map<String, Double>> ratesByPhase = new ArrayList<>();
        for (int index = 0; index < phases.size(); index++) {
            ratesByPhase.add(observer.observePeriod(getStartNanos(index), getEndNanos(index)));
        }
        return new ResultFile.Usage(machine, observer.pid(), SystemCounters.readCoreCount(), ratesByPhase);
    }
}
