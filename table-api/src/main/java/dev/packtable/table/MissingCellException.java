package dev.packtable.table;

/** A quorum has no good copy of a cell, and the other replicas are unavailable. The cell may have been deleted. */
public final class MissingCellException extends UnavailableException {
    private final transient CellKey key;

    public MissingCellException(CellKey key, UnavailableException cause) {
        super("no reachable replica has a good copy of cell " + key + "; " + cause.getMessage(), cause);
        this.key = key;
    }

    public CellKey getKey() {
        return key;
    }
}
