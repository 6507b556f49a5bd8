package dev.packtable.frontend.usage;

import com.google.protobuf.ByteString;
import dev.packtable.frontend.admission.RateLimits.Scope;
import dev.packtable.frontend.request.Problem;
import dev.packtable.frontend.request.ProblemException;
import dev.packtable.table.Condition;
import dev.packtable.table.KeyRange;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.VersionedCell;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The stored limits. Thread-safe. Each change also rewrites their count, which is the one cell that front ends poll. */
public final class LimitStore {
    /** Every front end holds all limits. */
    static final int MAX_LIMIT_COUNT = 10_000;

    private static final int MAX_ATTEMPT_COUNT = 100;

    private final MetadataTable table;

    public LimitStore(MetadataTable table) {
        this.table = table;
    }

    public Optional<Limit> findLimit(Scope scope, String key) {
        return table.readCell(UsageCells.PARTITION, UsageCells.getLimitKey(scope, key))
                .map(cell -> UsageCells.decodeValue(cell, Limit.class));
    }

    /** Returns the first {@code maxCount} limits whose keys sort after {@code afterKey}. */
    public List<Limit> listLimits(Scope scope, String afterKey, int maxCount) {
        KeyRange range = KeyRange.ofPrefix(UsageCells.getLimitKey(scope, ""))
                .startAfter(UsageCells.getLimitKey(scope, afterKey));
        return table.read(UsageCells.PARTITION, List.of(new RangeQuery(range, 0, maxCount))).cells().getFirst().stream()
                .map(cell -> UsageCells.decodeValue(cell, Limit.class))
                .toList();
    }

    public void putLimit(Limit limit) {
        UsageCells.requireEnabled(table);
        replaceLimit(UsageCells.getLimitKey(limit.scope(), limit.key()), limit);
    }

    /** Returns false if there was no such limit. */
    public boolean deleteLimit(Scope scope, String key) {
        return replaceLimit(UsageCells.getLimitKey(scope, key), null);
    }

    static int decodeCount(Optional<VersionedCell> countCell) {
        return countCell
                .map(cell -> UsageCells.decodeValue(cell, Integer.class))
                .orElse(0);
    }

    /** Returns whether {@code cellKey} had a limit. */
    private boolean replaceLimit(ByteString cellKey, @Nullable Limit limit) {
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            ReadResult current = table.read(
                    UsageCells.PARTITION, List.of(RangeQuery.ofKey(UsageCells.LIMIT_COUNT), RangeQuery.ofKey(cellKey)));
            boolean hadLimit = current.findFirst(1).isPresent();
            if (limit == null && !hadLimit) {
                return false;
            }
            int count = decodeCount(current.findFirst(0)) + (limit == null ? 0 : 1) - (hadLimit ? 1 : 0);
            if (count > MAX_LIMIT_COUNT) {
                throw new ProblemException(
                        Problem.CONFLICT,
                        "a cluster can have at most " + MAX_LIMIT_COUNT + " limits; delete one first");
            }
            long countVersion = current.findFirst(0).map(VersionedCell::version).orElse(0L);
            List<Mutation> mutations = List.of(
                    UsageCells.createPut(UsageCells.LIMIT_COUNT, count),
                    limit == null ? Mutation.deleteKey(cellKey) : UsageCells.createPut(cellKey, limit));
            Condition isUnchanged = new Condition.VersionEquals(UsageCells.LIMIT_COUNT, countVersion);
            if (table.write(UsageCells.PARTITION, List.of(isUnchanged), mutations)
                    .isApplied()) {
                return hadLimit;
            }
        }
        throw new UnavailableException("changing the limit conflicted " + MAX_ATTEMPT_COUNT + " times");
    }
}
