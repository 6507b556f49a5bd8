package dev.packtable.table;

import java.util.List;
import java.util.Set;

/**
 * The result of {@link ContentTable#repair}.
 *
 * @param repairedCopyCount the number of missing or corrupt copies that were rewritten
 * @param lostKeys the cells of which no replica has a good copy
 * @param unverifiedNodeIds the replicas that did not check their copies, or did not accept a repair
 */
public record RepairReport(int repairedCopyCount, List<CellKey> lostKeys, Set<String> unverifiedNodeIds) {
    /** Creates the report of a repair in which every replica took part. */
    public RepairReport(int repairedCopyCount, List<CellKey> lostKeys) {
        this(repairedCopyCount, lostKeys, Set.of());
    }
}
