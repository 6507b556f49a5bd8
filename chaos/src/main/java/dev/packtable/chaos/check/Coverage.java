package dev.packtable.chaos.check;

import dev.packtable.chaos.record.Invariant;
import dev.packtable.chaos.record.Operation;
import dev.packtable.chaos.record.Outcome;
import dev.packtable.chaos.record.RefChange;
import dev.packtable.chaos.record.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * How much a history exercised. Without it, a cluster that refused everything would pass.
 *
 * @param pushCount acknowledged updates that sent objects
 * @param manyRefPushCount those of {@code pushCount} that updated at least 40 refs
 * @param raceCount updates that lost to an acknowledged, concurrent update of the same ref from the same value
 * @param cloneCount full clones whose objects were all hashed and connected
 * @param browseCount checked answers of the commit, log, tree, diff and archive endpoints
 * @param listingCount answered listings of repositories
 * @param transferCount runs of {@code packtable import} or {@code export} that exited with 0
 * @param apiCommitCount acknowledged commits and merges through REST
 * @param eventCount events that the feed delivered
 * @param backupCount snapshots that were created
 * @param restoredCount repositories that were restored and cloned
 * @param isolationProbeCount requests that were denied because the repository did not reach an object
 * @param accessCheckCount requests that a grant, a ref restriction or the callback denied or filtered as expected
 * @param copyCount forks and renames
 * @param failureCount requests that were refused or whose outcome is unknown
 */
public record Coverage(
        long operationCount,
        long pushCount,
        long manyRefPushCount,
        long raceCount,
        long cloneCount,
        long browseCount,
        long listingCount,
        long transferCount,
        long apiCommitCount,
        long eventCount,
        long backupCount,
        long restoredCount,
        long isolationProbeCount,
        long accessCheckCount,
        long copyCount,
        long deleteCount,
        long maintenanceCount,
        long faultCount,
        long failureCount) {
    private static final int MANY_REFS_COUNT = 40;
    private static final Set<Invariant> ACCESS_INVARIANTS =
            Set.of(Invariant.GRANTS_ENFORCED, Invariant.REF_RESTRICTIONS_ENFORCED, Invariant.CALLBACK_FAILS_CLOSED);

    private record RaceKey(String repository, String refName, String oldId) {}

    public static Coverage measureHistory(List<Operation> history) {
        List<Operation> operations = history.stream()
                .filter(operation -> operation.request() instanceof Request.OnRepository)
                .toList();
        return new Coverage(
                operations.size(),
                countSuccesses(
                        history,
                        request -> request instanceof Request.UpdateRefs update
                                && !update.parentIds().isEmpty()),
                countSuccesses(
                        history,
                        request -> request instanceof Request.UpdateRefs update
                                && !update.parentIds().isEmpty()
                                && update.changes().size() >= MANY_REFS_COUNT),
                countRaces(history),
                countSuccesses(history, request -> request instanceof Request.ReadObjects read && read.fullClone()),
                countChannelSuccesses(history, "browse"),
                countSuccesses(history, Request.ListRepositories.class::isInstance),
                countChannelSuccesses(history, "transfer"),
                countSuccesses(history, Request.CreateCommit.class::isInstance),
                history.stream()
                        .mapToLong(operation -> operation.response().events().size())
                        .sum(),
                countSuccesses(history, Request.CreateBackup.class::isInstance),
                countSuccesses(history, Request.CloneRestored.class::isInstance),
                countOutcomes(operations, Outcome.UNREACHABLE),
                countSuccesses(
                        history,
                        request -> request instanceof Request.Assertion assertion
                                && ACCESS_INVARIANTS.contains(assertion.invariant())),
                countSuccesses(history, Request.CopyRepository.class::isInstance),
                countSuccesses(history, Request.DeleteRepository.class::isInstance),
                countSuccesses(history, Request.RunMaintenance.class::isInstance),
                countSuccesses(history, Request.InjectFault.class::isInstance),
                countOutcomes(operations, Outcome.REFUSED) + countOutcomes(operations, Outcome.UNKNOWN));
    }

    @Override
    public String toString() {
        return String.format(
                Locale.ROOT,
                "%d operations, %d acknowledged pushes, %d pushes of many refs, %d same-ref races, %d verified clones,"
                        + " %d browse checks, %d repository listings, %d imports and exports,"
                        + " %d API commits and merges, %d events, %d backups, %d restored repositories, %d denied probes,"
                        + " %d access checks, %d forks and renames, %d deletes, %d maintenance runs, %d faults,"
                        + " %d refused or unknown",
                operationCount,
                pushCount,
                manyRefPushCount,
                raceCount,
                cloneCount,
                browseCount,
                listingCount,
                transferCount,
                apiCommitCount,
                eventCount,
                backupCount,
                restoredCount,
                isolationProbeCount,
                accessCheckCount,
                copyCount,
                deleteCount,
                maintenanceCount,
                faultCount,
                failureCount);
    }

    private static long countSuccesses(List<Operation> history, Predicate<Request> filter) {
        return history.stream()
                .filter(operation -> operation.response().hasSucceeded() && filter.test(operation.request()))
                .count();
    }

    private static long countChannelSuccesses(List<Operation> history, String protocol) {
        return history.stream()
                .filter(operation -> operation.response().hasSucceeded()
                        && operation.channel().endsWith(" " + protocol))
                .count();
    }

    private static long countOutcomes(List<Operation> history, Outcome outcome) {
        return history.stream()
                .filter(operation -> operation.response().outcome() == outcome)
                .count();
    }

    private static long countRaces(List<Operation> history) {
        Map<RaceKey, List<Operation>> groups = new HashMap<>();
        for (Operation operation : history) {
            if (operation.request() instanceof Request.UpdateRefs update) {
                RefChange change = update.changes().getFirst();
                groups.computeIfAbsent(
                                new RaceKey(update.repository(), change.name(), change.oldId()), _ -> new ArrayList<>())
                        .add(operation);
            }
        }
        return groups.values().stream()
                .flatMap(group ->
                        group.stream().filter(loser -> group.stream().anyMatch(winner -> hasLostRace(loser, winner))))
                .count();
    }

    private static boolean hasLostRace(Operation loser, Operation winner) {
        return loser.response().outcome() == Outcome.CONFLICT
                && winner.response().hasSucceeded()
                && winner.startNanos() < loser.endNanos()
                && loser.startNanos() < winner.endNanos();
    }
}
