package dev.packtable.cli.transfer;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Repositories that share their objects.
 *
 * @param id the ID of the pool that they were in, if they come from packtable
 * @param members upstream first
 */
public record SourcePool(@Nullable String id, List<SourceRepository> members) {}
