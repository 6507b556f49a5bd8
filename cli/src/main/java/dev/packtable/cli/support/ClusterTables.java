package dev.packtable.cli.support;

import dev.packtable.cluster.TableClient;
import dev.packtable.store.Tables;

/** Names the store's tables in a cluster. */
public final class ClusterTables {
    private ClusterTables() {}

    public static Tables getTables(TableClient client) {
        return new Tables(
                client.getContentTable("chunk"), client.getContentTable("object_index"), client.getMetadataTable());
    }
}
