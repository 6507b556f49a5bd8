package dev.packtable.store.pool;

import com.google.protobuf.ByteString;
import dev.packtable.store.RequestCancellation;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Tasks;
import dev.packtable.store.support.Codecs;
import dev.packtable.table.Condition;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.UnknownOutcomeException;
import dev.packtable.table.VersionedCell;
import dev.packtable.table.WriteResult;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * Asks the front end that owns a quarantine whether it is still open, since one that has failed leaves its cell behind.
 * The caller puts a request cell. The owner polls that, and puts its version into a confirmation cell. Thread-safe.
 *
 * @param quarantineKey the key of the {@link PoolCell#QUARANTINE} cell in {@code pool}
 */
public record QuarantineProbe(PoolMetadata metadata, StoreRuntime runtime, PoolId pool, ByteString quarantineKey) {

    /** The age from which the cells of a quarantine are deleted, since its front end has failed. */
    public static final Duration MAX_CELL_AGE = Duration.ofMinutes(10);

    private static final long REQUEST_SUFFIX = 0;
    private static final long CONFIRMATION_SUFFIX = 1;
    private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(1);
    private static final Duration MAX_POLL_INTERVAL = Duration.ofMillis(50);

    public enum Result {
        /** The quarantine was open at some instant during the call. */
        CONFIRMED,
        CLOSED,
        TIMED_OUT
    }

    /** A version is 0 if its cell is absent. */
    private record Cells(VersionedCell quarantine, long requestVersion, long confirmedVersion) {}

    /** Waits until the owner confirms or closes the quarantine. */
    public Result awaitResult(Duration timeout) {
        long startNanos = runtime.getMonotonicNanos();
        long requestVersion = 0;
        while (true) {
            Cells cells = readCells().orElse(null);
            if (cells == null) {
                return Result.CLOSED;
            }
            if (requestVersion > 0 && cells.confirmedVersion() >= requestVersion) {
                return Result.CONFIRMED;
            }
            long elapsedNanos = runtime.getMonotonicNanos() - startNanos;
            if (elapsedNanos >= timeout.toNanos()) {
                return Result.TIMED_OUT;
            }
            // A tablet recovery can undo the request.
            if (requestVersion == 0 || cells.requestVersion() < requestVersion) {
                requestVersion = tryPut(cells, REQUEST_SUFFIX, ByteString.EMPTY);
            }
            Tasks.sleep(runtime, computePollInterval(elapsedNanos));
            RequestCancellation.checkCancelled();
        }
    }

    /** Confirms the requests so far if {@code isOpen} holds after they were read. Returns whether there were any. */
    public boolean confirmRequests(BooleanSupplier isOpen) {
        Optional<Cells> pending =
                readCells().filter(cells -> cells.requestVersion() > cells.confirmedVersion() && isOpen.getAsBoolean());
        pending.ifPresent(cells -> tryPut(cells, CONFIRMATION_SUFFIX, Codecs.encodeLongs(cells.requestVersion())));
        return pending.isPresent();
    }

    /** Polling then adds about a quarter to a short wait, and few reads to a long one. */
    public static Duration computePollInterval(long elapsedNanos) {
        return Duration.ofNanos(Math.clamp(elapsedNanos / 4, MIN_POLL_INTERVAL.toNanos(), MAX_POLL_INTERVAL.toNanos()));
    }

    /** Returns nothing if the quarantine is closed. */
    private Optional<Cells> readCells() {
        ReadResult result = metadata.read(
                        pool,
                        RangeQuery.ofKey(quarantineKey),
                        RangeQuery.ofKey(getKey(REQUEST_SUFFIX)),
                        RangeQuery.ofKey(getKey(CONFIRMATION_SUFFIX)))
                .result();
        return result.findFirst(0)
                .map(quarantine -> new Cells(
                        quarantine,
                        result.findFirst(1).map(VersionedCell::version).orElse(0L),
                        result.findFirst(2)
                                .map(cell -> cell.value().asReadOnlyByteBuffer().getLong())
                                .orElse(0L)));
    }

    /** Returns the version of the write, or 0 unless it is known to be applied. A closed quarantine gets no cell. */
    private long tryPut(Cells cells, long suffix, ByteString value) {
        try {
            WriteResult result = metadata.write(
                    pool,
                    List.of(Condition.requireUnchanged(cells.quarantine())),
                    List.of(new Mutation.Put(getKey(suffix), value)));
            return result instanceof WriteResult.Applied applied ? applied.version() : 0;
        } catch (UnknownOutcomeException _) {
            return 0;
        }
    }

    private ByteString getKey(long suffix) {
        return PoolCell.QUARANTINE_PROBE
                .getKey()
                .concat(quarantineKey.substring(1))
                .concat(Codecs.encodeLongs(suffix));
    }
}
