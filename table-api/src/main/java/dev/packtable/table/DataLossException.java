package dev.packtable.table;

/** No replica has a good copy of a cell. */
public final class DataLossException extends RuntimeException {
    private final transient CellKey key;

    public DataLossException(CellKey key) {
        super("no replica has a good copy of cell " + key);
        this.key = key;
    }

    public CellKey getKey() {
        return key;
    }
}
