package io.postrider.bench.load;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.PrintWriter;
import java.util.List;

/** The figures of a run, in the order in which they were added. Thread-safe. */
public final class Report {
    private final ObjectNode figures;

    public Report() {
        this(JsonNodeFactory.instance.objectNode());
    }

    private Report(ObjectNode figures) {
        this.figures = figures;
    }

    /** Omits a value that is not finite, which is how a figure without samples is represented. */
    public synchronized Report addFigure(String key, double value) {
        if (Double.isFinite(value)) {
            double rounded = Math.rint(value * 1000) / 1000;
            if (rounded == Math.rint(rounded)) {
                figures.put(key, (long) rounded);
            } else {
                figures.put(key, rounded);
            }
        }
        return this;
    }

    public synchronized Report addFigure(String key, long value) {
        figures.put(key, value);
        return this;
    }

    public synchronized Report addFigure(String key, boolean value) {
        figures.put(key, value);
        return this;
    }

    public synchronized Report addFigure(String key, String value) {
        figures.put(key, value);
        return this;
    }

    /** Returns false if the top-level figure {@code sustained} is false. */
    public synchronized boolean isSustained() {
        return figures.path("sustained").asBoolean(true);
    }

    /** Returns a new nested object. */
    public synchronized Report addSection(String key) {
        return new Report(figures.putObject(key));
    }

    /** Returns a new object at the end of the array {@code key}. */
    public synchronized Report addRow(String key) {
        return new Report(figures.withArrayProperty(key).addObject());
    }

    @Override
    public synchronized String toString() {
        return figures.toString();
    }

    /** Prints the gate and the seed, and then the figures or, if the run is inexact, only its violations. */
    public synchronized void printResult(PrintWriter output, boolean json, long seed, Gate gate) {
        ObjectNode result = figures.objectNode().put("exact", gate.isExact()).put("seed", seed);
        if (gate.isExact()) {
            result.setAll(figures);
        } else {
            gate.listViolations().forEach(result.putArray("violations")::add);
        }
        if (json) {
            output.println(result);
        } else {
            result.properties().forEach(entry -> {
                Iterable<?> rows = entry.getValue().isArray() ? entry.getValue() : List.of(entry.getValue());
                rows.forEach(row -> output.printf("%-28s %s%n", entry.getKey(), row));
            });
        }
        output.flush();
    }
}
