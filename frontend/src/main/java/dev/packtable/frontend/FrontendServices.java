package dev.packtable.frontend;

import dev.packtable.store.RepositoryStore;
import dev.packtable.table.MetadataTable;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * What a front end uses and does not own.
 *
 * @param cacheClearer empties the caches of {@code store}
 * @param metadata holds the SSH keys, in partitions whose keys start with {@code ssh-key}
 * @param isReady whether storage can serve requests
 * @param clusterStatus the storage sections of the status page; it may block and throw
 */
public record FrontendServices(
        RepositoryStore store,
        Runnable cacheClearer,
        MetadataTable metadata,
        PrometheusMeterRegistry registry,
        BooleanSupplier isReady,
        Supplier<List<StatusTable>> clusterStatus) {}
