package dev.packtable.chaos.check;

import static dev.packtable.chaos.check.HistoryBuilder.MAIN;
import static dev.packtable.chaos.check.HistoryBuilder.NAME;

import dev.packtable.chaos.record.Invariant;
import dev.packtable.chaos.record.Outcome;
import dev.packtable.chaos.record.Request;
import dev.packtable.chaos.record.Response;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RestoredSnapshotTest {
    @Test
    void snapshotHasAStateThatExistedDuringTheBackup() {
        addBackup(createPush(10, 20), Map.of(NAME, "b")).assertViolations();
        addBackup(createPush(55, 56), Map.of(NAME, "a")).assertViolations();
        addBackup(createPush(55, 56), Map.of(NAME, "b")).assertViolations();
        addBackup(createPush(10, 20), Map.of(NAME, "a")).assertViolations(Invariant.BACKUPS_COMPLETE);
        addBackup(createPush(61, 62), Map.of(NAME, "b")).assertViolations(Invariant.BACKUPS_COMPLETE);
    }

    @Test
    void snapshotHasExactlyTheExistingRepositories() {
        Request deletion = new Request.DeleteRepository(NAME);
        addBackup(new HistoryBuilder().addOperation(10, 20, deletion, Outcome.OK), Map.of())
                .assertViolations();
        addBackup(new HistoryBuilder().addOperation(10, 20, deletion, Outcome.OK), Map.of(NAME, "a"))
                .assertViolations(Invariant.BACKUPS_COMPLETE);
        addBackup(new HistoryBuilder(), Map.of()).assertViolations(Invariant.BACKUPS_COMPLETE);
    }

    @Test
    void repositoryThatIsRenamedDuringTheBackupHasOneOfItsNames() {
        Request rename = new Request.CopyRepository("owner/new", NAME, true);
        addBackup(
                        new HistoryBuilder()
                                .addOperation(55, 56, rename, Outcome.OK)
                                .addListing(57, 58, "owner/new", Map.of(MAIN, "a")),
                        Map.of("owner/new", "a"))
                .assertViolations();
        addBackup(new HistoryBuilder().addOperation(55, 56, rename, Outcome.OK).addListing(10, 20, "a"), Map.of())
                .assertViolations(Invariant.BACKUPS_COMPLETE);
    }

    private static HistoryBuilder createPush(long start, long end) {
        return new HistoryBuilder().addPush(start, end, "a", "b", Outcome.OK);
    }

    /** Adds a backup from time 50 to 60, and its restore. */
    private static HistoryBuilder addBackup(HistoryBuilder history, Map<String, String> mainIdsByName) {
        history.addOperation(50, 60, new Request.CreateBackup(), Response.of(Outcome.OK, "snapshot"));
        mainIdsByName.forEach((name, id) -> history.addOperation(
                101, 102, new Request.CloneRestored("snapshot", name), Response.ofRefs(Map.of(MAIN, id))));
        return history.addOperation(100, 103, new Request.RestoreBackup("snapshot"), Outcome.OK);
    }
}
