package dev.packtable.store.ingest;

import dev.packtable.store.RefResult;
import dev.packtable.store.refs.RepositoryState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of a push.
 *
 * @param priorState the state that the push was applied to, or null if every command was rejected
 * @param hasDroppedHistory whether a ref was deleted or rewound, so that objects may have become garbage
 */
public record PushOutcome(List<RefResult> results, @Nullable RepositoryState priorState, boolean hasDroppedHistory) {}
