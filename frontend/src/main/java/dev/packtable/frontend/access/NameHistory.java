package dev.packtable.frontend.access;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import dev.packtable.frontend.request.Json;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositoryStore;
import dev.packtable.store.RepositoryVersion;
import dev.packtable.table.Condition;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import dev.packtable.table.VersionedCell;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records when each name was last given up, so that an older token for that name does not open the next repository that
 * takes it. A name has a cell in the metadata table from its first rename or deletion on. Thread-safe.
 */
public final class NameHistory {
    private static final Logger LOG = LoggerFactory.getLogger(NameHistory.class);
    private static final int MIN_CLUSTER_VERSION = 3;
    private static final int PARTITION_COUNT = 16;
    private static final int MAX_CACHED_COUNT = 10_000;
    private static final Assignment NONE = new Assignment("", Long.MIN_VALUE, null, Long.MIN_VALUE, false);

    /**
     * Which tokens for a name open one repository.
     *
     * @param startMicros the earliest issue time, at which the previous repository gave the name up
     * @param creator the token that gave the repository this name, if it is older than that
     * @param endMicros when the repository last gave the name up, or {@code startMicros} if it never has
     * @param isEndPending whether {@code endMicros} precedes the commit of that rename or deletion
     */
    record Assignment(
            String repositoryId, long startMicros, @Nullable Issuance creator, long endMicros, boolean isEndPending) {
        Assignment withCurrentEnd(boolean isPending) {
            return new Assignment(repositoryId, startMicros, creator, Math.max(endMicros, getEpochMicros()), isPending);
        }

        boolean accepts(Issuance token) {
            return token.epochMicros() >= startMicros || token.equals(creator);
        }
    }

    /** To whom and when a token was issued. */
    public record Issuance(String subject, long epochMicros) {}

    private final MetadataTable table;

    /** A rename changes the version, so the start for one version is immutable. */
    private final Cache<RepositoryVersion, Long> startMicrosByVersion = Caffeine.newBuilder()
            .maximumSize(MAX_CACHED_COUNT)
            .executor(Runnable::run)
            .build();

    public NameHistory(MetadataTable table) {
        this.table = table;
    }

    /** Returns the time to store with a new grant, or null if the cluster version is too low for that. */
    public @Nullable Long findIssueMicros() {
        return table.getClusterVersion() >= MIN_CLUSTER_VERSION ? Long.valueOf(getEpochMicros()) : null;
    }

    /** Returns {@code grant} without the repositories that took one of its exact names from another after {@code issueMicros}. */
    public Grant bindNames(Grant grant, long issueMicros) {
        return grant.bindNames(new Binding(this, new Issuance(grant.subject(), issueMicros)));
    }

    private static long getEpochMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }

    /**
     * Must precede the rename or deletion of {@code repository}. It has no effect while the repository keeps its name, or if
     * {@code store} has given that to another one.
     */
    public void recordRelease(Repository repository, RepositoryStore store) {
        if (!isRecorded(repository.getSettings().name())) {
            return;
        }
        updateAssignment(
                repository,
                () -> store.open(repository.getSettings().name()).getId().equals(repository.getId()),
                current -> current.withCurrentEnd(/* isPending= */ true));
    }

    /** Follows each commit that gives up or takes {@code name}, so that a token from during its release counts as older. */
    public void confirmRelease(RepositoryName name) {
        if (isRecorded(name)) {
            try {
                var _ = readConfirmedCell(name, null);
            } catch (UnavailableException e) {
                LOG.debug("the next use of the name {} confirms its release", name, e);
            }
        }
    }

    /** Lets the token of {@code grant}, whatever its age, open the {@code repository} to which it has just given its name. */
    public void recordCreator(Repository repository, Grant grant) {
        Issuance token = grant.findNameBinding(repository.getSettings().name())
                .map(Binding::token)
                .orElse(null);
        if (token != null && !accepts(repository, token)) {
            updateAssignment(
                    repository,
                    () -> true,
                    current -> new Assignment(
                            current.repositoryId(),
                            current.startMicros(),
                            token,
                            current.endMicros(),
                            current.isEndPending()));
        }
    }

    private boolean accepts(Repository repository, Issuance token) {
        Long startMicros = startMicrosByVersion.getIfPresent(repository.getVersion());
        if (startMicros != null && token.epochMicros() >= startMicros) {
            return true;
        }
        Assignment assignment =
                decodeAssignment(readConfirmedCell(repository.getSettings().name(), repository.getId()), repository);
        startMicrosByVersion.put(repository.getVersion(), assignment.startMicros());
        return assignment.accepts(token);
    }

    private boolean isRecorded(RepositoryName name) {
        return table.getClusterVersion() >= MIN_CLUSTER_VERSION && !name.isStaging();
    }

    /** Checks {@code hasName} after each read of the cell, so that a later release fails the write. */
    private void updateAssignment(Repository repository, BooleanSupplier hasName, UnaryOperator<Assignment> change) {
        RepositoryName name = repository.getSettings().name();
        Optional<VersionedCell> cell;
        do {
            cell = readConfirmedCell(name, repository.getId());
        } while (hasName.getAsBoolean()
                && !tryReplace(
                        name,
                        cell.map(VersionedCell::version).orElse(0L),
                        change.apply(decodeAssignment(cell, repository))));
    }

    /** Ends a pending release first, unless it is that of {@code holderId}, which still has the name. */
    private Optional<VersionedCell> readConfirmedCell(RepositoryName name, @Nullable String holderId) {
        while (true) {
            Optional<VersionedCell> cell = table.readCell(getPartition(name), ByteString.copyFromUtf8(name.value()));
            Assignment stored = cell.map(NameHistory::parseAssignment).orElse(NONE);
            if (!stored.isEndPending() || stored.repositoryId().equals(holderId)) {
                return cell;
            }
            var _ = tryReplace(name, cell.orElseThrow().version(), stored.withCurrentEnd(/* isPending= */ false));
        }
    }

    private boolean tryReplace(RepositoryName name, long expectedVersion, Assignment assignment) {
        ByteString key = ByteString.copyFromUtf8(name.value());
        try {
            return table.write(
                            getPartition(name),
                            List.of(new Condition.VersionEquals(key, expectedVersion)),
                            List.of(new Mutation.Put(key, encodeAssignment(assignment))))
                    .isApplied();
        } catch (UnknownOutcomeException e) {
            throw new UnavailableException("storage did not confirm a write to the history of the name", e);
        }
    }

    private static Assignment decodeAssignment(Optional<VersionedCell> cell, Repository repository) {
        Assignment stored = cell.map(NameHistory::parseAssignment).orElse(NONE);
        return stored.repositoryId().equals(repository.getId())
                ? stored
                : new Assignment(repository.getId(), stored.endMicros(), null, stored.endMicros(), false);
    }

    private static Assignment parseAssignment(VersionedCell cell) {
        return Json.parseDocument(cell.value().toByteArray(), Assignment.class);
    }

    private static ByteString encodeAssignment(Assignment assignment) {
        try (ByteString.Output value = ByteString.newOutput()) {
            Json.writeLine(value, assignment);
            return value.toByteString();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static ByteString getPartition(RepositoryName name) {
        return ByteString.copyFromUtf8(
                "name_history/" + Math.floorMod(name.value().hashCode(), PARTITION_COUNT));
    }

    /** Limits the exact names of one token's grant to the repositories that {@code history} allows. */
    public record Binding(NameHistory history, Issuance token) {
        boolean accepts(Repository repository) {
            return history.accepts(repository, token);
        }
    }
}
