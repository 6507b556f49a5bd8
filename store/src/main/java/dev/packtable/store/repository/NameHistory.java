package dev.packtable.store.repository;

import static dev.packtable.store.repository.NameHistoryCells.RECOVERY_KEY;
import static dev.packtable.store.repository.NameHistoryCells.createJsonPut;
import static dev.packtable.store.repository.NameHistoryCells.getAssignmentKey;
import static dev.packtable.store.repository.NameHistoryCells.getExpiryKey;
import static dev.packtable.store.repository.NameHistoryCells.getPartition;
import static dev.packtable.store.repository.NameHistoryCells.getPeriodKey;
import static dev.packtable.store.repository.NameHistoryCells.parseJson;

import com.google.protobuf.ByteString;
import dev.packtable.store.GrantIssuance;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.proto.RepositoryRecord;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.repository.NameHistoryCells.Assignment;
import dev.packtable.store.repository.NameHistoryCells.NamePeriod;
import dev.packtable.store.runtime.Parallel;
import dev.packtable.store.runtime.RarePath;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.support.SharedCache;
import dev.packtable.store.support.SweepSlice;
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
import dev.packtable.table.WriteResult;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records when each name was last given up, so that an older grant for that name does not open the next repository that takes
 * it. Thread-safe.
 *
 * <p>A rename or deletion is marked as pending before its commit, and gets its time afterwards. That time is the start of the
 * name's next use. From cluster version 4 a repository's record has its start, so a check usually reads nothing. The issue time of
 * a grant comes from another clock, so a grant whose order to the start is in doubt is refused.
 */
final class NameHistory {
    private static final Logger LOG = LoggerFactory.getLogger(NameHistory.class);

    /** An issue time that is further in the future shows a wrong clock. */
    private static final long MAX_ISSUE_LEAD_MICROS = TimeUnit.MINUTES.toMicros(1);

    /** Bounds how long one grant with a wrong issue time keeps the names that are released later from new grants. */
    private static final long MAX_RELEASE_LEAD_MICROS = TimeUnit.DAYS.toMicros(1);

    private final MetadataTable metadata;
    private final SharedCache cache;
    private final StoreRuntime runtime;
    private final FormatHints formatHints;

    /** Reads the repository that has a name now. */
    private final Function<RepositoryName, Optional<RepositoryState>> holderReader;

    /** A grant that this instance has checked precedes its later releases, whatever the clocks say. */
    private final LongAccumulator maxIssueMicros = new LongAccumulator(Math::max, Long.MIN_VALUE);

    NameHistory(
            MetadataTable metadata,
            SharedCache cache,
            StoreRuntime runtime,
            FormatHints formatHints,
            Function<RepositoryName, Optional<RepositoryState>> holderReader) {
        this.metadata = metadata;
        this.cache = cache;
        this.runtime = runtime;
        this.formatHints = formatHints;
        this.holderReader = holderReader;
    }

    /**
     * Adds the time, and the start of the name's use, to the {@code record} of a repository that is about to take its name. The
     * caller has reserved that name, so any pending release has been committed. Waits if the previous repository had another {@code format}.
     */
    RepositoryRecord addNameTimes(RepositoryRecord record, String repositoryId, ObjectFormat format) {
        RepositoryName name = new RepositoryName(record.getName());
        long nameEpochMillis = runtime.getEpochMillis() + 1;
        RepositoryRecord.Builder result =
                record.toBuilder().setNameEpochMillis(nameEpochMillis).clearNameStartMicros();
        if (isRecorded(name) && metadata.isEnabled(ClusterVersion.V4)) {
            HistoryRead read = readHistory(name);
            if (read.getAssignment().hasOtherFormat(format)) {
                formatHints.invalidateHints(
                        name, read.assignmentCell().orElseThrow().version());
            }
            result.setNameStartMicros(Math.max(0, computeStart(read, repositoryId, nameEpochMillis)));
        }
        return result.build();
    }

    /**
     * Must precede the rename or deletion of {@code state}, and has no effect while the repository keeps its name. Returns the task
     * to run after the commit, which never throws.
     */
    Runnable startRelease(RepositoryState state) {
        RepositoryName name = state.getSettings().name();
        if (!isRecorded(name)) {
            return () -> {};
        }
        while (true) {
            HistoryRead read = readHistory(name);
            // Checked after the read, so that a later release fails the write.
            if (!hasName(state)) {
                return () -> {};
            }
            long startMicros = getStart(read, state);
            Assignment stored = read.getAssignment();
            GrantIssuance creator = read.isOf(state.getPublicId()) ? stored.creator() : null;
            Assignment pending = new Assignment(
                            state.getPublicId(),
                            startMicros,
                            creator,
                            Math.max(startMicros, stored.endMicros()),
                            true,
                            state.getLoader().getObjectFormat() == ObjectFormat.SHA_256)
                    .withEnd(getReleaseMicros(), /* isPending= */ true);
            List<Mutation> mutations = List.of(
                    createJsonPut(getAssignmentKey(name), pending),
                    createJsonPut(
                            getPeriodKey(name, state.getPublicId(), Long.toString(startMicros)),
                            new NamePeriod(startMicros, creator, getEpochMicros())));
            if (write(name, List.of(read.requireUnchanged()), mutations) instanceof WriteResult.Applied applied) {
                return () -> finishRelease(name, pending, applied.version());
            }
        }
    }

    private void finishRelease(RepositoryName name, Assignment pending, long version) {
        try {
            confirmRelease(name, pending, new Condition.VersionEquals(getAssignmentKey(name), version));
        } catch (UnavailableException e) {
            LOG.debug("the next use of the name {} gives its release a time", name, e);
        }
    }

    /** The repository of {@code pending} must have lost the name since the read on which {@code unchanged} is based. */
    private void confirmRelease(RepositoryName name, Assignment pending, Condition unchanged) {
        Assignment confirmed = pending.withEnd(getReleaseMicros(), /* isPending= */ false);
        var _ = write(name, List.of(unchanged), List.of(createJsonPut(getAssignmentKey(name), confirmed)));
    }

    /** As {@link dev.packtable.store.Repository#acceptsNameGrant}. */
    boolean acceptsGrant(RepositoryState state, GrantIssuance grant) {
        if (grant.epochMicros() <= getEpochMicros() + MAX_RELEASE_LEAD_MICROS) {
            maxIssueMicros.accumulate(grant.epochMicros());
        }
        RepositoryName name = state.getSettings().name();
        if (isIssuedAfter(grant, findStart(state)) && !mayBeForLaterRepository(grant, state)) {
            return true;
        }
        ReadResult read = metadata.read(
                getPartition(name),
                List.of(
                        RangeQuery.ofRange(KeyRange.ofPrefix(getPeriodKey(name, state.getPublicId(), ""))),
                        RangeQuery.ofKey(getAssignmentKey(name))));
        Assignment stored = parseAssignment(read.findFirst(1));
        return (stored.repositoryId().equals(state.getPublicId()) && grant.equals(stored.creator()))
                || read.cells().getFirst().stream()
                        .map(cell -> parseJson(cell, NamePeriod.class))
                        .anyMatch(period -> grant.equals(period.creator()) || isIssuedDuring(grant, period));
    }

    /** Returns whether {@code state} is deleted, {@code grant} may be newer than that, and another repository may have had the name since. */
    private boolean mayBeForLaterRepository(GrantIssuance grant, RepositoryState state) {
        long deletionMicros =
                TimeUnit.MILLISECONDS.toMicros(state.getRecord().getDeletion().getEpochMillis());
        if (!state.isDeleted() || (grant.hasTime() && grant.epochMicros() <= deletionMicros)) {
            return false;
        }
        RepositoryName name = state.getSettings().name();
        // A holder records its release before it loses the name, so one of these reads finds it.
        return holderReader.apply(name).stream()
                        .anyMatch(holder -> !holder.getPublicId().equals(state.getPublicId()))
                || !readHistory(name).isOf(state.getPublicId());
    }

    /** As {@link dev.packtable.store.Repository#admitNameGrant}. */
    void admitGrant(RepositoryState state, GrantIssuance grant) {
        RepositoryName name = state.getSettings().name();
        if (!acceptsGrant(state, grant)) {
            ByteString key = getPeriodKey(name, state.getPublicId(), grant.epochMicros() + " " + grant.subject());
            NamePeriod emptyPeriod = new NamePeriod(Long.MAX_VALUE, grant, getEpochMicros());
            var _ = write(name, List.of(), List.of(createJsonPut(key, emptyPeriod)));
        }
    }

    private boolean isIssuedAfter(GrantIssuance grant, long releaseMicros) {
        return releaseMicros <= 0
                || (grant.epochMicros() >= releaseMicros
                        && grant.epochMicros() - releaseMicros >= getMicros(Threshold.CLOCK_MARGIN_SECONDS)
                        && grant.epochMicros() <= getEpochMicros() + MAX_ISSUE_LEAD_MICROS);
    }

    private boolean isIssuedDuring(GrantIssuance grant, NamePeriod period) {
        return grant.hasTime()
                && isIssuedAfter(grant, period.startMicros())
                && grant.epochMicros() <= period.endMicros() - getMicros(Threshold.CLOCK_MARGIN_SECONDS);
    }

    /** Follows a commit that may have named {@code state}, so that a pending release gets an early time. Never throws. */
    void resolveStart(RepositoryState state) {
        try {
            if (isRecorded(state.getSettings().name())) {
                var _ = findStart(state);
            }
        } catch (UnavailableException e) {
            LOG.debug(
                    "the first check of a grant for {} finds its start",
                    state.getSettings().name(),
                    e);
        }
    }

    /** A repository that took its name before cluster version 4 needs a read, once in each process. */
    private long findStart(RepositoryState state) {
        RepositoryRecord record = state.getRecord();
        if (record.hasNameStartMicros()) {
            return record.getNameStartMicros();
        }
        RepositoryName name = state.getSettings().name();
        return cache.get(new StartKey(state.getCreatedAs(), name, record.getNameEpochMillis()), () -> {
            HistoryRead read = readHistory(name);
            // Otherwise each process would give the release of the previous repository another time.
            while (read.getAssignment().isEndPending() && !read.isOf(state.getPublicId()) && hasName(state)) {
                confirmRelease(name, read.getAssignment(), read.requireUnchanged());
                read = readHistory(name);
            }
            return getStart(read, state);
        });
    }

    private long getStart(HistoryRead read, RepositoryState state) {
        RepositoryRecord record = state.getRecord();
        return record.hasNameStartMicros()
                ? record.getNameStartMicros()
                : computeStart(read, state.getPublicId(), record.getNameEpochMillis());
    }

    /** A release whose record a recovery has lost also preceded {@code nameEpochMillis}, when the repository took the name. */
    private long computeStart(HistoryRead read, String repositoryId, long nameEpochMillis) {
        Assignment stored = read.getAssignment();
        long storedMicros =
                stored.isEndPending() ? Math.max(stored.endMicros(), getReleaseMicros()) : stored.endMicros();
        long expiredMicros = read.expiryCell()
                .map(cell -> NameHistoryCells.findExpiredEnd(cell, read.name()))
                .orElse(Long.MIN_VALUE);
        long lostMicros = Math.min(read.recoveryMicros(), TimeUnit.MILLISECONDS.toMicros(nameEpochMillis));
        return Math.max(
                read.isOf(repositoryId) ? stored.startMicros() : storedMicros, Math.max(lostMicros, expiredMicros));
    }

    /** Deletes the old cells of repositories that no longer have their name. Reads every cell of {@code slice}, one page at a time. */
    void expireCells(SweepSlice slice) {
        if (metadata.isEnabled(ClusterVersion.V4)) {
            for (ByteString partition : slice.selectFrom(NameHistoryCells.listPartitions())) {
                List<VersionedCell> page = readPage(partition, RECOVERY_KEY);
                while (!page.isEmpty()) {
                    // The names of one filter would conflict with each other.
                    Map<ByteString, List<VersionedCell>> cellsByFilter = page.stream()
                            .collect(
                                    Collectors.groupingBy(cell -> getExpiryKey(new RepositoryName(splitKey(cell)[0]))));
                    var _ = Parallel.map(runtime, List.copyOf(cellsByFilter.values()), cells -> {
                        cells.forEach(this::expireCell);
                        return cells;
                    });
                    page = readPage(partition, page.getLast().key());
                }
            }
        }
    }

    private static String[] splitKey(VersionedCell cell) {
        return cell.key().toStringUtf8().split(" ", 3);
    }

    private List<VersionedCell> readPage(ByteString partition, ByteString afterKey) {
        RangeQuery query = new RangeQuery(
                KeyRange.ALL.startAfter(afterKey), 0, runtime.getThreshold(Threshold.NAME_HISTORY_PAGE_SIZE));
        return metadata.read(partition, List.of(query)).cells().getFirst();
    }

    private void expireCell(VersionedCell cell) {
        String[] keyFields = splitKey(cell);
        RepositoryName name = new RepositoryName(keyFields[0]);
        List<Condition> unchanged = List.of(Condition.requireUnchanged(cell));
        if (keyFields.length > 1) {
            // The loss of a period can only refuse a grant.
            if (hasExpired(parseJson(cell, NamePeriod.class).endMicros())
                    && holderReader.apply(name).stream()
                            .noneMatch(holder -> holder.getPublicId().equals(keyFields[1]))) {
                var _ = write(name, unchanged, List.of(Mutation.deleteKey(cell.key())));
            }
            return;
        }
        Assignment stored = parseJson(cell, Assignment.class);
        if (!hasExpired(stored.endMicros()) || holderReader.apply(name).isPresent()) {
            return;
        }
        if (stored.isEndPending()) {
            confirmRelease(name, stored, unchanged.getFirst());
            return;
        }
        runtime.recordPath(RarePath.NAME_HISTORY_EXPIRES);
        Optional<VersionedCell> expiryCell = metadata.readCell(getPartition(name), getExpiryKey(name));
        var _ = write(
                name,
                List.of(unchanged.getFirst(), requireVersion(getExpiryKey(name), expiryCell)),
                List.of(
                        Mutation.deleteKey(cell.key()),
                        NameHistoryCells.addExpiredName(expiryCell.orElse(null), name, stored.endMicros())));
    }

    private boolean hasExpired(long endMicros) {
        return endMicros < getEpochMicros() - getMicros(Threshold.NAME_HISTORY_SECONDS);
    }

    /** The first read of a partition after a lossy recovery records the time. */
    private HistoryRead readHistory(RepositoryName name) {
        while (true) {
            ReadResult read = metadata.read(
                    getPartition(name),
                    List.of(
                            RangeQuery.ofKey(getAssignmentKey(name)),
                            RangeQuery.ofKey(RECOVERY_KEY),
                            RangeQuery.ofKey(getExpiryKey(name))));
            Optional<VersionedCell> recovery = read.findFirst(1);
            long recoveryMicros =
                    recovery.map(cell -> parseJson(cell, Long.class)).orElse(Long.MIN_VALUE);
            VersionedCell lastWrite = recovery.orElse(new VersionedCell(RECOVERY_KEY, ByteString.EMPTY, 0));
            if (!isRecorded(name) || !MetadataTable.mayBeReverted(lastWrite, read.version())) {
                return new HistoryRead(name, read.findFirst(0), recoveryMicros, read.findFirst(2));
            }
            var _ = write(
                    name,
                    List.of(Condition.requireUnchanged(lastWrite), new Condition.SameGeneration(read.version())),
                    List.of(createJsonPut(RECOVERY_KEY, Math.max(getEpochMicros(), recoveryMicros))));
        }
    }

    /** No write here is the change that a client asked for, so an unknown outcome is a refusal. */
    private WriteResult write(RepositoryName name, List<Condition> conditions, List<Mutation> mutations) {
        try {
            return metadata.write(getPartition(name), conditions, mutations);
        } catch (UnknownOutcomeException e) {
            throw new UnavailableException("storage did not confirm a write to the history of the name", e);
        }
    }

    private boolean hasName(RepositoryState state) {
        return holderReader
                .apply(state.getSettings().name())
                .filter(holder -> holder.getCreatedAs().equals(state.getCreatedAs()) && holder.hasNameSince(state))
                .isPresent();
    }

    private static boolean isRecorded(RepositoryName name) {
        return !name.isStaging();
    }

    private long getEpochMicros() {
        return TimeUnit.MILLISECONDS.toMicros(runtime.getEpochMillis());
    }

    /** Is positive even if the clock was reset, since a start of 0 means that the name is new. */
    private long getReleaseMicros() {
        return Math.max(1, Math.max(getEpochMicros(), maxIssueMicros.get()));
    }

    private long getMicros(Threshold seconds) {
        return TimeUnit.SECONDS.toMicros(runtime.getThreshold(seconds));
    }

    private static Assignment parseAssignment(Optional<VersionedCell> cell) {
        return cell.map(found -> parseJson(found, Assignment.class)).orElse(Assignment.NONE);
    }

    private static Condition requireVersion(ByteString key, Optional<VersionedCell> cell) {
        return new Condition.VersionEquals(key, cell.map(VersionedCell::version).orElse(0L));
    }

    /** {@code recoveryMicros} follows every release whose record a tablet recovery may have lost. */
    private record HistoryRead(
            RepositoryName name,
            Optional<VersionedCell> assignmentCell,
            long recoveryMicros,
            Optional<VersionedCell> expiryCell) {
        Assignment getAssignment() {
            return parseAssignment(assignmentCell);
        }

        boolean isOf(String repositoryId) {
            return getAssignment().repositoryId().equals(repositoryId);
        }

        Condition requireUnchanged() {
            return requireVersion(getAssignmentKey(name), assignmentCell);
        }
    }

    /** One continuous use of a name by a repository. */
    private record StartKey(ByteString createdAs, RepositoryName name, long nameEpochMillis)
            implements SharedCache.Key<Long> {
        @Override
        public int getSizeBytes(Long value) {
            return 150 + name.value().length();
        }
    }
}
