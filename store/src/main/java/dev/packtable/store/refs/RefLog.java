package dev.packtable.store.refs;

import com.google.protobuf.ByteString;
import dev.packtable.store.RefCommand;
import dev.packtable.store.RefLogEntry;
import dev.packtable.store.chunk.ChunkStore;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.proto.ChunkPointer;
import dev.packtable.store.proto.RefLogArchive;
import dev.packtable.store.proto.RefLogPage;
import dev.packtable.store.proto.RefLogRecord;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.Nonces;
import dev.packtable.table.Condition;
import dev.packtable.table.Mutation;
import dev.packtable.table.ReadResult;
import dev.packtable.table.VersionedCell;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A repository's log of ref updates, as one read returned it. Immutable.
 *
 * <p>A push appends a metadata cell, whose version orders it. Maintenance moves these cells into pages in chunks.
 */
public final class RefLog {
    private static final int MAX_CELL_BYTES = 4 << 10;
    private static final int FULL_PAGE_BYTES = 128 << 10;

    private final RepositoryState state;
    private final ChunkStore chunks;
    private final ReadResult cells;
    private final RefLogArchive archive;

    private RefLog(RepositoryState state, ReadResult cells) {
        this.state = state;
        this.cells = cells;
        chunks = state.getPool().getContext().chunks();
        archive = Codecs.parseRecord(
                RefLogArchive.parser(),
                cells.findFirst(0).map(VersionedCell::value).orElse(ByteString.EMPTY));
    }

    public static RefLog read(RepositoryState state) {
        long member = state.getId().member();
        return new RefLog(
                state,
                state.getPool()
                        .getContext()
                        .readMetadata(
                                state.getId().pool(),
                                PoolCell.REF_LOG_ARCHIVE.createQuery(member),
                                PoolCell.REF_LOG.createQuery(member),
                                PoolCell.LARGE_REF_LOG.createQuery(member)));
    }

    /** Adds a record of {@code commands} to {@code write}. */
    public static void append(PoolWrite write, RepositoryState state, List<RefCommand> commands, String actor) {
        RefLogRecord.Builder record = RefLogRecord.newBuilder()
                .setEpochMillis(System.currentTimeMillis())
                .setActor(actor);
        for (RefCommand command : commands) {
            record.addUpdates(RefLogRecord.Update.newBuilder()
                    .setName(Codecs.encodeRefName(command.name()))
                    .setOldId(Codecs.encodeId(command.oldId()))
                    .setNewId(Codecs.encodeId(command.newId())));
        }
        ByteString value = record.build().toByteString();
        PoolCell kind = PoolCell.REF_LOG;
        if (value.size() > MAX_CELL_BYTES) {
            kind = PoolCell.LARGE_REF_LOG;
            value = state.getPool().writeValue(value).toByteString();
        }
        write.put(kind.getKey(state.getId().member(), Nonces.createNonce()), value);
    }

    /** Returns the first {@code limit} entries after {@code afterSequence}. Reads only the pages that hold them. */
    public List<RefLogEntry> list(long afterSequence, int limit) {
        Stream<Supplier<List<RefLogRecord>>> pages = archive.getPagesList().stream()
                .filter(page -> page.getLastSequence() > afterSequence)
                .map(page -> () -> Codecs.parseRecord(RefLogPage.parser(), chunks.readValue(page.getRecords()))
                        .getRecordsList());
        return Stream.concat(pages, Stream.<Supplier<List<RefLogRecord>>>of(this::readRecentRecords))
                .flatMap(page -> page.get().stream())
                .filter(record -> record.getSequence() > afterSequence)
                .limit(limit)
                .map(RefLog::toEntry)
                .toList();
    }

    /** Moves the cells into a page. Does nothing if another writer does so first. */
    public void archiveCells() {
        if (cells.cells().get(1).isEmpty() && cells.cells().get(2).isEmpty()) {
            return;
        }
        long member = state.getId().member();
        ByteString key = PoolCell.REF_LOG_ARCHIVE.getKey(member);
        state.startWrite()
                .require(new Condition.VersionEquals(
                        key, cells.findFirst(0).map(VersionedCell::version).orElse(0L)))
                .put(
                        key,
                        appendRecentPage(state.getPool(), new ArrayList<>(archive.getPagesList()))
                                .toByteString())
                .add(new Mutation.Delete(PoolCell.REF_LOG.getRange(member), cells.version()))
                .add(new Mutation.Delete(PoolCell.LARGE_REF_LOG.getRange(member), cells.version()))
                .tryCommit();
    }

    /** Stores the whole log in {@code target}, and returns its archive record. */
    public RefLogArchive copyTo(Pool target) {
        List<RefLogArchive.Page> pages = new ArrayList<>();
        for (RefLogArchive.Page page : archive.getPagesList()) {
            pages.add(page.toBuilder()
                    .setRecords(target.writeValue(chunks.readValue(page.getRecords())))
                    .build());
        }
        return appendRecentPage(target, pages);
    }

    private RefLogArchive appendRecentPage(Pool target, List<RefLogArchive.Page> pages) {
        List<RefLogRecord> records = readRecentRecords();
        if (!records.isEmpty()) {
            // Concatenated messages parse as one, with their repeated fields joined.
            ByteString content =
                    RefLogPage.newBuilder().addAllRecords(records).build().toByteString();
            while (!pages.isEmpty() && getSizeBytes(pages.getLast()) <= Math.min(FULL_PAGE_BYTES, 2 * content.size())) {
                content = chunks.readValue(pages.removeLast().getRecords()).concat(content);
            }
            pages.add(RefLogArchive.Page.newBuilder()
                    .setLastSequence(records.getLast().getSequence())
                    .setRecords(target.writeValue(content))
                    .build());
        }
        return RefLogArchive.newBuilder().addAllPages(pages).build();
    }

    private List<RefLogRecord> readRecentRecords() {
        List<RefLogRecord> records = new ArrayList<>();
        for (VersionedCell cell : cells.cells().get(1)) {
            records.add(parseRecord(cell, cell.value()));
        }
        for (VersionedCell cell : cells.cells().get(2)) {
            records.add(parseRecord(cell, chunks.readValue(Codecs.parseRecord(StoredValue.parser(), cell.value()))));
        }
        records.sort(Comparator.comparingLong(RefLogRecord::getSequence));
        return records;
    }

    private RefLogRecord parseRecord(VersionedCell cell, ByteString content) {
        return Codecs.parseRecord(RefLogRecord.parser(), content).toBuilder()
                .setSequence(state.getRecord().getSequenceOffset() + cell.version())
                .build();
    }

    private static int getSizeBytes(RefLogArchive.Page page) {
        return page.getRecords().getPartsList().stream()
                .mapToInt(ChunkPointer::getSize)
                .sum();
    }

    private static RefLogEntry toEntry(RefLogRecord record) {
        List<RefCommand> commands = record.getUpdatesList().stream()
                .map(update -> new RefCommand(
                        Codecs.decodeRefName(update.getName()),
                        Codecs.decodeId(update.getOldId()),
                        Codecs.decodeId(update.getNewId())))
                .toList();
        return new RefLogEntry(
                record.getSequence(), Instant.ofEpochMilli(record.getEpochMillis()), record.getActor(), commands);
    }
}
