package dev.packtable.bench.distributed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.bench.result.PhaseResult;
import dev.packtable.bench.workload.RequestKind;
import dev.packtable.testkit.client.Endpoint;
import dev.packtable.testkit.client.RefusedException;
import dev.packtable.testkit.client.WrongAnswerException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import javax.net.SocketFactory;
import org.junit.jupiter.api.Test;

class PhaseRecorderTest {
    /** Neither request opens a connection. */
    private static final List<ScheduledRequest> REQUESTS = List.of(
            new ScheduledRequest(0, RequestKind.POLL, _ -> () -> {
                throw new WrongAnswerException("stale");
            }),
            new ScheduledRequest(0, RequestKind.FETCH, _ -> () -> {
                throw new RefusedException(503, "retry in 12 ms");
            }));

    private final List<RuntimeException> wrongAnswers = new CopyOnWriteArrayList<>();

    @Test
    void onlyAWrongAnswerIsAnError() {
        PhaseResult result = sendRequests(2);

        assertThat(wrongAnswers).extracting(Exception::getMessage).containsExactly("stale");
        assertThat(result.kinds().values())
                .extracting(PhaseResult.Kind::failureCount)
                .containsExactly(1L, 1L);
        assertThat(result.failureCountsByMessage().keySet())
                .anyMatch(message -> message.endsWith("HTTP 503: retry in N ms"));
    }

    @Test
    void arrivalsBeyondTheInFlightLimitAreCounted() {
        PhaseResult result = sendRequests(0);

        assertThat(result.droppedCount()).isEqualTo(2);
        assertThat(result.kinds()).isEqualTo(Map.of());
    }

    private PhaseResult sendRequests(int maxInFlightCount) {
        Endpoint endpoint = new Endpoint(URI.create("http://frontend.invalid:1"), "", SocketFactory.getDefault());
        PhaseRecorder recorder = new PhaseRecorder(
                List.of(new RequestRoute.Frontend(endpoint, null)),
                System.nanoTime(),
                System.nanoTime(),
                new Semaphore(maxInFlightCount),
                wrongAnswers::add);
        recorder.runOpenLoop(REQUESTS);
        return recorder.createResult();
    }
}
