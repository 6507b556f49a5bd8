package dev.packtable.store.pool;

import dev.packtable.store.InconsistentPoolException;

/** Stored data refers to an object that the pool does not hold. Only data loss or a bug causes this. */
public final class DanglingReferenceException extends InconsistentPoolException {
    public DanglingReferenceException(String message) {
        super(message);
    }
}
