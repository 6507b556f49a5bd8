package dev.packtable.store.simulation;

import static dev.packtable.store.simulation.Violation.checkInvariant;

import dev.packtable.store.NameTakenException;
import dev.packtable.store.PackResponse;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositoryNotFoundException;
import dev.packtable.store.RepositoryStore;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One request of a client, and its specification. It takes effect at most once. It must have done so if it succeeds, and
 * must never do so if it is refused. What it reads must have been true at some instant since its start.
 */
abstract class Operation {
    final ClientContext context;
    final SeededRandom random;
    final ObjectGraph graph;
    final RepositoryName name;

    private String label = "";
    private int startStateIndex;
    private long startNanos;
    private @Nullable Transition effect;
    private boolean isCancelled;
    private Status status = Status.RUNNING;
    private String refusalMessage = "";

    /** An operation whose front end has crashed stays {@code RUNNING}. */
    enum Status {
        RUNNING,
        SUCCEEDED,
        REFUSED,
        UNKNOWN
    }

    /** A repository that the store has opened, and the state of the model that it matches. */
    record Snapshot(Repository repository, ModelRepository state) {}

    Operation(ClientContext context, RepositoryName name) {
        this.context = context;
        this.name = name;
        random = context.random();
        graph = context.graph();
    }

    /** Sends the request, and checks the response. */
    abstract void execute(RepositoryStore store) throws IOException;

    /** Throws unless this operation is allowed to cause {@code transition} now. */
    void checkEffect(Transition transition) {
        throw new Violation(label + " must change nothing, but caused " + transition, null);
    }

    /** Returns whether a failure implies that the operation has had no effect. */
    boolean isAtomic() {
        return true;
    }

    /** Returns the names that the operation needs to exist. */
    List<RepositoryName> listRequiredNames() {
        return List.of(name);
    }

    boolean mayReportNotFound(RepositoryName missingName) {
        return wasAbsent(missingName);
    }

    /** Returns the name that the operation needs to be unused. */
    Optional<RepositoryName> findNewName() {
        return Optional.empty();
    }

    /** Simulates a client that disconnects. */
    final void cancel() {
        isCancelled = true;
    }

    final boolean isCancelled() {
        return isCancelled;
    }

    final void run(RepositoryStore store) {
        label = getClass().getSimpleName().replace("Operation", "")
                + context.scheduler().getRunningThread().id;
        startStateIndex = context.model().getStateIndex();
        startNanos = context.scheduler().getTimeNanos();
        recordEvent(() -> "starts on " + name);
        try {
            execute(store);
            status = Status.SUCCEEDED;
        } catch (UnknownOutcomeException _) {
            status = Status.UNKNOWN;
        } catch (UnavailableException e) {
            recordRefusal(e, context.refusals().isJustified(this, e));
        } catch (RepositoryNotFoundException e) {
            recordRefusal(
                    e,
                    listRequiredNames().stream()
                            .filter(requiredName -> e.getMessage().equals("repository " + requiredName + " not found"))
                            .anyMatch(this::mayReportNotFound));
        } catch (NameTakenException e) {
            recordOutcome(Coverage.Outcome.NAME_TAKEN);
            recordRefusal(
                    e,
                    findNewName()
                            .filter(newName -> !listStates(newName).isEmpty())
                            .isPresent());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        recordEvent(status::name);
    }

    final void recordEffect(Transition transition) {
        checkInvariant(effect == null, "%s took effect twice: %s", label, transition);
        checkInvariant(
                status != Status.SUCCEEDED && !(status == Status.REFUSED && isAtomic()),
                "P5: %s took effect after it had %s: %s",
                label,
                status,
                transition);
        checkEffect(transition);
        effect = transition;
        if (status == Status.UNKNOWN) {
            recordOutcome(Coverage.Outcome.APPLIED_AFTER_UNKNOWN_OUTCOME);
        }
    }

    final void checkHasTakenEffect() {
        checkInvariant(effect != null, "P1: %s was acknowledged, but has had no effect", label);
    }

    /** Checks that the operation has taken effect on the repository that it returned. */
    final void checkAcknowledged(Repository result) {
        checkHasTakenEffect();
        checkInvariant(
                result.getId().equals(effect.after().id()),
                "%s returned the repository %s after %s",
                label,
                result.getId(),
                effect);
    }

    final String getLabel() {
        return label;
    }

    final long getStartNanos() {
        return startNanos;
    }

    final Status getStatus() {
        return status;
    }

    final boolean wasRefusedWith(String messagePrefix) {
        return refusalMessage.startsWith(messagePrefix);
    }

    /** Returns the states that {@code repositoryName} has had since this operation started. */
    final List<ModelRepository> listStates(RepositoryName repositoryName) {
        return context.model().listStatesSince(startStateIndex, repositoryName);
    }

    final boolean wasAbsent(RepositoryName repositoryName) {
        return context.model().wasAbsentSince(startStateIndex, repositoryName);
    }

    final Snapshot openSnapshot(RepositoryStore store, RepositoryName repositoryName) {
        Repository repository = store.open(repositoryName, /* listsRefs= */ true);
        checkInvariant(
                repository.getSettings().name().equals(repositoryName),
                "opening %s returned %s",
                repositoryName,
                repository.getSettings());
        return matchSnapshot(repository);
    }

    final Snapshot matchSnapshot(Repository repository) {
        List<ModelRepository> states = listStates(repository.getSettings().name());
        SortedMap<String, ModelObject> refs = ModelRepository.readRefs(repository, graph);
        return states.stream()
                .filter(state -> state.id().equals(repository.getId())
                        && state.pool().value() == repository.getVersion().poolId()
                        && state.settings().equals(repository.getSettings())
                        && state.refs().equals(refs))
                .findFirst()
                .map(state -> new Snapshot(repository, state))
                .orElseThrow(
                        () -> new Violation("P4: " + label + " read " + refs + ", expected one of " + states, null));
    }

    /**
     * Returns the objects that the repository of {@code snapshot} has reached, in the same pool, throughout this
     * operation. GC and the sweep may have removed any other.
     */
    final ObjectSet computeAlwaysReachable(ModelRepository snapshot) {
        return listStates(snapshot.getName()).stream()
                .map(state -> state.id().equals(snapshot.id()) && state.pool().equals(snapshot.pool())
                        ? state.computeReachable()
                        : ObjectSet.EMPTY)
                .reduce(
                        wasAbsent(snapshot.getName()) ? ObjectSet.EMPTY : snapshot.computeReachable(),
                        ObjectSet::intersect);
    }

    final byte[] downloadPack(PackResponse response) throws IOException {
        context.faults().simulateTransfer("fetch response");
        ByteArrayOutputStream output = new ByteArrayOutputStream() {
            @Override
            public synchronized void write(byte[] buffer, int offset, int length) {
                if (random.nextBoolean(0.1)) {
                    context.faults().simulateTransfer("pack download");
                }
                super.write(buffer, offset, length);
            }
        };
        response.writeTo(output);
        return output.toByteArray();
    }

    final void recordEvent(Supplier<String> description) {
        context.scheduler().recordEvent(description);
    }

    final void recordOutcome(Coverage.Outcome outcome) {
        context.coverage().recordHit(outcome);
    }

    private void recordRefusal(RuntimeException refusal, boolean isJustified) {
        recordEvent(refusal::toString);
        if (!isJustified || (effect != null && isAtomic())) {
            throw new Violation(
                    "P5: " + label + " was refused " + (isJustified ? "after it took effect" : "without a cause") + ": "
                            + refusal.getMessage(),
                    refusal);
        }
        status = Status.REFUSED;
        refusalMessage = String.valueOf(refusal.getMessage());
    }
}
