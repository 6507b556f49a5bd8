package dev.packtable.cluster.raft;

import dev.packtable.cluster.placement.Tablet;
import dev.packtable.cluster.proto.HistoryPosition;
import dev.packtable.cluster.proto.MetadataRead;
import dev.packtable.cluster.proto.Request;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells each new leader what this replica has applied, so that a leader whose history lacks it halts the group. */
final class HistoryCheck {
    private static final Logger LOG = LoggerFactory.getLogger(HistoryCheck.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private final RaftReplica replica;
    private final RaftContext context;
    private int checkedTerm;
    private HistoryPosition confirmedPosition = HistoryPosition.getDefaultInstance();
    private boolean haltLogged;

    HistoryCheck(RaftReplica replica, RaftContext context) {
        this.replica = replica;
        this.context = context;
    }

    /** Called periodically. */
    void checkLeader(Tablet tablet) {
        if (replica.isHalted() && !haltLogged) {
            LOG.error("tablet {} has lost acknowledged writes and is halted", replica.getGroupId());
            haltLogged = true;
        }
        Endpoint leader = replica.findLeader();
        if (replica.hasDiverged()) {
            // A stopped replica does not learn who leads.
            tablet.getHostsExcept(context.nodeId()).forEach(this::sendPosition);
        } else if (leader != null && !leader.equals(replica.getEndpoint()) && replica.getTerm() != checkedTerm) {
            sendPosition(leader.nodeId());
        }
    }

    /** Returns whether a leader has found this replica's position in its history. If not, asks the tablet's hosts. */
    boolean confirmPosition(Tablet tablet) {
        boolean isConfirmed = confirmedPosition.equals(replica.getCommit().getPosition());
        if (!isConfirmed) {
            tablet.getHostsExcept(context.nodeId()).forEach(this::sendPosition);
        }
        return isConfirmed;
    }

    private void sendPosition(String nodeId) {
        int term = replica.getTerm();
        HistoryPosition position = replica.getCommit().getPosition();
        Request request = Request.newBuilder()
                .setTabletId(replica.getGroupId())
                .setMetadataRead(MetadataRead.newBuilder().setObserved(position))
                .build();
        context.scheduler().onSuccess(context.network().call(nodeId, request, TIMEOUT), reply -> {
            if (reply.isOk()) {
                checkedTerm = term;
                confirmedPosition = position;
            }
        });
    }
}
