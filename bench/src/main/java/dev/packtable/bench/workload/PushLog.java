package dev.packtable.bench.workload;

import dev.packtable.testkit.client.WrongAnswerException;
import dev.packtable.testkit.pack.ObjectId;
import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * The pushes of the one process that writes to a repository, against which the {@link Observation}s of other processes
 * are checked after a run.
 *
 * @param fixedRefsHash the {@link #hashRefs} of the listed refs that no push moves
 * @param baseObjectCount the objects in a full clone of the base history
 * @param baseSnapshotCount the objects in a depth-1 clone of the base history
 * @param tipsByRef the successive values of each ref that pushes move
 */
public record PushLog(
        String repository,
        String defaultBranch,
        long fixedRefsHash,
        int baseObjectCount,
        int baseSnapshotCount,
        Map<String, List<Tip>> tipsByRef) {
    private static final String ABSENT_ID = ObjectId.zeroId().name();

    /**
     * One value of a ref.
     *
     * @param acknowledgedMillis since the epoch, or {@link Long#MAX_VALUE} if the outcome of the push is unknown
     * @param addedCount the objects that it reaches beyond the base history
     * @param snapshotChangeCount the objects that its depth-1 clone has beyond the count of the base history's
     */
    public record Tip(String id, long acknowledgedMillis, int addedCount, int snapshotChangeCount) {}

    /** Returns a hash of {@code refs} that ignores their order, and is 0 if there are none. */
    static long hashRefs(Map<String, ObjectId> refs) {
        return refs.entrySet().stream()
                .mapToLong(ref -> HashCommon.murmurHash3(
                        ref.getKey().hashCode() + ObjectSet.of(ref.getValue()).checksum()))
                .sum();
    }

    /**
     * Throws {@link WrongAnswerException} unless the answer has exactly the expected refs and object count, and no ref
     * is older than a push that was acknowledged more than {@code clockTolerance} before the request.
     */
    public void checkObservation(Observation observation, Duration clockTolerance) {
        String subject = observation.kind().getLabel() + " of " + repository;
        WrongAnswerException.checkEqual(
                subject + ": hash of the fixed refs", fixedRefsHash, observation.fixedRefsHash());
        if (!tipsByRef.keySet().containsAll(observation.movingRefs().keySet())) {
            throw new WrongAnswerException(
                    subject + ": refs " + observation.movingRefs().keySet() + ", expected only " + tipsByRef.keySet());
        }
        int expectedCount = switch (observation.kind()) {
            case CLONE -> baseObjectCount;
            case DEPTH_ONE -> baseSnapshotCount;
            default -> 0;
        };
        for (Map.Entry<String, List<Tip>> ref : tipsByRef.entrySet()) {
            Tip tip = findTip(
                    subject + ": " + ref.getKey(),
                    ref.getValue(),
                    observation.movingRefs().getOrDefault(ref.getKey(), ABSENT_ID),
                    observation.startMillis() - clockTolerance.toMillis());
            if (observation.kind() == RequestKind.CLONE) {
                expectedCount += tip.addedCount();
            } else if (observation.kind() == RequestKind.DEPTH_ONE
                    && ref.getKey().equals(defaultBranch)) {
                expectedCount += tip.snapshotChangeCount();
            }
        }
        WrongAnswerException.checkEqual(subject + ": object count", expectedCount, observation.objectCount());
    }

    private static Tip findTip(String subject, List<Tip> tips, String id, long startMillis) {
        for (Tip tip : tips.reversed()) {
            if (tip.id().equals(id)) {
                return tip;
            }
            if (tip.acknowledgedMillis() < startMillis) {
                throw new WrongAnswerException(
                        subject + " is " + id + ", expected the acknowledged " + tip.id() + " or a later push");
            }
        }
        throw new WrongAnswerException(subject + " is " + id + ", which this workload never pushed");
    }
}
