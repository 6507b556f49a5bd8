package dev.packtable.cli.backup;

import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.client.TransferRecord;
import java.io.IOException;
import java.util.Optional;
import java.util.UUID;

/** The name that snapshots give their cluster. The first backup draws it, and no restore copies it. */
record ClusterIdentity(String id) {
    private static final String KEY = "cluster";

    static Optional<String> findId(ApiClient api) throws IOException, InterruptedException {
        return TransferRecord.read(api, KEY, ClusterIdentity.class).findValue().map(ClusterIdentity::id);
    }

    static String findOrCreateId(ApiClient api) throws IOException, InterruptedException {
        TransferRecord<ClusterIdentity> record = TransferRecord.read(api, KEY, ClusterIdentity.class);
        if (record.findValue().isEmpty()) {
            record.writeValue(new ClusterIdentity(UUID.randomUUID().toString()));
        }
        return record.findValue().orElseThrow().id();
    }
}
