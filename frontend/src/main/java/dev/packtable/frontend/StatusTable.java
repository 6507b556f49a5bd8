package dev.packtable.frontend;

import java.util.List;

/** One section of the status page. All values are plain text. */
public record StatusTable(String title, List<String> columns, List<List<String>> rows) {}
