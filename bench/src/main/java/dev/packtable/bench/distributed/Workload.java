package dev.packtable.bench.distributed;

import dev.packtable.bench.workload.Observation;
import dev.packtable.bench.workload.PushLog;
import java.io.IOException;
import java.util.List;

/** One process's share of a load. */
interface Workload {
    /** Sends the requests of one phase, and returns when all have ended. */
    interface PhaseLoad {
        void sendRequests(PhaseRecorder recorder) throws IOException;
    }

    /** Creates this process's share of the repositories, once per cluster. */
    default void createRepositories() throws IOException {}

    /** Loads the model of the repositories, once all processes have created theirs. */
    default void loadModel() throws IOException {}

    /** Plans a phase. Every phase is planned before the first one starts. */
    PhaseLoad planPhase(int phaseIndex);

    /** Checks every acknowledged push after the last phase, and returns the number of repositories or writers checked. */
    default int verifyPushes() throws IOException {
        return 0;
    }

    /** Returns this process's pushes to the repositories that other processes have read. */
    default List<PushLog> listPushLogs() {
        return List.of();
    }

    /** Returns the answers that only another process's {@link PushLog} can confirm. */
    default List<Observation> listObservations() {
        return List.of();
    }
}
