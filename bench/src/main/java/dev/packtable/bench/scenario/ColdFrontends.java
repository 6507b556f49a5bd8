package dev.packtable.bench.scenario;

import dev.packtable.bench.load.ClosedLoop;
import dev.packtable.bench.load.MixResult;
import dev.packtable.bench.load.OpenLoop;
import dev.packtable.bench.load.Target;
import dev.packtable.bench.testbed.Testbed;
import dev.packtable.bench.workload.BaseHistory;
import dev.packtable.bench.workload.Pool;
import dev.packtable.bench.workload.Population;
import java.io.IOException;
import java.util.List;

/** Gives packtable's front ends compiled code, and caches that hold nothing of the big pool. */
record ColdFrontends(Testbed testbed, Target warmUpTarget) {
    /** Enough that a clone takes the code paths of a large pack. */
    private static final int WARM_UP_OBJECT_COUNT = 100_000;

    private static final int WARM_UP_FORK_COUNT = 20;

    /** Creates an unrelated pool for the requests that compile the code. */
    static ColdFrontends prepareRestarts(Testbed testbed) throws IOException {
        BaseHistory history = testbed.getHistories().loadGeneratedHistory(WARM_UP_OBJECT_COUNT, 0);
        Pool pool = Pool.createModel(Testbed.createOwnerName("warm-up"), history, WARM_UP_FORK_COUNT, 0);
        pool.createRepositories(testbed.getPacktable(), testbed.getSettings().forkCommitCount);
        return new ColdFrontends(testbed, new Target(testbed.getPacktable(), new Population(List.of(pool))));
    }

    void restartFrontends() throws IOException {
        testbed.getPacktable().restartFrontends();
        ClosedLoop.sendForDuration(
                warmUpTarget,
                MixResult.KINDS,
                warmUpTarget.population()::pickRepository,
                OpenLoop.CLONES_PER_BURST,
                testbed.getSettings().getWarmUpDuration().dividedBy(2));
        testbed.waitUntilIdle();
    }
}
