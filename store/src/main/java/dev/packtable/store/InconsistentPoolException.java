package dev.packtable.store;

/** A pool's stored data contradicts itself, until {@link MaintenanceTask#VERIFY} repairs it. */
public class InconsistentPoolException extends IllegalStateException {
    protected InconsistentPoolException(String message) {
        super(message);
    }
}
