package dev.packtable.frontend;

import java.util.List;

/**
 * One section of the status page. All values are plain text.
 *
 * @param problems what in this table makes the cluster unhealthy
 */
public record StatusTable(String title, List<String> columns, List<List<String>> rows, List<String> problems) {
    private static final int MAX_EXPANDED_ROW_COUNT = 20;

    public StatusTable(String title, List<String> columns, List<List<String>> rows) {
        this(title, columns, rows, List.of());
    }

    public boolean isExpanded() {
        return rows.size() <= MAX_EXPANDED_ROW_COUNT;
    }
}
