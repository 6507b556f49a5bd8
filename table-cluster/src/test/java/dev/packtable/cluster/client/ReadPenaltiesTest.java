package dev.packtable.cluster.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReadPenaltiesTest {
    private static final String NODE_ID = "node";

    private final ReadPenalties penalties = new ReadPenalties();
    private long nowNanos;

    /** Records the losses of two concurrent reads, and returns how long the node is then avoided. */
    private long measurePenaltyMillis() {
        long startNanos = nowNanos;
        penalties.recordLoss(NODE_ID, nowNanos);
        penalties.recordLoss(NODE_ID, nowNanos);
        while (penalties.isPenalized(NODE_ID, nowNanos)) {
            nowNanos += TimeUnit.MILLISECONDS.toNanos(100);
        }
        return TimeUnit.NANOSECONDS.toMillis(nowNanos - startNanos);
    }

    @Test
    void eachFailedTrialLengthensThePenaltyUpToALimit() {
        List<Long> penaltyMillis =
                Stream.generate(this::measurePenaltyMillis).limit(5).toList();
        assertThat(penaltyMillis).containsExactly(500L, 2000L, 8000L, 32_000L, 32_000L);
    }

    @Test
    void timelyRepliesResetThePenalty() {
        measurePenaltyMillis();
        penalties.recordTimelyReply(NODE_ID);
        penalties.recordTimelyReply(NODE_ID);
        assertThat(measurePenaltyMillis()).isEqualTo(500);
    }
}
