package dev.packtable.chaos.check;

import static dev.packtable.chaos.check.HistoryBuilder.MAIN;
import static dev.packtable.chaos.check.HistoryBuilder.NAME;

import dev.packtable.chaos.record.FeedEvent;
import dev.packtable.chaos.record.Invariant;
import dev.packtable.chaos.record.Outcome;
import dev.packtable.chaos.record.RefChange;
import dev.packtable.chaos.record.Request;
import dev.packtable.chaos.record.Response;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class FeedCheckerTest {
    private static final String NEW_NAME = "owner/new";
    private static final FeedEvent CREATE = createEvent("create", NAME);
    private static final FeedEvent PUSH_A =
            createEvent("ref_update", NAME, new RefChange(MAIN, RefChange.ZERO_ID, "a"));
    private static final FeedEvent PUSH_B = createEvent("ref_update", NAME, new RefChange(MAIN, "a", "b"));
    private static final FeedEvent UPDATE = createEvent("update", NAME);

    @Test
    void acknowledgedPushNeedsAtLeastOneEvent() {
        addFeed(createPush(Outcome.OK), CREATE, PUSH_A, PUSH_B).assertViolations();
        addFeed(createPush(Outcome.OK), CREATE, PUSH_A, PUSH_B, PUSH_A, PUSH_B).assertViolations();
        addFeed(createPush(Outcome.OK), CREATE, PUSH_A).assertViolations(Invariant.EVENTS_COMPLETE);
    }

    @Test
    void unknownPushMayHaveAnEventButRefusedPushMayNot() {
        addFeed(createPush(Outcome.UNKNOWN), CREATE, PUSH_A).assertViolations();
        addFeed(createPush(Outcome.UNKNOWN), CREATE, PUSH_A, PUSH_B).assertViolations();
        addFeed(createPush(Outcome.REFUSED), CREATE, PUSH_A, PUSH_B).assertViolations(Invariant.EVENTS_COMPLETE);
    }

    @Test
    void misorderedEventsAreRejected() {
        addFeed(createPush(Outcome.OK), CREATE, PUSH_B, PUSH_A).assertViolations(Invariant.EVENTS_COMPLETE);
        addFeed(createPush(Outcome.OK), PUSH_A, CREATE, PUSH_B).assertViolations(Invariant.EVENTS_COMPLETE);
    }

    @Test
    void settingsEventMayPrecedeOnlyAConcurrentPush() {
        Request update = new Request.UpdateSettings(NAME, Map.of());
        addFeed(createPush(Outcome.OK).addOperation(15, 25, update, Outcome.OK), CREATE, PUSH_A, UPDATE, PUSH_B)
                .assertViolations();
        addFeed(createPush(Outcome.OK).addOperation(21, 25, update, Outcome.OK), CREATE, PUSH_A, UPDATE, PUSH_B)
                .assertViolations(Invariant.EVENTS_COMPLETE);
    }

    @Test
    void deletionIsTheLastEvent() {
        Request deletion = new Request.DeleteRepository(NAME);
        FeedEvent delete = createEvent("delete", NAME);
        addFeed(createPush(Outcome.OK).addOperation(15, 25, deletion, Outcome.OK), CREATE, PUSH_A, PUSH_B, delete)
                .assertViolations();
        addFeed(createPush(Outcome.OK).addOperation(15, 25, deletion, Outcome.OK), CREATE, PUSH_A, delete, PUSH_B)
                .assertViolations(Invariant.EVENTS_COMPLETE);
    }

    @Test
    void creationFollowsADeletionOnlyAfterARestore() {
        FeedEvent delete = createEvent("delete", NAME);
        FeedEvent restore = new FeedEvent("create", "id", NAME, "later", List.of());
        Function<Outcome, HistoryBuilder> createHistory = outcome -> createPush(Outcome.OK)
                .addOperation(15, 16, new Request.DeleteRepository(NAME), Outcome.OK)
                .addOperation(17, 18, new Request.RestoreRepository(NAME, Map.of(MAIN, "b")), outcome);

        addFeed(createHistory.apply(Outcome.OK), CREATE, PUSH_A, PUSH_B, delete, restore)
                .assertViolations();
        addFeed(createHistory.apply(Outcome.OK), CREATE, PUSH_A, PUSH_B, delete)
                .assertViolations(Invariant.EVENTS_COMPLETE);
        addFeed(createHistory.apply(Outcome.REFUSED), CREATE, PUSH_A, PUSH_B, delete, restore)
                .assertViolations(Invariant.EVENTS_COMPLETE);
    }

    @Test
    void eventAfterRenameNeedsTheNewName() {
        Request rename = new Request.CopyRepository(NEW_NAME, NAME, true);
        FeedEvent renamed = createEvent("update", NEW_NAME);
        addFeed(createPush(Outcome.OK).addOperation(15, 25, rename, Outcome.OK), CREATE, PUSH_A, PUSH_B, renamed)
                .assertViolations();
        addFeed(createPush(Outcome.OK).addOperation(15, 25, rename, Outcome.OK), CREATE, PUSH_A, renamed, PUSH_B)
                .assertViolations(Invariant.EVENTS_COMPLETE);
    }

    private static HistoryBuilder createPush(Outcome outcome) {
        return new HistoryBuilder().addPush(10, 20, "a", "b", outcome);
    }

    private static HistoryBuilder addFeed(HistoryBuilder history, FeedEvent... events) {
        return history.addOperation(100, 103, new Request.DrainEvents(), Outcome.OK)
                .addOperation(101, 102, new Request.ReadEvents(""), Response.ofEvents(List.of(events)));
    }

    private static FeedEvent createEvent(String type, String name, RefChange... updates) {
        return new FeedEvent(type, "id", name, "time", List.of(updates));
    }
}
