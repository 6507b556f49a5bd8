package dev.packtable.cli.transfer;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Repositories that share their objects.
 *
 * @param key {@code id}, or the path of the shared object directory
 * @param id the ID of the pool that they were in, if they come from packtable
 * @param members upstream first
 */
public record SourcePool(String key, @Nullable String id, List<SourceRepository> members) {}
