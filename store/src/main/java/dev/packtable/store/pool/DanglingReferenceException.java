package dev.packtable.store.pool;

/** Stored data refers to an object that the pool does not hold. Only data loss or a bug causes this. */
public final class DanglingReferenceException extends IllegalStateException {
    public DanglingReferenceException(String message) {
        super(message);
    }
}
