package dev.packtable.store.simulation;

import static dev.packtable.store.simulation.Violation.checkInvariant;

import dev.packtable.store.MaintenanceReport;
import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositoryStore;
import java.util.Set;

/** Runs maintenance on request. Only a detach has an observable effect: the repository changes its pool. */
final class MaintenanceOperation extends Operation {
    private final Set<MaintenanceTask> tasks;

    MaintenanceOperation(ClientContext context, RepositoryName name, Set<MaintenanceTask> tasks) {
        super(context, name);
        this.tasks = tasks;
    }

    boolean isDetach() {
        return tasks.contains(MaintenanceTask.DETACH);
    }

    @Override
    boolean isAtomic() {
        return false;
    }

    @Override
    void execute(RepositoryStore store) {
        recordEvent(tasks::toString);
        if (tasks.contains(MaintenanceTask.GC)) {
            context.retention().recordEnding(this);
        }
        MaintenanceReport report = store.runMaintenance(name, tasks, ProgressListener.NONE);
        checkInvariant(
                report.lostObjectCount() == 0
                        && report.affectedRepositories().isEmpty()
                        && report.repairedRepositories().isEmpty(),
                "P2: maintenance of %s reports damage: %s",
                name,
                report);
        if (tasks.contains(MaintenanceTask.DETACH)) {
            checkHasTakenEffect();
        }
        if (report.removedObjectCount() > 0) {
            recordOutcome(Coverage.Outcome.OBJECTS_COLLECTED);
        }
        if (report.verifiedObjectCount() > 0) {
            recordOutcome(Coverage.Outcome.POOL_VERIFIED);
        }
    }

    @Override
    void checkEffect(Transition transition) {
        checkInvariant(
                tasks.contains(MaintenanceTask.DETACH) && transition.isUpdateOf(name) && transition.changesOnlyPool(),
                "%s of %s caused %s",
                tasks,
                name,
                transition);
        recordOutcome(Coverage.Outcome.REPOSITORY_DETACHED);
    }
}
