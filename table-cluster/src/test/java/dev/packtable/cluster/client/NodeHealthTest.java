package dev.packtable.cluster.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class NodeHealthTest {
    private static final String NODE_ID = "node";

    private final AtomicLong nowMillis = new AtomicLong();
    private final List<String> pingedIds = new ArrayList<>();
    private final NodeHealth health =
            new NodeHealth(() -> TimeUnit.MILLISECONDS.toNanos(nowMillis.get()), pingedIds::add);

    private NodeHealth.Rank getRankAfter(int delayMillis) {
        nowMillis.addAndGet(delayMillis);
        return health.getRankAndPingIfDue(NODE_ID);
    }

    @Test
    void slowNodeRanksLastOnlyOnceItsPingIsOverdue() {
        health.markSlow(NODE_ID);

        assertThat(getRankAfter(500)).isEqualTo(NodeHealth.Rank.SLOW);
        assertThat(getRankAfter(100)).isEqualTo(NodeHealth.Rank.SLOW);
        assertThat(getRankAfter(200)).isEqualTo(NodeHealth.Rank.PING_OVERDUE);
        assertThat(pingedIds).containsExactly(NODE_ID);
    }

    @Test
    void nodeRanksBelowSlowNodesUntilItIsReady() {
        health.markSlow(NODE_ID);
        health.recordPong(NODE_ID, false);
        health.markSlow(NODE_ID);
        assertThat(getRankAfter(0)).isGreaterThan(NodeHealth.Rank.SLOW);

        health.recordPong(NODE_ID, true);
        assertThat(getRankAfter(0)).isEqualTo(NodeHealth.Rank.GOOD);
    }
}
