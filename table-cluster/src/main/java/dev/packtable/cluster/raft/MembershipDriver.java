package dev.packtable.cluster.raft;

import dev.packtable.cluster.placement.Tablet;
import dev.packtable.cluster.placement.TabletMap;
import dev.packtable.cluster.proto.JoinGroup;
import dev.packtable.cluster.proto.RaftEnvelope;
import dev.packtable.cluster.proto.Status;
import dev.packtable.cluster.rpc.RpcException;
import dev.packtable.cluster.runtime.Futures;
import dev.packtable.cluster.runtime.Scheduler;
import io.microraft.MembershipChangeMode;
import io.microraft.report.RaftGroupMembers;
import io.microraft.report.RaftNodeReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Run by a group's leader: changes the members, one step at a time, to those that the tablet map names. Every step
 * follows from the current members, so a new leader continues where a crashed one stopped.
 *
 * <p>A move has four voters between its promotion and its removal, usually two of them in one zone. MicroRaft then commits
 * on two, but elects with three. Only a leader outside that zone can therefore finish the move if the zone is lost.
 */
final class MembershipDriver {
    private static final Logger LOG = LoggerFactory.getLogger(MembershipDriver.class);
    private static final int MAX_LAG_ENTRIES = 128;
    private static final int VOTER_COUNT_DURING_MOVE = TabletMap.REPLICATION_FACTOR + 1;
    /** Two heartbeat periods, on MicroRaft's clock. */
    private static final long MAX_RESPONSE_LAG_MILLIS = 2000;

    private final RaftReplica replica;
    private final Scheduler scheduler;
    private final RaftNetwork network;

    /** The last acknowledgement of {@link #commitPromotion}. */
    private RaftEnvelope syntheticAcknowledgement = RaftEnvelope.getDefaultInstance();

    MembershipDriver(RaftReplica replica, RaftContext context) {
        this.replica = replica;
        this.scheduler = context.scheduler();
        this.network = context.network();
    }

    /** Takes the next step toward making the joiner a voter. The joiner repeats its request until it is one. */
    void admit(JoinGroup request, Tablet tablet) {
        Endpoint joiner = Endpoint.of(request.getEndpoint());
        replica.checkLeader();
        if (!tablet.getTargetReplicas().contains(joiner.nodeId())) {
            throw RpcException.ofRefusal(tablet + " is not assigned to node " + joiner.nodeId());
        }
        RaftGroupMembers current = replica.getNode().getCommittedMembers();
        Optional<Endpoint> member = findOnNode(Endpoint.castAll(current.getMembers()), joiner.nodeId());
        boolean wasMember = request.getLastLogIndex() > 0 || joiner.token() == Endpoint.INITIAL_MEMBER_TOKEN;
        if (request.getTerm() > replica.getTerm() || !isLatest(current)) {
            throw RpcException.ofRefusal("the members may have changed");
        } else if (wasMember && !current.getMembers().contains(joiner)) {
            throw new RpcException(Status.INVALID, "endpoint " + joiner + " was removed");
        } else if (member.isEmpty()) {
            changeMembers(current, joiner, MembershipChangeMode.ADD_LEARNER);
        } else if (!member.get().equals(joiner)) {
            removeReplacedMember(current, member.get());
        } else if (!current.getVotingMembers().contains(joiner)) {
            withReport(report -> {
                if (isFollowing(report, joiner)) {
                    promoteOrTransfer(report, current, joiner, tablet);
                }
            });
        }
    }

    /**
     * A removal takes effect once it is appended. Without a quorum it would leave this replica dependent on the third voter,
     * even if the disk of {@code member} returns.
     */
    private void removeReplacedMember(RaftGroupMembers current, Endpoint member) {
        Runnable removal = () -> changeMembers(current, member, MembershipChangeMode.REMOVE_MEMBER);
        if (current.getVotingMembers().size() == TabletMap.REPLICATION_FACTOR) {
            scheduler.onCompletion(
                    replica.getReads().confirmLeadership(),
                    _ -> removal.run(),
                    failure -> LOG.debug(
                            "group {}: the removal of {} will be retried", replica.getGroupId(), member, failure));
        } else {
            removal.run();
        }
    }

    private void promoteOrTransfer(RaftNodeReport report, RaftGroupMembers current, Endpoint learner, Tablet tablet) {
        List<Endpoint> voters = Endpoint.castAll(current.getVotingMembers());
        List<Endpoint> nextVoters =
                Stream.concat(voters.stream(), Stream.of(learner)).toList();
        Predicate<Endpoint> canFinishMove = voter -> countInZoneOf(voter, nextVoters) == 1
                && tablet.getTargetReplicas().contains(voter.nodeId());
        boolean needsTransfer =
                nextVoters.size() == VOTER_COUNT_DURING_MOVE && !canFinishMove.test(replica.getEndpoint());
        Optional<Endpoint> successor = voters.stream()
                .filter(voter -> needsTransfer && canFinishMove.test(voter) && isFollowing(report, voter))
                .findFirst();
        if (successor.isPresent()) {
            replica.transferLeadership(successor.get());
        } else {
            changeMembers(current, learner, MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER, () -> reconcile(tablet));
        }
    }

    /**
     * MicroRaft commits a promotion only on three of the four voters. Two of the three former voters are enough, since
     * every election before or after the promotion needs one of them. Once they hold it, the leader therefore
     * acknowledges it on behalf of the voter that it is about to remove.
     */
    private void commitPromotion(RaftNodeReport report, Endpoint source) {
        long promotionIndex = report.getEffectiveMembers().getLogIndex();
        List<Endpoint> formerVoters =
                Endpoint.castAll(report.getCommittedMembers().getVotingMembers());
        boolean isInSecondZone = formerVoters.stream()
                .anyMatch(voter -> !isSameZone(voter, replica.getEndpoint())
                        && report.getLog().getFollowerMatchIndices().getOrDefault(voter, 0L) >= promotionIndex);
        if (isInSecondZone
                && formerVoters.size() == TabletMap.REPLICATION_FACTOR
                && report.getEffectiveMembers().getVotingMembers().size() == VOTER_COUNT_DURING_MOVE) {
            syntheticAcknowledgement = RaftEnvelope.newBuilder()
                    .setKind(RaftEnvelope.Kind.APPEND_SUCCESS)
                    .setSender(Endpoint.encode(source))
                    .setTargetToken(replica.getEndpoint().token())
                    .setTerm(report.getTerm().getTerm())
                    .setLogIndex(promotionIndex)
                    .build();
            replica.receive(syntheticAcknowledgement);
        }
    }

    /**
     * Returns whether an acknowledgement of {@code follower} would commit an entry that only the leader's zone holds,
     * although two voters are in other zones. An election can make such a replica the leader of four voters.
     */
    boolean wouldCommitInOneZone(Endpoint follower) {
        RaftGroupMembers current = replica.getNode().getCommittedMembers();
        return current.getVotingMembers().size() == VOTER_COUNT_DURING_MOVE
                && isLatest(current)
                && isSameZone(follower, replica.getEndpoint())
                && isInSharedZone(replica.getVoters());
    }

    /** Returns whether this replica's zone has exactly two of four {@code voters}. */
    private boolean isInSharedZone(List<Endpoint> voters) {
        return voters.size() == VOTER_COUNT_DURING_MOVE && countInZoneOf(replica.getEndpoint(), voters) == 2;
    }

    private long countInZoneOf(Endpoint member, List<Endpoint> endpoints) {
        return endpoints.stream().filter(other -> isSameZone(member, other)).count();
    }

    private boolean isSameZone(Endpoint first, Endpoint second) {
        return network.getZone(first.nodeId()).equals(network.getZone(second.nodeId()));
    }

    /** Removes members that are no longer needed. Returns true if this replica is leader and has nothing to change. */
    boolean reconcile(Tablet tablet) {
        if (!replica.isEstablishedLeader()) {
            return false;
        }
        RaftGroupMembers current = replica.getNode().getCommittedMembers();
        List<Endpoint> voters = Endpoint.castAll(current.getVotingMembers());
        List<String> targets = tablet.getTargetReplicas();
        if (!isLatest(current)) {
            voters.stream()
                    .filter(voter -> !targets.contains(voter.nodeId()) && !voter.equals(replica.getEndpoint()))
                    .findFirst()
                    .ifPresent(source -> withReport(report -> commitPromotion(report, source)));
            return false;
        }
        // MicroRaft never lowers a match index, so this voter must leave even if the move has been cancelled since.
        Endpoint acknowledgedSource = Endpoint.of(syntheticAcknowledgement.getSender());
        if (syntheticAcknowledgement.getTerm() == replica.getTerm() && voters.contains(acknowledgedSource)) {
            removeMember(current, acknowledgedSource);
            return false;
        }
        boolean targetsVote = voters.stream().map(Endpoint::nodeId).toList().containsAll(targets);
        for (Endpoint member : Endpoint.castAll(current.getMembers())) {
            if (!targets.contains(member.nodeId()) && (targetsVote || !voters.contains(member))) {
                removeMember(current, member);
                return false;
            }
        }
        return true;
    }

    private void removeMember(RaftGroupMembers current, Endpoint member) {
        if (member.equals(replica.getEndpoint())) {
            // A leader that removed itself would leave the group to wait for an election timeout.
            withReport(report -> replica.getVoters().stream()
                    .filter(voter -> isFollowing(report, voter))
                    .findFirst()
                    .ifPresent(replica::transferLeadership));
        } else {
            changeMembers(current, member, MembershipChangeMode.REMOVE_MEMBER);
        }
    }

    private static Optional<Endpoint> findOnNode(List<Endpoint> endpoints, String nodeId) {
        return endpoints.stream()
                .filter(endpoint -> endpoint.nodeId().equals(nodeId))
                .findFirst();
    }

    static boolean isFollowing(RaftNodeReport report, Endpoint follower) {
        long matchIndex = report.getLog().getFollowerMatchIndices().getOrDefault(follower, 0L);
        long responseLagMillis = report.getQuorumHeartbeatTimestamp().orElse(Long.MAX_VALUE)
                - report.getHeartbeatTimestamps().getOrDefault(follower, 0L);
        return matchIndex > 0
                && report.getLog().getCommitIndex() - matchIndex <= MAX_LAG_ENTRIES
                && responseLagMillis < MAX_RESPONSE_LAG_MILLIS;
    }

    private void withReport(Consumer<RaftNodeReport> action) {
        scheduler.onSuccess(replica.getNode().getReport(), report -> action.accept(report.getResult()));
    }

    private boolean isLatest(RaftGroupMembers members) {
        return members.getLogIndex() == replica.getNode().getEffectiveMembers().getLogIndex();
    }

    private void changeMembers(RaftGroupMembers expected, Endpoint member, MembershipChangeMode mode) {
        changeMembers(expected, member, mode, () -> {});
    }

    private void changeMembers(
            RaftGroupMembers expected, Endpoint member, MembershipChangeMode mode, Runnable onCommit) {
        // If the target of a transfer is removed, MicroRaft never ends the transfer and refuses writes from then on.
        if (!isLatest(expected) || replica.isTransferringLeadership()) {
            return;
        }
        List<Endpoint> nextVoters = new ArrayList<>(replica.getVoters());
        nextVoters.remove(member);
        if (mode == MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER) {
            nextVoters.add(member);
        }
        CompletableFuture<?> change = replica.getNode().changeMembership(member, mode, expected.getLogIndex());
        if (isInSharedZone(nextVoters)) {
            // The change needs the acknowledgements of this zone. Afterward, they alone would commit any later entry.
            replica.suspendAppendsUntil(change);
        }
        Futures.onCompletion(
                change,
                _ -> {
                    LOG.info("group {}: {} {}", replica.getGroupId(), mode, member);
                    scheduler.execute(onCommit);
                },
                failure -> LOG.debug("group {}: {} {} will be retried", replica.getGroupId(), mode, member, failure));
    }
}
