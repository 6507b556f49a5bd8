package dev.packtable.store.repository;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.google.protobuf.ByteString;
import dev.packtable.store.GrantIssuance;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.proto.ExpiredNames;
import dev.packtable.store.support.Codecs;
import dev.packtable.table.Mutation;
import dev.packtable.table.VersionedCell;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** The keys and values of the partitions of {@link NameHistory}. See docs/storage-format.md. */
final class NameHistoryCells {
    /** Sorts after the keys of {@link #getExpiryKey}, and before those that start with a name. */
    static final ByteString RECOVERY_KEY = ByteString.copyFromUtf8(" recovery");

    private static final int PARTITION_COUNT = 16;
    private static final int FILTER_HASH_COUNT = 8;
    private static final ObjectMapper JSON =
            new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

    /**
     * The last repository that began to give a name up.
     *
     * @param startMicros when the previous repository gave the name up, or at most 0 if there was none
     * @param creator the grant that gave the repository this name, as release 0.3.0 records it
     * @param isEndPending whether {@code endMicros} precedes the commit of the rename or deletion
     */
    record Assignment(
            String repositoryId,
            long startMicros,
            @Nullable GrantIssuance creator,
            long endMicros,
            boolean isEndPending,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean hasSha256Ids) {
        static final Assignment NONE = new Assignment("", Long.MIN_VALUE, null, Long.MIN_VALUE, false, false);

        Assignment withEnd(long nowMicros, boolean isPending) {
            return new Assignment(
                    repositoryId, startMicros, creator, Math.max(endMicros, nowMicros), isPending, hasSha256Ids);
        }

        boolean hasOtherFormat(ObjectFormat format) {
            return !repositoryId.isEmpty() && hasSha256Ids != (format == ObjectFormat.SHA_256);
        }
    }

    /**
     * A period in which a repository had a name, kept for the case that it takes the name back from another repository. An
     * empty period admits only its {@code creator}.
     *
     * @param endMicros precedes the commit of the rename or deletion, so no grant for a later repository is that old
     */
    record NamePeriod(long startMicros, @Nullable GrantIssuance creator, long endMicros) {}

    private NameHistoryCells() {}

    static List<ByteString> listPartitions() {
        return IntStream.range(0, PARTITION_COUNT)
                .mapToObj(NameHistoryCells::toPartition)
                .toList();
    }

    static ByteString getPartition(RepositoryName name) {
        return toPartition(Math.floorMod(name.value().hashCode(), PARTITION_COUNT));
    }

    private static ByteString toPartition(int index) {
        return ByteString.copyFromUtf8("name_history/" + index);
    }

    static ByteString getAssignmentKey(RepositoryName name) {
        return ByteString.copyFromUtf8(name.value());
    }

    /** With an empty {@code suffix}, returns the prefix of all periods of the repository. */
    static ByteString getPeriodKey(RepositoryName name, String repositoryId, String suffix) {
        return ByteString.copyFromUtf8(name.value() + " " + repositoryId + " " + suffix);
    }

    /** Returns the key of the {@link ExpiredNames} that covers {@code name}: one of 256 in its partition. */
    static ByteString getExpiryKey(RepositoryName name) {
        return ByteString.copyFromUtf8(" expired %02x".formatted(hashName(name).get(0)));
    }

    /** Returns a time that follows every expired release of {@code name}. {@code cell} has its {@link #getExpiryKey}. */
    static long findExpiredEnd(VersionedCell cell, RepositoryName name) {
        ExpiredNames expired = Codecs.parseRecord(ExpiredNames.parser(), cell.value());
        return Codecs.decodeBitmap(expired.getBloomFilter()).contains(computeFilterBits(name))
                ? expired.getEndMicros()
                : Long.MIN_VALUE;
    }

    /** {@code cell} is the current one with {@link #getExpiryKey}, if any. */
    static Mutation addExpiredName(@Nullable VersionedCell cell, RepositoryName name, long endMicros) {
        ExpiredNames.Builder expired = ExpiredNames.newBuilder().setEndMicros(endMicros);
        RoaringBitmap filter = computeFilterBits(name);
        if (cell != null) {
            ExpiredNames stored = Codecs.parseRecord(ExpiredNames.parser(), cell.value());
            filter.or(Codecs.decodeBitmap(stored.getBloomFilter()));
            expired.setEndMicros(Math.max(endMicros, stored.getEndMicros()));
        }
        return new Mutation.Put(
                getExpiryKey(name),
                expired.setBloomFilter(Codecs.encodeBitmap(filter)).build().toByteString());
    }

    /** The bits are below 2^16, so a filter has at most 8 KiB. */
    private static RoaringBitmap computeFilterBits(RepositoryName name) {
        ByteBuffer hash = hashName(name);
        return Codecs.collectBitmap(IntStream.rangeClosed(1, FILTER_HASH_COUNT).map(i -> hash.getChar(2 * i)));
    }

    private static ByteBuffer hashName(RepositoryName name) {
        return ByteBuffer.wrap(
                Codecs.createDigest("SHA-256").digest(name.value().getBytes(UTF_8)));
    }

    static <T> T parseJson(VersionedCell cell, Class<T> type) {
        try {
            return JSON.readValue(cell.value().toByteArray(), type);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static Mutation createJsonPut(ByteString key, Object document) {
        try {
            return new Mutation.Put(key, ByteString.copyFromUtf8(JSON.writeValueAsString(document) + "\n"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
