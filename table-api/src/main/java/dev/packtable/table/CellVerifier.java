package dev.packtable.table;

/** The caller's check of a value, in addition to the table's checksum. A copy that fails is treated as corrupt. */
@FunctionalInterface
public interface CellVerifier {
    CellVerifier CHECKSUM_ONLY = (_, _) -> true;

    boolean isValid(CellKey key, byte[] value);
}
