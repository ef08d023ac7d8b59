package io.postrider.server.process;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;

/** Writes on a thread of its own, so that a blocked standard error stops no event loop. It drops what exceeds its buffer. */
final class AsyncLogStream extends OutputStream {
    private static final int MAX_BUFFERED_BYTES = 1 << 20;
    private static final int INITIAL_BUFFER_BYTES = 16 << 10;

    private final OutputStream output;

    // The two are exchanged, so that a short line is also written when the heap is exhausted.
    private ByteArrayOutputStream buffer = new ByteArrayOutputStream(INITIAL_BUFFER_BYTES);
    private ByteArrayOutputStream taken = new ByteArrayOutputStream(INITIAL_BUFFER_BYTES);

    private long droppedBytes;
    private boolean hasUnwrittenData;

    AsyncLogStream(OutputStream output) {
        this.output = output;
        Thread.ofPlatform().name("log-output").daemon().start(this::copyOutput);
    }

    @Override
    public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) {
        int keptLength = Math.min(length, MAX_BUFFERED_BYTES - buffer.size());
        buffer.write(bytes, offset, keptLength);
        droppedBytes += length - keptLength;
        hasUnwrittenData = true;
        notifyAll();
    }

    /** Returns once the buffer is written, or after {@code timeoutMs}. */
    synchronized void awaitWritten(long timeoutMs) {
        long deadlineNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMs);
        try {
            while (hasUnwrittenData && deadlineNs - System.nanoTime() > 0) {
                TimeUnit.NANOSECONDS.timedWait(this, deadlineNs - System.nanoTime());
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void copyOutput() {
        while (true) {
            try {
                takeBuffer().writeTo(output);
            } catch (IOException _) {
                // The log is the only place to report it, and a full disk may accept the next write.
            } catch (InterruptedException _) {
                return;
            }
        }
    }

    private synchronized ByteArrayOutputStream takeBuffer() throws InterruptedException {
        while (buffer.size() == 0) {
            hasUnwrittenData = false;
            notifyAll();
            wait();
        }
        ByteArrayOutputStream written = taken;
        written.reset();
        taken = buffer;
        buffer = written;
        if (droppedBytes > 0) {
            taken.writeBytes(
                    ("\npostrider: dropped " + droppedBytes + " bytes of log, because standard error was blocked\n")
                            .getBytes(StandardCharsets.UTF_8));
            droppedBytes = 0;
        }
        return taken;
    }
}
