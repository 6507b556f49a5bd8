package dev.packtable.table;

import java.util.List;

/**
 * The result of {@link ContentTable#repair}.
 *
 * @param repairedCopyCount the number of missing or corrupt copies that were rewritten
 * @param lostKeys the cells of which no replica has a good copy
 */
public record RepairReport(int repairedCopyCount, List<CellKey> lostKeys) {}
