package dev.packtable.store;

import dev.packtable.table.UnavailableException;

/** Maintenance, a rename or a deletion has invalidated the state that a request read. No table has failed. */
public final class StaleSnapshotException extends UnavailableException {
    public StaleSnapshotException(String message) {
        super(message);
    }

    public StaleSnapshotException(String message, Throwable cause) {
        super(message, cause);
    }
}
