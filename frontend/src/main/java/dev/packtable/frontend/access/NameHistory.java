package dev.packtable.frontend.access;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import dev.packtable.frontend.request.Json;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositoryStore;
import dev.packtable.table.ClusterVersion;
import dev.packtable.table.Condition;
import dev.packtable.table.KeyRange;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import dev.packtable.table.VersionedCell;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records when each name was last given up, so that an older token for that name does not open the next repository that
 * takes it. A name has a cell in the metadata table from its first rename or deletion on. Thread-safe.
 *
 * <p>The issue time and the release come from different clocks, so a token whose order to the release is in doubt is refused.
 * A name that no other repository has had needs no time.
 */
public final class NameHistory {
    private static final Logger LOG = LoggerFactory.getLogger(NameHistory.class);
    private static final int PARTITION_COUNT = 16;
    private static final int MAX_CACHED_COUNT = 10_000;

    /** Two times from different clocks are ordered only if they are at least this far apart. */
    private static final long CLOCK_MARGIN_MICROS = TimeUnit.MINUTES.toMicros(5);

    /** An issue time that is further in the future shows a wrong clock. */
    private static final long MAX_ISSUE_LEAD_MICROS = TimeUnit.MINUTES.toMicros(1);

    /** Bounds how long one token with a wrong issue time keeps the names that are released later from new tokens. */
    private static final long MAX_RELEASE_LEAD_MICROS = TimeUnit.DAYS.toMicros(1);

    private static final Assignment NONE = new Assignment("", Long.MIN_VALUE, null, Long.MIN_VALUE, false);

    /** No name has a space. */
    private static final ByteString RECOVERY_KEY = ByteString.copyFromUtf8(" recovery");

    private static final VersionedCell NO_RECOVERY = new VersionedCell(RECOVERY_KEY, encodeJson(Long.MIN_VALUE), 0);

    /**
     * Which tokens for a name open one repository.
     *
     * @param startMicros when the previous repository gave the name up, or at most 0 if there was none
     * @param creator the token that gave the repository this name, as release 0.3.0 records it
     * @param endMicros when the repository last gave the name up, or {@code startMicros} if it never has
     * @param isEndPending whether {@code endMicros} precedes the commit of that rename or deletion
     */
    record Assignment(
            String repositoryId, long startMicros, @Nullable Issuance creator, long endMicros, boolean isEndPending) {
        Assignment withEnd(long nowMicros, boolean isPending) {
            return new Assignment(repositoryId, startMicros, creator, Math.max(endMicros, nowMicros), isPending);
        }
    }

    /**
     * A period in which a repository had a name, kept for the case that it takes the name back from another repository. An
     * empty period admits only its {@code creator}.
     *
     * @param endMicros precedes the commit of the rename or deletion, so no token for a later repository is that old
     */
    record NamePeriod(long startMicros, @Nullable Issuance creator, long endMicros) {
        static NamePeriod admitting(Issuance token) {
            return new NamePeriod(Long.MAX_VALUE, token, 0);
        }
    }

    /** {@code recoveryMicros} follows every release whose record a tablet recovery may have lost */
    private record HistoryRead(Optional<VersionedCell> cell, long recoveryMicros) {}

    /** Identifies a token or SSH key, and tells when it was issued. */
    public record Issuance(String subject, long epochMicros) {
        static Issuance withoutTime(String fingerprint) {
            return new Issuance(fingerprint, Long.MIN_VALUE);
        }

        boolean hasTime() {
            return epochMicros != Long.MIN_VALUE;
        }
    }

    /** One continuous use of a name by a repository. */
    private record NameUse(String refLogId, RepositoryName name, long nameEpochMillis) {}

    private final MetadataTable table;

    private final InstantSource clock;

    /** A token that this instance has seen precedes its later releases, whatever the clocks say. */
    private final LongAccumulator maxIssueMicros = new LongAccumulator(Math::max, Long.MIN_VALUE);

    private final Cache<NameUse, Long> startMicrosByUse = Caffeine.newBuilder()
            .maximumSize(MAX_CACHED_COUNT)
            .executor(Runnable::run)
            .build();

    public NameHistory(MetadataTable table, InstantSource clock) {
        this.clock = clock;
        this.table = table;
    }

    /** Returns the time to store with a new grant, or null if the cluster version is too low for that. */
    public @Nullable Long findIssueMicros() {
        return table.isEnabled(ClusterVersion.V3) ? Long.valueOf(getEpochMicros()) : null;
    }

    /** Returns {@code grant} without the repositories that may have taken one of its exact names from another after {@code token}. */
    public Grant bindNames(Grant grant, Issuance token) {
        return grant.bindNames(new Binding(this, token));
    }

    private long getEpochMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, clock.instant());
    }

    private long getReleaseMicros() {
        return Math.max(getEpochMicros(), maxIssueMicros.get());
    }

    /**
     * Must precede the rename or deletion of {@code repository}. It has no effect while the repository keeps its name, or if
     * {@code store} has given that to another one.
     */
    public void recordRelease(Repository repository, RepositoryStore store) {
        if (!isRecorded(repository.getSettings().name())) {
            return;
        }
        long nowMicros = getEpochMicros();
        updateAssignment(
                repository,
                () -> store.open(repository.getSettings().name()).getId().equals(repository.getId()),
                current -> List.of(
                        createPut(
                                repository.getSettings().name(),
                                current.withEnd(getReleaseMicros(), /* isPending= */ true)),
                        new Mutation.Put(
                                getNamePeriodPrefix(repository)
                                        .concat(ByteString.copyFromUtf8(Long.toString(current.startMicros()))),
                                encodeJson(new NamePeriod(current.startMicros(), current.creator(), nowMicros)))));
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

    /** Lets {@code token}, whatever its age, open {@code repository} by its current name. */
    private void admitToken(Repository repository, Issuance token) {
        if (!accepts(repository, token)) {
            ByteString key = getNamePeriodPrefix(repository)
                    .concat(ByteString.copyFromUtf8(token.epochMicros() + " " + token.subject()));
            var _ = tryWrite(
                    repository.getSettings().name(),
                    List.of(),
                    List.of(new Mutation.Put(key, encodeJson(NamePeriod.admitting(token)))));
        }
    }

    private boolean accepts(Repository repository, Issuance token) {
        if (token.epochMicros() <= getEpochMicros() + MAX_RELEASE_LEAD_MICROS) {
            maxIssueMicros.accumulate(token.epochMicros());
        }
        RepositoryName name = repository.getSettings().name();
        NameUse use = new NameUse(repository.getRefLogId(), name, repository.getNameEpochMillis());
        Long startMicros = startMicrosByUse.getIfPresent(use);
        if (startMicros != null && isIssuedAfter(token, startMicros)) {
            return true;
        }
        Assignment assignment = decodeAssignment(readConfirmedCell(name, repository.getId()), repository);
        startMicrosByUse.put(use, assignment.startMicros());
        return isIssuedAfter(token, assignment.startMicros())
                || token.equals(assignment.creator())
                || readNamePeriods(repository)
                        .anyMatch(period -> token.equals(period.creator()) || isIssuedDuring(token, period));
    }

    private boolean isIssuedAfter(Issuance token, long releaseMicros) {
        return releaseMicros <= 0
                || (token.epochMicros() >= releaseMicros
                        && token.epochMicros() - releaseMicros >= CLOCK_MARGIN_MICROS
                        && token.epochMicros() <= getEpochMicros() + MAX_ISSUE_LEAD_MICROS);
    }

    private boolean isIssuedDuring(Issuance token, NamePeriod period) {
        return token.hasTime()
                && isIssuedAfter(token, period.startMicros())
                && token.epochMicros() <= period.endMicros() - CLOCK_MARGIN_MICROS;
    }

    private Stream<NamePeriod> readNamePeriods(Repository repository) {
        RangeQuery query = RangeQuery.ofRange(KeyRange.ofPrefix(getNamePeriodPrefix(repository)));
        return table.read(getPartition(repository.getSettings().name()), List.of(query)).cells().getFirst().stream()
                .map(cell -> parseJson(cell, NamePeriod.class));
    }

    private boolean isRecorded(RepositoryName name) {
        return table.isEnabled(ClusterVersion.V3) && !name.isStaging();
    }

    /** Checks {@code hasName} after each read of the cell, so that a later release fails the write. */
    private void updateAssignment(
            Repository repository, BooleanSupplier hasName, Function<Assignment, List<Mutation>> change) {
        RepositoryName name = repository.getSettings().name();
        HistoryRead read;
        do {
            read = readConfirmedCell(name, repository.getId());
        } while (hasName.getAsBoolean()
                && !tryWrite(
                        name,
                        List.of(new Condition.VersionEquals(
                                getKey(name),
                                read.cell().map(VersionedCell::version).orElse(0L))),
                        change.apply(decodeAssignment(read, repository))));
    }

    /** Ends a pending release first, unless it is that of {@code holderId}, which still has the name. */
    private HistoryRead readConfirmedCell(RepositoryName name, @Nullable String holderId) {
        while (true) {
            HistoryRead read = readCell(name);
            Assignment stored = parseAssignment(read);
            if (!stored.isEndPending() || stored.repositoryId().equals(holderId)) {
                return read;
            }
            var _ = tryWrite(
                    name,
                    List.of(Condition.requireUnchanged(read.cell().orElseThrow())),
                    List.of(createPut(name, stored.withEnd(getReleaseMicros(), /* isPending= */ false))));
        }
    }

    /** The first read of a partition after a lossy recovery records the time. */
    private HistoryRead readCell(RepositoryName name) {
        while (true) {
            ReadResult read = table.read(
                    getPartition(name), List.of(RangeQuery.ofKey(getKey(name)), RangeQuery.ofKey(RECOVERY_KEY)));
            VersionedCell recovery = read.findFirst(1).orElse(NO_RECOVERY);
            if (!isRecorded(name) || !MetadataTable.mayBeReverted(recovery, read.version())) {
                return new HistoryRead(read.findFirst(0), parseJson(recovery, Long.class));
            }
            long recoveryMicros = Math.max(getEpochMicros(), parseJson(recovery, Long.class));
            var _ = tryWrite(
                    name,
                    List.of(Condition.requireUnchanged(recovery), new Condition.SameGeneration(read.version())),
                    List.of(new Mutation.Put(RECOVERY_KEY, encodeJson(recoveryMicros))));
        }
    }

    private boolean tryWrite(RepositoryName name, List<Condition> conditions, List<Mutation> mutations) {
        try {
            return table.write(getPartition(name), conditions, mutations).isApplied();
        } catch (UnknownOutcomeException e) {
            throw new UnavailableException("storage did not confirm a write to the history of the name", e);
        }
    }

    /** A release that a recovery has lost preceded both that recovery and the time at which {@code repository} took the name. */
    private static Assignment decodeAssignment(HistoryRead read, Repository repository) {
        Assignment stored = parseAssignment(read);
        long lostEndMicros =
                Math.min(read.recoveryMicros(), TimeUnit.MILLISECONDS.toMicros(repository.getNameEpochMillis()));
        long endMicros = Math.max(stored.endMicros(), lostEndMicros);
        return stored.repositoryId().equals(repository.getId())
                ? new Assignment(
                        repository.getId(),
                        Math.max(stored.startMicros(), lostEndMicros),
                        stored.creator(),
                        endMicros,
                        stored.isEndPending())
                : new Assignment(repository.getId(), endMicros, null, endMicros, false);
    }

    private static Assignment parseAssignment(HistoryRead read) {
        return read.cell().map(cell -> parseJson(cell, Assignment.class)).orElse(NONE);
    }

    private static <T> T parseJson(VersionedCell cell, Class<T> type) {
        return Json.parseDocument(cell.value().toByteArray(), type);
    }

    private static Mutation createPut(RepositoryName name, Assignment assignment) {
        return new Mutation.Put(getKey(name), encodeJson(assignment));
    }

    private static ByteString encodeJson(Object document) {
        try (ByteString.Output value = ByteString.newOutput()) {
            Json.writeLine(value, document);
            return value.toByteString();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static ByteString getKey(RepositoryName name) {
        return ByteString.copyFromUtf8(name.value());
    }

    private static ByteString getNamePeriodPrefix(Repository repository) {
        return ByteString.copyFromUtf8(repository.getSettings().name().value() + " " + repository.getId() + " ");
    }

    private static ByteString getPartition(RepositoryName name) {
        return ByteString.copyFromUtf8(
                "name_history/" + Math.floorMod(name.value().hashCode(), PARTITION_COUNT));
    }

    /** Limits the exact names of one token's grant to the repositories that {@code history} allows. */
    private record Binding(NameHistory history, Issuance token) implements Grant.NameBinding {
        @Override
        public boolean accepts(Repository repository) {
            return history.accepts(repository, token);
        }

        @Override
        public void addRepository(Repository repository) {
            history.admitToken(repository, token);
        }
    }
}
