package dev.packtable.store.refs;

import com.google.protobuf.ByteString;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.RefCommand;
import dev.packtable.store.RefLogEntry;
import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolCells;
import dev.packtable.store.pool.PoolSnapshot;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.RefLogArchive;
import dev.packtable.store.proto.RefLogPage;
import dev.packtable.store.proto.RefLogRecord;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.runtime.Parallel;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.support.Codecs;
import dev.packtable.table.ClusterVersion;
import dev.packtable.table.Condition;
import dev.packtable.table.Mutation;
import dev.packtable.table.VersionedCell;
import java.time.Instant;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A repository's log of ref updates, as one read returned it. Immutable.
 *
 * <p>A push appends a metadata cell, whose version orders it. Maintenance moves these cells into pages in chunks.
 */
public final class RefLog {

    /** A listing ends with the entry that takes it past this many updates. */
    private static final int MAX_LISTED_UPDATE_COUNT = 10_000;

    private static final int MAX_CONCURRENT_PAGE_COUNT = 8;

    private final RepositoryState state;

    private final long readVersion;
    private final long archiveVersion;
    private final RefLogArchive archive;
    private final List<RecentCell> recentCells;

    /** A record that is in no page yet. {@code largeValue} is null if the cell itself holds it. */
    private record RecentCell(VersionedCell cell, @Nullable StoredValue largeValue) {}

    private RefLog(RepositoryState state, PoolCells read) {
        long member = state.getId().member();
        this.state = state;

        readVersion = read.getVersion();
        Optional<VersionedCell> archiveCell = read.find(PoolCell.REF_LOG_ARCHIVE, member);
        archiveVersion = archiveCell.map(VersionedCell::version).orElse(0L);
        archive = archiveCell.map(PoolCell.REF_LOG_ARCHIVE::decode).orElse(RefLogArchive.getDefaultInstance());
        Stream<RecentCell> inlineCells =
                read.list(PoolCell.REF_LOG, member).stream().map(cell -> new RecentCell(cell, null));
        Stream<RecentCell> largeCells = read.list(PoolCell.LARGE_REF_LOG, member).stream()
                .map(cell -> new RecentCell(cell, PoolCell.LARGE_REF_LOG.decode(cell)));
        recentCells = Stream.concat(inlineCells, largeCells)
                .sorted(Comparator.comparingLong(recent -> recent.cell().version()))
                .toList();
    }

    public static RefLog read(RepositoryState state) {
        long member = state.getId().member();
        return new RefLog(
                state,
                state.readCells(
                        PoolCell.REF_LOG_ARCHIVE.createQuery(member),
                        PoolCell.REF_LOG.createQuery(member),
                        PoolCell.LARGE_REF_LOG.createQuery(member)));
    }

    /** Adds a record of {@code commands}, and the mark for its event, to {@code write}. */
    public static void append(
            StoreServices services, PoolWrite write, RepositoryState state, List<RefCommand> commands, String subject) {
        StoreRuntime runtime = services.runtime();
        RefLogRecord.Builder record = RefLogRecord.newBuilder()
                .setIsForEventFeed(true)
                .setEpochMillis(runtime.getEpochMillis())
                .setSubject(subject);
        ObjectFormat format = state.getLoader().getObjectFormat();
        if (services.metadata().isEnabled(ClusterVersion.V4)) {
            record.setStorageOffsetMillis(services.metadata().estimateTime().latestMillis() - record.getEpochMillis());
        }
        for (RefCommand command : commands) {
            record.addUpdates(RefLogRecord.Update.newBuilder()
                    .setName(Codecs.encodeRefName(command.name()))
                    .setOldId(Codecs.encodeId(format.normalizeId(command.oldId())))
                    .setNewId(Codecs.encodeId(format.normalizeId(command.newId())))
                    .build()
                    .toByteString());
        }
        RefLogRecord value = record.build();
        long[] suffix = {state.getId().member(), runtime.getRandom().nextLong()};
        write.add(
                runtime.exceeds(Threshold.REF_LOG_CELL_BYTES, value.getSerializedSize())
                        ? PoolCell.LARGE_REF_LOG.createPut(
                                services.writeValue(state.getLoader().getSnapshot(), value.toByteString()), suffix)
                        : PoolCell.REF_LOG.createPut(value, suffix));
        EventMarks.markChange(write, state);
    }

    /** Makes {@code write} fail if the log has grown since {@code state} was read, as the event feed may lack that part. */
    public static PoolWrite requireUnchanged(PoolWrite write, RepositoryState state) {
        Stream.of(PoolCell.REF_LOG, PoolCell.LARGE_REF_LOG, PoolCell.REF_LOG_ARCHIVE)
                .forEach(kind ->
                        write.requireNoneNewer(kind.getRange(state.getId().member())));
        return write;
    }

    /** Starts the write that empties the log and ends its retention. Rewriting the record fences a concurrent detach, or an archive of release 0.3.0. */
    public static PoolWrite startClearing(RepositoryState state) {
        long member = state.getId().member();
        return state.replaceRecord(requireUnchanged(state.startWrite(), state), state.getRecord())
                .add(Mutation.deleteRange(PoolCell.REF_LOG.getRange(member)))
                .add(Mutation.deleteRange(PoolCell.LARGE_REF_LOG.getRange(member)))
                .add(Mutation.deleteKey(PoolCell.REF_LOG_ARCHIVE.getKey(member)))
                .add(Mutation.deleteKey(PoolCell.UNFOLDED_LOSS.getKey(member)))
                .add(Mutation.deleteKey(PoolCell.RETENTION.getKey(member)))
                .add(PoolCell.GARBAGE.createPut(ByteString.EMPTY));
    }

    /** See {@link dev.packtable.store.Repository#readRefLog}. */
    public List<RefLogEntry> listEntries(long afterSequence, int limit, IntConsumer memoryReserver) {
        if (afterSequence > toSequence(readVersion)) {
            throw new InvalidRequestException(
                    "cursor " + afterSequence + " is not from the ref log of this repository");
        }
        Iterator<RefLogEntry> remaining =
                streamEntries(afterSequence, memoryReserver).iterator();
        List<RefLogEntry> entries = new ArrayList<>();
        int updateCount = 0;
        while (entries.size() < limit && updateCount < MAX_LISTED_UPDATE_COUNT && remaining.hasNext()) {
            entries.add(remaining.next());
            updateCount += entries.getLast().commands().size();
        }
        return entries;
    }

    /** Reads each stored value only when the stream reaches it. */
    public Stream<RefLogEntry> streamEntries(long afterSequence, IntConsumer memoryReserver) {
        return streamRecords(afterSequence, memoryReserver).map(RefLog::toEntry);
    }

    public Stream<RefLogRecord> streamRecords(long afterSequence, IntConsumer memoryReserver) {
        Stream<RefLogRecord> archived = RefLogPages.streamRecordPages(state.getLoader(), archive, afterSequence)
                .map(page -> Codecs.parseRecord(RefLogPage.parser(), readValue(page.getRecords(), memoryReserver)))
                .flatMap(page -> page.getRecordsList().stream())
                .filter(record -> record.getSequence() > afterSequence);
        Stream<RefLogRecord> unarchived = recentCells.stream()
                .filter(recent -> toSequence(recent.cell().version()) > afterSequence)
                .map(recent -> readRecord(recent, memoryReserver));
        return Stream.concat(archived, unarchived);
    }

    /** Like {@link #streamRecords}, the newest first. */
    public Stream<RefLogRecord> streamRecordsReversed(long afterSequence) {
        Stream<RefLogRecord> unarchived = recentCells.reversed().stream()
                .filter(recent -> toSequence(recent.cell().version()) > afterSequence)
                .map(recent -> readRecord(recent, _ -> {}));
        Stream<RefLogRecord> archived = RefLogPages.streamRecordPagesReversed(state.getLoader(), archive, afterSequence)
                .map(page -> Codecs.parseRecord(RefLogPage.parser(), readValue(page.getRecords(), _ -> {})))
                .flatMap(page -> page.getRecordsList().reversed().stream())
                .filter(record -> record.getSequence() > afterSequence);
        return Stream.concat(unarchived, archived);
    }

    /** Returns 0 for an empty log. It reads no chunk. */
    public long getLastSequence() {
        if (!recentCells.isEmpty()) {
            return toSequence(recentCells.getLast().cell().version());
        }
        return archive.getPagesCount() == 0
                ? 0
                : archive.getPagesList().getLast().getLastSequence();
    }

    /** Returns the parts of the log that are in chunks. */
    public List<StoredValue> listStoredValues() {
        return Stream.concat(
                        RefLogPages.listAll(state.getLoader(), archive).stream().map(RefLogArchive.Page::getRecords),
                        recentCells.stream().flatMap(recent -> Stream.ofNullable(recent.largeValue())))
                .toList();
    }

    /** Moves the cells into pages. Does nothing if another writer does so first. */
    public void archiveCells(StoreServices services) {
        if (recentCells.isEmpty()) {
            return;
        }
        long member = state.getId().member();
        ByteString key = PoolCell.REF_LOG_ARCHIVE.getKey(member);
        RefLogArchive newArchive = appendRecords(
                services,
                state.getLoader().getSnapshot(),
                new ArrayList<>(archive.getPagesList()),
                streamRecentRecords());
        // Each merge of the overlay rewrites the repository's record, so a busy one's is never unchanged for this long.
        // Whatever clears the log or removes the repository deletes the cells too.
        state.startPoolWrite()
                .require(Condition.requireUnchanged(recentCells.getLast().cell()))
                .require(new Condition.VersionEquals(key, archiveVersion))
                .put(key, newArchive.toByteString())
                .add(new Mutation.Delete(PoolCell.REF_LOG.getRange(member), readVersion))
                .add(new Mutation.Delete(PoolCell.LARGE_REF_LOG.getRange(member), readVersion))
                .tryCommit();
    }

    /**
     * A copy of a log in another pool.
     *
     * @param firstSequence that of the first record, or 0. It changes when the log is cleared.
     */
    public record Copy(RefLogArchive archive, long firstSequence, long lastSequence) {}

    /** Stores the whole log in {@code target}. It extends {@code earlier}, whose pages must still be stored, if that is a prefix of it. */
    public Copy copyTo(StoreServices services, PoolSnapshot target, @Nullable Copy earlier) {
        long firstSequence = streamRecords(Long.MIN_VALUE, _ -> {})
                .map(RefLogRecord::getSequence)
                .findFirst()
                .orElse(0L);
        List<RefLogArchive.Page> pages = new ArrayList<>();
        Stream<RefLogRecord> records;
        if (earlier != null && earlier.firstSequence() == firstSequence) {
            pages.addAll(earlier.archive().getPagesList());
            records = streamRecords(earlier.lastSequence(), _ -> {});
        } else {
            RefLogPages.streamRecordPages(state.getLoader(), archive, Long.MIN_VALUE)
                    .forEach(page -> pages.add(page.toBuilder()
                            .setRecords(services.writeValue(
                                    target, state.getLoader().readValue(page.getRecords())))
                            .build()));
            records = streamRecentRecords();
        }
        return new Copy(appendRecords(services, target, pages, records), firstSequence, getLastSequence());
    }

    private Stream<RefLogRecord> streamRecentRecords() {
        return recentCells.stream().map(recent -> readRecord(recent, _ -> {}));
    }

    /** A page ends with the record that fills it, so no reader needs memory for two large records. */
    private RefLogArchive appendRecords(
            StoreServices services, PoolSnapshot target, List<RefLogArchive.Page> pages, Stream<RefLogRecord> records) {
        // Concatenated messages parse as one, with their repeated fields joined.
        ByteString content = ByteString.EMPTY;
        int maxPageBytes = services.runtime().getThreshold(Threshold.REF_LOG_PAGE_BYTES);
        List<Supplier<RefLogArchive.Page>> pageWrites = new ArrayList<>();
        for (Iterator<RefLogRecord> remaining = records.iterator(); remaining.hasNext(); ) {
            RefLogRecord record = remaining.next();
            content = content.concat(
                    RefLogPage.newBuilder().addRecords(record).build().toByteString());
            if (services.runtime().exceeds(Threshold.REF_LOG_PAGE_BYTES, content.size()) || !remaining.hasNext()) {
                ByteString page = pageWrites.isEmpty() ? mergeSmallPages(pages, content, maxPageBytes) : content;
                pageWrites.add(() -> RefLogArchive.Page.newBuilder()
                        .setLastSequence(record.getSequence())
                        .setRecords(services.writeValue(target, page))
                        .build());
                content = ByteString.EMPTY;
            }
            // A busy repository fills over ten pages a second, which sequential writes could not store.
            if (pageWrites.size() == MAX_CONCURRENT_PAGE_COUNT || !remaining.hasNext()) {
                pages.addAll(Parallel.map(services.runtime(), pageWrites, Supplier::get));
                pageWrites.clear();
            }
        }
        return RefLogPages.createArchive(services, target, pages);
    }

    /** Removes the small pages at the end of {@code pages}, and returns their content followed by {@code newContent}. */
    private ByteString mergeSmallPages(List<RefLogArchive.Page> pages, ByteString newContent, int maxPageBytes) {
        ByteString content = newContent;
        while (!pages.isEmpty()
                && pages.getLast().getLevel() == 0
                && ChunkAddress.getSizeBytes(pages.getLast().getRecords())
                        <= Math.min(maxPageBytes, 2 * content.size())) {
            content =
                    state.getLoader().readValue(pages.removeLast().getRecords()).concat(content);
        }
        return content;
    }

    private RefLogRecord readRecord(RecentCell recent, IntConsumer memoryReserver) {
        StoredValue largeValue = recent.largeValue();
        ByteString content = largeValue == null ? recent.cell().value() : readValue(largeValue, memoryReserver);
        return Codecs.parseRecord(RefLogRecord.parser(), content).toBuilder()
                .setSequence(toSequence(recent.cell().version()))
                .build();
    }

    private ByteString readValue(StoredValue value, IntConsumer memoryReserver) {
        memoryReserver.accept(ChunkAddress.getSizeBytes(value));
        return state.getLoader().readValue(value);
    }

    private long toSequence(long version) {
        return toSequence(state, version);
    }

    /** Returns the position in the log of {@code state} that corresponds to a {@code version} of its pool. */
    public static long toSequence(RepositoryState state, long version) {
        return state.getRecord().getSequenceOffset() + version;
    }

    /** Returns a sequence that is at least those of the records in {@code state}, and below all later ones. */
    public static long getEndSequence(RepositoryState state) {
        return toSequence(state, state.getLoader().getManifest().getVersion());
    }

    private static RefLogEntry toEntry(RefLogRecord record) {
        return new RefLogEntry(
                record.getSequence(),
                Instant.ofEpochMilli(record.getEpochMillis()),
                record.getSubject(),
                decodeUpdates(record.getUpdatesList()));
    }

    /** Returns a view that parses each update when it is read. */
    public static List<RefCommand> decodeUpdates(List<ByteString> updates) {
        return new AbstractList<>() {
            @Override
            public RefCommand get(int index) {
                RefLogRecord.Update update = Codecs.parseRecord(RefLogRecord.Update.parser(), updates.get(index));
                return new RefCommand(
                        Codecs.decodeRefName(update.getName()),
                        Codecs.decodeId(update.getOldId()),
                        Codecs.decodeId(update.getNewId()));
            }

            @Override
            public int size() {
                return updates.size();
            }
        };
    }
}
