package dev.packtable.chaos.check;

import static dev.packtable.chaos.check.HistoryBuilder.MAIN;
import static dev.packtable.chaos.check.HistoryBuilder.NAME;
import static dev.packtable.chaos.record.Invariant.FAILURES_ARE_REFUSALS;
import static dev.packtable.chaos.record.Invariant.NO_ACKNOWLEDGED_PUSH_LOST;
import static dev.packtable.chaos.record.Invariant.REFS_LINEARIZABLE;
import static dev.packtable.chaos.record.Outcome.OK;
import static dev.packtable.chaos.record.RefChange.ZERO_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.chaos.record.Invariant;
import dev.packtable.chaos.record.Outcome;
import dev.packtable.chaos.record.RefChange;
import dev.packtable.chaos.record.Request;
import dev.packtable.chaos.record.Response;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryCheckerTest {
    private static final String COPY = "owner/copy";
    private static final String TOPIC = "refs/heads/topic";

    private final HistoryBuilder history = new HistoryBuilder();

    @Test
    void raceWithOneWinner() {
        history.addPush(10, 20, "a", "b", OK)
                .addPush(11, 19, "a", "c", Outcome.CONFLICT)
                .addPush(21, 22, "a", "d", Outcome.CONFLICT);
        history.addListing(12, 13, "a")
                .addListing(14, 15, "b")
                .addFetch(16, 17, NAME, "a", OK)
                .assertViolations();
        assertThat(Coverage.measureHistory(history.operations))
                .isEqualTo(new Coverage(8, 2, 0, 1, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0));
    }

    @Test
    void mergeReachesItsSecondParent() {
        history.addUpdate(10, 11, new RefChange(TOPIC, ZERO_ID, "b"), "a", OK)
                .addUpdate(12, 13, new RefChange(MAIN, "a", "merge"), List.of("a", "b"), OK)
                .addUpdate(14, 15, new RefChange(TOPIC, "b", ZERO_ID), ZERO_ID, OK)
                .addFetch(16, 17, NAME, "b", OK)
                .assertViolations();
        history.addFetch(18, 19, NAME, "b", Outcome.UNREACHABLE).assertViolations(Invariant.REACHABLE_HISTORY_READABLE);
    }

    @Test
    void repositoryListingsDuringCreation() {
        history.addOperation(10, 20, new Request.CreateRepository(COPY), OK)
                .addRepositoryListing(11, 12, "owner/", NAME)
                .addRepositoryListing(13, 14, "owner/", COPY, NAME)
                .addRepositoryListing(15, 16, "other/")
                .assertViolations();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "owner/absent owner/name", "owner/name owner/name"})
    void wrongRepositoryListing(String names) {
        history.addRepositoryListing(10, 11, "owner/", names.isEmpty() ? new String[0] : names.split(" ", -1))
                .assertViolations(Invariant.LISTINGS_COMPLETE);
    }

    @Test
    void renameWhoseTargetIsNeverListed() {
        history.addOperation(10, 11, new Request.CopyRepository(COPY, NAME, true), OK)
                .addOperation(12, 13, new Request.ListRefs(NAME), Outcome.NOT_FOUND)
                .assertViolations();
        history.addListing(14, 15, "a").assertViolations(REFS_LINEARIZABLE);
    }

    @Test
    void internalError() {
        history.addPush(10, 11, "a", "b", Outcome.INTERNAL_ERROR).assertViolations(Invariant.NO_INTERNAL_ERROR);
    }

    @Test
    void raceWithTwoWinners() {
        history.addPush(10, 20, "a", "b", OK).addPush(10, 20, "a", "c", OK).assertViolations(REFS_LINEARIZABLE);
    }

    @Test
    void raceWithNoWinner() {
        history.addPush(10, 20, "a", "b", Outcome.CONFLICT)
                .addPush(10, 20, "a", "c", Outcome.CONFLICT)
                .assertViolations(REFS_LINEARIZABLE);
    }

    @Test
    void refAndRefBelowItBothCreated() {
        history.addUpdate(10, 20, new RefChange(TOPIC, ZERO_ID, "b"), "a", OK);
        history.addUpdate(10, 20, new RefChange(TOPIC + "/x", ZERO_ID, "c"), "a", OK)
                .assertViolations(REFS_LINEARIZABLE);
    }

    @Test
    void staleListingAfterAcknowledgement() {
        history.addPush(10, 11, "a", "b", OK)
                .addListing(12, 13, "a")
                .assertViolations(NO_ACKNOWLEDGED_PUSH_LOST, REFS_LINEARIZABLE);
    }

    @Test
    void repositoryVanishes() {
        history.addOperation(10, 11, new Request.ListRefs(NAME), Outcome.NOT_FOUND)
                .assertViolations(NO_ACKNOWLEDGED_PUSH_LOST, REFS_LINEARIZABLE);
    }

    @Test
    void deletedNameIsReusedWithoutOldRefs() {
        history.addOperation(10, 11, new Request.DeleteRepository(NAME), Outcome.UNKNOWN);
        history.addOperation(12, 13, new Request.CreateRepository(NAME), OK)
                .addListing(14, 15, NAME, Map.of())
                .assertViolations();
        history.addListing(16, 17, "a").assertViolations(REFS_LINEARIZABLE);
    }

    @Test
    void fetchSeesNoRefsOnlyWhileRepositoryIsEmpty() {
        history.addOperation(10, 11, new Request.DeleteRepository(NAME), OK)
                .addOperation(12, 13, new Request.CreateRepository(NAME), OK);
        history.addFetch(9, 14, NAME, "a", Outcome.NO_REFS).assertViolations();
        history.addPush(15, 16, ZERO_ID, "b", OK)
                .addFetch(17, 18, NAME, "a", Outcome.NO_REFS)
                .assertViolations(REFS_LINEARIZABLE);
    }

    @Test
    void unknownPushTakesEffectLateButIsNotUndone() {
        history.addPush(10, 11, "a", "b", Outcome.UNKNOWN)
                .addListing(12, 13, "a")
                .assertViolations();
        history.addListing(14, 15, "b").assertViolations();
        history.addListing(16, 17, "a").assertViolations(REFS_LINEARIZABLE);
    }

    @Test
    void refusedPushTakesEffect() {
        history.addPush(10, 11, "a", "b", Outcome.REFUSED)
                .addListing(12, 13, "b")
                .assertViolations(FAILURES_ARE_REFUSALS, NO_ACKNOWLEDGED_PUSH_LOST, REFS_LINEARIZABLE);
    }

    @Test
    void listingMixesTwoInstants() {
        history.addPush(10, 11, "a", "b", OK).addUpdate(12, 13, new RefChange(TOPIC, ZERO_ID, "c"), "a", OK);
        history.addListing(9, 14, NAME, Map.of(MAIN, "a", TOPIC, "c")).assertViolations(REFS_LINEARIZABLE);
    }

    @Test
    void forbiddenForcePushIsAccepted() {
        history.addPush(10, 11, "a", "b", OK)
                .addUpdate(12, 13, new RefChange(MAIN, "b", "c"), "a", Outcome.NON_FAST_FORWARD)
                .assertViolations();
        history.addUpdate(14, 15, new RefChange(MAIN, "b", "c"), "a", OK).assertViolations(REFS_LINEARIZABLE);
    }

    @Test
    void fastForwardIsRejected() {
        history.addPush(10, 11, "a", "b", Outcome.NON_FAST_FORWARD).assertViolations(REFS_LINEARIZABLE);
    }

    @Test
    void forkLacksAcknowledgedPush() {
        history.addPush(10, 11, "a", "b", OK).addOperation(12, 13, new Request.CopyRepository(COPY, NAME, false), OK);
        history.addListing(14, 15, COPY, Map.of(MAIN, "a")).assertViolations(REFS_LINEARIZABLE);
    }

    @Test
    void renamedRepositoryKeepsOldName() {
        history.addOperation(10, 11, new Request.CopyRepository(COPY, NAME, true), Outcome.UNKNOWN);
        history.addListing(12, 13, COPY, Map.of(MAIN, "a")).assertViolations();
        history.addListing(14, 15, "a").assertViolations(REFS_LINEARIZABLE);
    }

    @Test
    void forkServesCommitOfParent() {
        history.addOperation(10, 11, new Request.CopyRepository(COPY, NAME, false), OK)
                .addListing(12, 13, COPY, Map.of(MAIN, "a"));
        history.addPush(14, 15, "a", "b", OK)
                .addFetch(16, 17, COPY, "b", Outcome.UNREACHABLE)
                .assertViolations();
        history.addFetch(18, 19, COPY, "b", OK).assertViolations(Invariant.FORKS_ISOLATED);
    }

    @Test
    void pushBuildsOnForeignCommit() {
        history.addUpdate(10, 11, new RefChange(TOPIC, ZERO_ID, "b"), "foreign", OK)
                .assertViolations(Invariant.FORKS_ISOLATED);
    }

    @ParameterizedTest
    @CsvSource({
        "UNREACHABLE, REACHABLE_HISTORY_READABLE",
        "MISSING_OBJECTS, REACHABLE_HISTORY_READABLE",
        "CORRUPT_OBJECTS, OBJECTS_MATCH_IDS",
        "EXCESS_OBJECTS, FORKS_ISOLATED",
        "UNEXPECTED_ERROR, FAILURES_ARE_REFUSALS"
    })
    void fetchOfTipFails(Outcome outcome, Invariant expected) {
        history.addFetch(10, 11, NAME, "a", outcome).assertViolations(expected);
    }

    @Test
    void listingWithoutQuorum() {
        history.addOperation(10, 20, new Request.LoseQuorum(), OK)
                .addListing(9, 11, "a")
                .addListing(19, 21, "a")
                .assertViolations();
        history.addListing(12, 13, "a").assertViolations(FAILURES_ARE_REFUSALS);
    }

    @ParameterizedTest
    @CsvSource({"REFUSED", "UNKNOWN"})
    void requestFailsWithOneReplicaDown(Outcome outcome) {
        history.addOperation(10, 20, new Request.LoseOneReplica(List.of("test")), OK)
                .addOperation(30, 40, new Request.LoseOneReplica(List.of("other")), OK)
                .addFetch(9, 11, NAME, "a", outcome)
                .addFetch(31, 32, NAME, "a", outcome)
                .assertViolations();
        history.addFetch(14, 15, NAME, "a", outcome).assertViolations(Invariant.ONE_REPLICA_FAILS_NO_REQUEST);
    }

    @Test
    void recoveryFails() {
        history.addOperation(
                        10, 20, new Request.Assertion(Invariant.CLUSTER_RECOVERS, "ready"), Outcome.UNEXPECTED_ERROR)
                .assertViolations(Invariant.CLUSTER_RECOVERS);
    }

    @ParameterizedTest
    @CsvSource({"ab, true", "a, false", "ba, false", "abb, false", "abc, false"})
    void refLog(String newIds, boolean isValid) {
        Map<String, String> oldIds = Map.of("a", ZERO_ID, "b", "a", "c", "b");
        List<List<RefChange>> entries = newIds.chars()
                .mapToObj(Character::toString)
                .map(id -> List.of(new RefChange(MAIN, oldIds.get(id), id)))
                .toList();
        history.addPush(10, 11, "a", "b", OK).addPush(12, 13, "b", "c", Outcome.REFUSED);
        history.addOperation(14, 15, new Request.ReadRefLog(NAME), Response.ofLog(entries));
        history.assertViolations(isValid ? new Invariant[0] : new Invariant[] {Invariant.REF_LOG_COMPLETE});
    }

    @ParameterizedTest
    @CsvSource({"a, true", "b, false"})
    void logOfRenamedRepositoryHasOnlyItsUpdates(String loggedId, boolean isValid) {
        history.addOperation(10, 11, new Request.CopyRepository(COPY, NAME, true), OK)
                .addOperation(
                        12,
                        13,
                        new Request.ReadRefLog(COPY),
                        Response.ofLog(List.of(List.of(new RefChange(MAIN, RefChange.ZERO_ID, loggedId)))))
                .assertViolations(isValid ? new Invariant[0] : new Invariant[] {Invariant.REF_LOG_COMPLETE});
    }

    /** Widening the intervals of a sequential history, and losing its responses, cannot make it invalid. */
    @Test
    void randomConcurrentHistoriesOfCorrectServer() {
        for (int seed = 0; seed < 50; seed++) {
            Random random = new Random(seed);
            HistoryBuilder builder = new HistoryBuilder();
            Map<String, String> refs = new HashMap<>(Map.of(MAIN, "a"));
            for (long time = 100; time < 300; time++) {
                long start = time - random.nextInt(8);
                long end = time + random.nextInt(8);
                String name = "refs/heads/" + random.nextInt(3);
                RefChange change = new RefChange(name, refs.getOrDefault(name, ZERO_ID), "commit-" + time);
                switch (random.nextInt(4)) {
                    case 0 -> builder.addUpdate(start, end, change, change.oldId(), Outcome.UNKNOWN);
                    case 1 -> {
                        builder.addUpdate(
                                start, end, change, change.oldId(), random.nextBoolean() ? OK : Outcome.UNKNOWN);
                        change.applyTo(refs);
                    }
                    default -> builder.addListing(start, end, NAME, Map.copyOf(refs));
                }
            }
            builder.assertViolations();
            builder.addListing(400, 401, "a").assertViolations(NO_ACKNOWLEDGED_PUSH_LOST, REFS_LINEARIZABLE);
        }
    }
}
