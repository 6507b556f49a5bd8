package dev.packtable.store;

import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * When a repository is deleted, and how long what it loses can be restored. Any value but {@link #DEFAULT} needs cluster version 4.
 *
 * @param retentionPeriod in whole seconds; null for {@link StoreOptions#retentionPeriod}
 * @param expiresAt null if only a request deletes the repository
 */
public record Lifetime(
        @Nullable Duration retentionPeriod, @Nullable Instant expiresAt) {
    public static final Lifetime DEFAULT = new Lifetime(null, null);
    public static final Duration MAX_RETENTION_PERIOD = Duration.ofDays(3650);
}
