package io.postrider.bench.load;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Appends a line per latency sample: its kind, its intended send time in Unix milliseconds, and its latency in milliseconds. */
public final class SampleFile implements LoadObserver {
    private final PrintWriter writer;

    public SampleFile(Path path) throws IOException {
        writer = new PrintWriter(Files.newBufferedWriter(path, StandardOpenOption.CREATE, StandardOpenOption.APPEND));
    }

    @Override
    public void onInterval(int endSecond, LoadInterval interval) {
        if (writer.checkError()) {
            Progress.printLine("cannot write --sample-file");
        }
    }

    @Override
    public void onAck(LoadChannel channel, long sequence, long intendedMicros, long nowMicros) {
        writeSample("ack", nowMicros - intendedMicros);
    }

    @Override
    public void onOutput(long intendedMicros, long nowMicros) {
        writeSample("output", nowMicros - intendedMicros);
    }

    private void writeSample(String kind, long latencyMicros) {
        long latencyMs = latencyMicros / RunClock.MILLISECOND;
        writer.println(kind + " " + (System.currentTimeMillis() - latencyMs) + " " + latencyMs);
    }
}
