package dev.packtable.table;

/** The caller's check of a value. It replaces the table's checksum, so it must cover every byte. A copy that fails is corrupt. */
@FunctionalInterface
public interface CellVerifier {
    /** Leaves the check to the table. */
    CellVerifier CHECKSUM_ONLY = (_, _) -> true;

    boolean isValid(CellKey key, byte[] value);
}
