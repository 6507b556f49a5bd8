package dev.packtable.store.events;

import com.google.protobuf.ByteString;
import dev.packtable.store.pool.MemberId;
import dev.packtable.store.pool.QueueCells;
import dev.packtable.store.proto.EventMark;
import dev.packtable.store.refs.EventMarks;
import dev.packtable.store.runtime.Parallel;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Tasks;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.SweepSlice;
import dev.packtable.table.KeyRange;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.Outbox;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads and removes the {@link EventMarks} of all metadata tablets. Thread-safe. */
final class Outboxes {
    static final int MAX_MARKS_PER_READ = 512;

    /** The cells of the GC queue follow. */
    private static final KeyRange MARKS = new KeyRange(ByteString.EMPTY, QueueCells.PREFIX);

    private static final Logger LOG = LoggerFactory.getLogger(Outboxes.class);
    /** Longer than the replacement of a Raft leader. */
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(3);

    /** {@code removal} deletes the mark from {@code outbox}, unless a later change has replaced it. */
    record StoredMark(EventMark mark, ByteString outbox, Mutation.Delete removal) {}

    /** The first marks of each tablet that answered in time, the oldest first. {@code isTruncated} says that one may have more. */
    record Poll(List<StoredMark> marks, boolean isTruncated, boolean hasSkippedTablet) {}

    private record Answers(List<List<StoredMark>> marksByTablet, boolean hasSkippedTablet) {}

    private final MetadataTable table;
    private final StoreRuntime runtime;
    private final Set<ByteString> stalledOutboxes = ConcurrentHashMap.newKeySet();

    Outboxes(MetadataTable table, StoreRuntime runtime) {
        this.table = table;
        this.runtime = runtime;
    }

    Poll pollMarks() {
        Answers answers = pollAllOutboxes(new RangeQuery(MARKS, 0, MAX_MARKS_PER_READ));
        List<List<StoredMark>> marksByTablet = answers.marksByTablet();
        return new Poll(
                marksByTablet.stream()
                        .flatMap(List::stream)
                        .sorted(Comparator.comparingLong(stored -> stored.mark().getEpochMillis()))
                        .toList(),
                marksByTablet.stream().anyMatch(marks -> marks.size() == MAX_MARKS_PER_READ),
                answers.hasSkippedTablet());
    }

    /** Returns all marks of the outboxes of {@code slice}. Each page is read when it is consumed. */
    Stream<List<StoredMark>> readPages(SweepSlice slice, int pageSize) {
        return slice.selectFrom(Outbox.listPartitions(table)).stream()
                .flatMap(outbox -> Stream.iterate(
                        readMarks(outbox, new RangeQuery(MARKS, 0, pageSize)),
                        page -> !page.isEmpty(),
                        page -> readMarks(
                                outbox,
                                new RangeQuery(
                                        MARKS.startAfter(
                                                page.getLast().removal().range().start()),
                                        0,
                                        pageSize))));
    }

    /** Returns the marks of the deleted repositories that had {@code repositoryId}. Needs every tablet. */
    List<EventMark> readDeletions(String repositoryId) {
        RangeQuery query = createQuery(repositoryId);
        return selectDeletions(readAllOutboxes(
                        outboxes -> Parallel.map(runtime, outboxes, outbox -> readMarks(outbox, query)))
                .marksByTablet());
    }

    /** Like {@link #readDeletions}, but fails as soon as a poll would skip a tablet. */
    List<EventMark> pollDeletions(String repositoryId) {
        Answers answers = stalledOutboxes.isEmpty()
                ? pollAllOutboxes(createQuery(repositoryId))
                : new Answers(List.of(), /* hasSkippedTablet= */ true);
        if (answers.hasSkippedTablet()) {
            throw new UnavailableException(
                    "a metadata tablet did not answer within " + POLL_TIMEOUT.toSeconds() + " s");
        }
        return selectDeletions(answers.marksByTablet());
    }

    /** Returns whether a split has moved the repository of {@code stored} to another tablet, whose marks do not replace this one. */
    boolean isLeftBySplit(StoredMark stored) {
        ByteString pool =
                MemberId.parse(stored.mark().getSource().getMemberId()).pool().toBytes();
        return !stored.outbox().equals(Outbox.getPartition(table.getTabletIndex(pool)));
    }

    private Answers pollAllOutboxes(RangeQuery query) {
        return readAllOutboxes(outboxes -> pollOutboxes(outboxes, query));
    }

    /** Also reads the tablets whose splits the reads reveal, since they can have marks from before this call. */
    private Answers readAllOutboxes(Function<List<ByteString>, List<List<StoredMark>>> reader) {
        List<List<StoredMark>> marksByTablet = new ArrayList<>();
        int readCount = 0;
        while (readCount < table.getTabletCount()) {
            List<ByteString> outboxes = Outbox.listPartitions(table);
            marksByTablet.addAll(reader.apply(outboxes.subList(readCount, outboxes.size())));
            readCount = outboxes.size();
        }
        return new Answers(marksByTablet, marksByTablet.size() < readCount);
    }

    /**
     * Returns one list for each tablet that answers in time. A tablet that does not is skipped until its read has ended, so
     * it delays only the events that depend on it.
     */
    private List<List<StoredMark>> pollOutboxes(List<ByteString> outboxes, RangeQuery query) {
        Map<ByteString, CompletableFuture<Optional<List<StoredMark>>>> reads = new LinkedHashMap<>();
        for (ByteString outbox : outboxes) {
            if (!stalledOutboxes.contains(outbox)) {
                reads.put(outbox, Tasks.startIo(runtime, () -> readMarksIfAvailable(outbox, query)));
            }
        }
        Tasks.awaitCompletion(
                runtime, CompletableFuture.allOf(reads.values().toArray(CompletableFuture<?>[]::new)), POLL_TIMEOUT);
        List<List<StoredMark>> marksByTablet = new ArrayList<>();
        reads.forEach((outbox, read) -> {
            if (read.isDone()) {
                Tasks.getResult(runtime, read).ifPresent(marksByTablet::add);
            } else if (stalledOutboxes.add(outbox)) {
                var _ = read.whenComplete((_, _) -> stalledOutboxes.remove(outbox));
            }
        });
        return marksByTablet;
    }

    private static RangeQuery createQuery(String repositoryId) {
        KeyRange range = KeyRange.ofPrefix(EventMarks.getKeyPrefix(repositoryId));
        return RangeQuery.ofRange(range.end().isEmpty() ? new KeyRange(range.start(), MARKS.end()) : range);
    }

    private static List<EventMark> selectDeletions(List<List<StoredMark>> marksByTablet) {
        return marksByTablet.stream()
                .flatMap(List::stream)
                .map(StoredMark::mark)
                .filter(EventMark::getIsDeleted)
                .toList();
    }

    /** A mark that cannot be removed is harmless, since publishing it again adds no event. */
    void removeMarks(List<StoredMark> marks) {
        Map<ByteString, List<Mutation>> removals = marks.stream()
                .collect(Collectors.groupingBy(
                        StoredMark::outbox,
                        LinkedHashMap::new,
                        Collectors.mapping(StoredMark::removal, Collectors.toList())));
        Parallel.runAll(
                runtime,
                removals.entrySet().stream()
                        .<Runnable>map(entry -> () -> tryRemove(entry.getKey(), entry.getValue()))
                        .toArray(Runnable[]::new));
    }

    private void tryRemove(ByteString outbox, List<Mutation> removals) {
        try {
            table.write(outbox, List.of(), removals);
        } catch (UnavailableException | UnknownOutcomeException e) {
            LOG.debug("published marks stay in {}", outbox.toStringUtf8(), e);
        }
    }

    private Optional<List<StoredMark>> readMarksIfAvailable(ByteString outbox, RangeQuery query) {
        try {
            return Optional.of(readMarks(outbox, query));
        } catch (UnavailableException e) {
            LOG.warn("the events of {} are delayed: {}", outbox.toStringUtf8(), e.getMessage());
            return Optional.empty();
        }
    }

    private List<StoredMark> readMarks(ByteString outbox, RangeQuery query) {
        return table.read(outbox, List.of(query)).cells().getFirst().stream()
                .map(cell -> new StoredMark(
                        Codecs.parseRecord(EventMark.parser(), cell.value()),
                        outbox,
                        new Mutation.Delete(KeyRange.ofKey(cell.key()), cell.version())))
                .toList();
    }
}
