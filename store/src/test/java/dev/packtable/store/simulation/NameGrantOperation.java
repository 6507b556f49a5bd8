package dev.packtable.store.simulation;

import static dev.packtable.store.simulation.Violation.checkInvariant;

import dev.packtable.store.GrantIssuance;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositoryStore;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Checks grants by name against a repository: those of the name's earlier repositories, or any if there was none. */
final class NameGrantOperation extends Operation {
    NameGrantOperation(ClientContext context, RepositoryName name) {
        super(context, name);
    }

    @Override
    void execute(RepositoryStore store) {
        List<Model.NameUse> uses = context.model().listNameUses(name);
        Repository repository = openSnapshot(store, name).repository();
        GrantIssuance untimed = GrantIssuance.withoutTime(getLabel());
        if (context.model().listNameUses(name).size() == 1) {
            boolean isAccepted = repository.acceptsNameGrant(untimed);
            checkInvariant(
                    isAccepted || context.model().listNameUses(name).size() > 1 || mayHaveExpiredHistory(),
                    "the only repository of %s refuses a grant",
                    name);
        }

        // The issuer's clock is as wrong as the margin allows.
        long skewMicros = TimeUnit.SECONDS.toMicros(context.clockMarginSeconds()) - 1_000;
        for (Model.NameUse use : uses) {
            if (use.hasEnded() && !use.repositoryId().equals(repository.getId())) {
                for (GrantIssuance grant : List.of(
                        new GrantIssuance(getLabel(), toEpochMicros(use.endNanos()) + skewMicros),
                        new GrantIssuance(getLabel(), toEpochMicros(use.startNanos()) - skewMicros),
                        untimed)) {
                    checkInvariant(
                            !repository.acceptsNameGrant(grant)
                                    || (grant.hasTime() && context.faults().hasClockJumped()),
                            "%s for %s opens the repository %s",
                            grant,
                            use,
                            repository.getId());
                }
                recordOutcome(Coverage.Outcome.GRANT_OF_EARLIER_REPOSITORY_REFUSED);
            }
        }
    }

    /** A request can be paused until the only repository of the name has lost it, and the history of that name has expired. */
    private boolean mayHaveExpiredHistory() {
        Model.NameUse use = context.model().listNameUses(name).getFirst();
        return use.hasEnded()
                && (context.faults().hasClockJumped()
                        || context.scheduler().getTimeNanos() - use.endNanos()
                                >= TimeUnit.SECONDS.toNanos(context.nameHistorySeconds()));
    }

    private static long toEpochMicros(long timeNanos) {
        return TimeUnit.MILLISECONDS.toMicros(
                SimulatedRuntime.START_EPOCH_MILLIS + TimeUnit.NANOSECONDS.toMillis(timeNanos));
    }
}
