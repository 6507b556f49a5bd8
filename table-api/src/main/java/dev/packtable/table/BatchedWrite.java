package dev.packtable.table;

import java.util.List;

/**
 * One write of {@link MetadataTable#writeBatch}.
 *
 * @param mutations applied if all {@code conditions} hold
 * @param conflictMutations applied otherwise
 */
public record BatchedWrite(List<Condition> conditions, List<Mutation> mutations, List<Mutation> conflictMutations) {}
