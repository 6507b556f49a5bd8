package dev.packtable.bench.distributed;

import dev.packtable.bench.load.OpenLoop;
import dev.packtable.bench.workload.Request;
import dev.packtable.bench.workload.RequestKind;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One arrival of an open loop.
 *
 * @param offsetNanos from the start of its phase
 */
record ScheduledRequest(long offsetNanos, RequestKind kind, Preparer preparer) {
    interface Preparer {
        /** Returns null if the arrival needs no request of its own. */
        @Nullable
        Request prepareRequest(RequestRoute route) throws IOException;
    }

    /** Returns when its thread starts, which for a push is early enough to build the pack. */
    long getDispatchOffsetNanos() {
        return offsetNanos - (kind.isPush() ? OpenLoop.PREPARATION_TIME.toNanos() : 0);
    }

    static Workload.PhaseLoad planOpenLoop(Stream<ScheduledRequest> requests) {
        List<ScheduledRequest> ordered = requests.sorted(
                        Comparator.comparingLong(ScheduledRequest::getDispatchOffsetNanos))
                .toList();
        return recorder -> recorder.runOpenLoop(ordered);
    }
}
