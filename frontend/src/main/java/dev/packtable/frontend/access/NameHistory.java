package dev.packtable.frontend.access;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import dev.packtable.frontend.request.Json;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositoryName;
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
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Records when each name was last given up, so that an older token for that name does not open the next repository that
 * takes it. A name has a cell in the metadata table from its first rename or deletion on. Thread-safe.
 */
public final class NameHistory {
    private static final int MIN_CLUSTER_VERSION = 3;
    private static final int PARTITION_COUNT = 16;
    private static final int MAX_CACHED_COUNT = 10_000;

    /**
     * Which tokens for a name open one repository.
     *
     * @param startMicros the earliest issue time, at which the previous repository gave the name up
     * @param creator the token that gave the repository this name, if it is older than that
     * @param endMicros when the repository last gave the name up, or {@code startMicros} if it never has
     */
    record Assignment(
            String repositoryId, long startMicros, @Nullable Issuance creator, long endMicros) {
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

    /** Must precede the rename or deletion of {@code repository}. It has no effect while the repository keeps its name. */
    public void recordRelease(Repository repository) {
        if (table.getClusterVersion() < MIN_CLUSTER_VERSION
                || repository.getSettings().name().isStaging()) {
            return;
        }
        try {
            updateAssignment(
                    repository,
                    current -> new Assignment(
                            current.repositoryId(),
                            current.startMicros(),
                            current.creator(),
                            Math.max(current.endMicros(), ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()))));
        } catch (UnknownOutcomeException e) {
            throw new UnavailableException("storage did not confirm a write to the history of the name", e);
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
                    current ->
                            new Assignment(current.repositoryId(), current.startMicros(), token, current.endMicros()));
        }
    }

    private boolean accepts(Repository repository, Issuance token) {
        Long startMicros = startMicrosByVersion.getIfPresent(repository.getVersion());
        if (startMicros != null && token.epochMicros() >= startMicros) {
            return true;
        }
        Assignment assignment =
                decodeAssignment(readCell(repository.getSettings().name()), repository);
        startMicrosByVersion.put(repository.getVersion(), assignment.startMicros());
        return assignment.accepts(token);
    }

    private void updateAssignment(Repository repository, UnaryOperator<Assignment> change) {
        RepositoryName name = repository.getSettings().name();
        ByteString key = ByteString.copyFromUtf8(name.value());
        for (boolean isApplied = false; !isApplied; ) {
            Optional<VersionedCell> cell = readCell(name);
            ByteString value = encodeAssignment(change.apply(decodeAssignment(cell, repository)));
            Condition unchanged = new Condition.VersionEquals(
                    key, cell.map(VersionedCell::version).orElse(0L));
            isApplied = table.write(getPartition(name), List.of(unchanged), List.of(new Mutation.Put(key, value)))
                    .isApplied();
        }
    }

    private Optional<VersionedCell> readCell(RepositoryName name) {
        return table.readCell(getPartition(name), ByteString.copyFromUtf8(name.value()));
    }

    private static Assignment decodeAssignment(Optional<VersionedCell> cell, Repository repository) {
        Assignment stored = cell.map(found -> Json.parseDocument(found.value().toByteArray(), Assignment.class))
                .orElse(new Assignment("", Long.MIN_VALUE, null, Long.MIN_VALUE));
        return stored.repositoryId().equals(repository.getId())
                ? stored
                : new Assignment(repository.getId(), stored.endMicros(), null, stored.endMicros());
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
