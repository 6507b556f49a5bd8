package dev.packtable.frontend.affinity;

import com.google.protobuf.ByteString;
import dev.packtable.frontend.request.Json;
import dev.packtable.table.KeyRange;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * The front ends of one zone, as one cell each. Not thread-safe.
 *
 * <p>No wall clock is read. A cell expires if its version is older than the partition's was some refreshes ago.
 */
final class ZoneRegistry {
    static final int REFRESHES_UNTIL_EXPIRY = 4;

    private static final String KEY_PREFIX = "instance/";
    private static final KeyRange REGISTRATIONS = KeyRange.ofPrefix(ByteString.copyFromUtf8(KEY_PREFIX));

    private final MetadataTable table;
    private final ByteString partition;
    private final ByteString ownKey;
    private final Deque<Long> pastVersions = new ArrayDeque<>();
    private boolean isRegistered;

    ZoneRegistry(MetadataTable table, String zone, String instanceId) {
        this.table = table;
        partition = ByteString.copyFromUtf8("front-ends/" + zone);
        ownKey = ByteString.copyFromUtf8(KEY_PREFIX + instanceId);
    }

    /** Renews {@code own}, deletes the expired registrations, and returns those of the other front ends. */
    List<Registration> refresh(Registration own) throws IOException {
        ByteString.Output value = ByteString.newOutput();
        Json.writeLine(value, own);
        long expiredVersion = pastVersions.size() < REFRESHES_UNTIL_EXPIRY ? 0 : pastVersions.removeFirst();
        isRegistered = true;
        table.write(
                partition,
                List.of(),
                List.of(
                        new Mutation.Delete(REGISTRATIONS, expiredVersion),
                        new Mutation.Put(ownKey, value.toByteString())));
        ReadResult result = table.read(partition, List.of(RangeQuery.ofRange(REGISTRATIONS)));
        pastVersions.addLast(result.version());
        List<Registration> others = new ArrayList<>();
        for (var cell : result.cells().getFirst()) {
            Registration other = Json.parseDocument(cell.value().toByteArray(), Registration.class);
            // The same address is an earlier process of this front end, or the loopback address of another machine.
            if (!other.formatAddress().equals(own.formatAddress())) {
                others.add(other);
            }
        }
        return others;
    }

    void deregister() {
        if (isRegistered) {
            table.write(partition, List.of(), List.of(Mutation.deleteKey(ownKey)));
            isRegistered = false;
        }
    }
}
