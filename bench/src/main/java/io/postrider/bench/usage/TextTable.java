package io.postrider.bench.usage;

import io.postrider.bench.load.Report;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Rows with equal columns, which become both an array of a report and a Markdown table. */
final class TextTable {
    private final String key;
    private final List<Map<String, Object>> rows = new ArrayList<>();

    TextTable(String key) {
        this.key = key;
    }

    /** Returns the cells of a new row by column, each a number or a string. NaN is an unknown figure. */
    Map<String, Object> addRow() {
        rows.add(new LinkedHashMap<>());
        return rows.getLast();
    }

    void addFigures(Report report) {
        for (Map<String, Object> cells : rows) {
            Report row = report.addRow(key);
            cells.forEach((column, value) -> {
                if (value instanceof Number number) {
                    row.addFigure(column, number.doubleValue());
                } else {
                    row.addFigure(column, value.toString());
                }
            });
        }
    }

    List<String> formatLines() {
        if (rows.isEmpty()) {
            return List.of();
        }
        List<String> lines = new ArrayList<>();
        lines.add(formatRow(List.copyOf(rows.getFirst().keySet())));
        lines.add("|---".repeat(rows.getFirst().size()) + "|");
        rows.forEach(row -> lines.add(
                formatRow(row.values().stream().map(TextTable::formatCell).toList())));
        lines.add("");
        return lines;
    }

    private static String formatRow(List<String> cells) {
        return "| " + String.join(" | ", cells) + " |";
    }

    private static String formatCell(Object value) {
        if (value instanceof Double number) {
            return number.isNaN() ? "" : String.format(Locale.ROOT, number < 100 ? "%.1f" : "%.0f", number);
        }
        return value.toString();
    }
}
