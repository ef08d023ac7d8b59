package io.postrider.cli.io;

import java.util.Locale;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Shows the progress of one call on standard error: a bar on a terminal, and otherwise a line every few seconds. */
public final class ProgressBar {
    private static final int WIDTH = 30;
    private static final long TERMINAL_INTERVAL_MS = 200;
    private static final long LOG_INTERVAL_MS = 5000;
    private static final String ERASE_LINE = "\r\u001b[K";

    private final Output output;
    private final String label;
    private volatile long doneCount;
    private volatile long totalCount;
    private boolean isDrawn;

    public ProgressBar(Output output, String label) {
        this.output = output;
        this.label = label;
    }

    /** May be called on any thread. */
    public void setProgress(long doneCount, long totalCount) {
        this.doneCount = doneCount;
        this.totalCount = totalCount;
    }

    /** Returns the future's result or throws its failure. An interrupt cancels the future. */
    public <T extends @Nullable Object> T awaitResult(CompletableFuture<T> future) {
        // A get that times out ends a poll with an empty page. The result of allOf is no stage of the call.
        CompletableFuture<?> completion = CompletableFuture.allOf(future).exceptionally(_ -> null);
        try {
            while (true) {
                try {
                    completion.get(output.isTerminal() ? TERMINAL_INTERVAL_MS : LOG_INTERVAL_MS, TimeUnit.MILLISECONDS);
                    return future.get();
                } catch (TimeoutException exception) {
                    drawProgress();
                }
            }
        } catch (InterruptedException exception) {
            future.cancel(true);
            throw new CancellationException(label + " was cancelled");
        } catch (ExecutionException exception) {
            throw exception.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(exception);
        } finally {
            if (isDrawn) {
                output.err().append(ERASE_LINE).flush();
            }
        }
    }

    private void drawProgress() {
        long total = totalCount;
        if (total <= 1) {
            return;
        }
        long done = Math.min(doneCount, total);
        String counts = String.format(Locale.ROOT, "%,d/%,d", done, total);
        if (output.isTerminal()) {
            int filledWidth = (int) (WIDTH * done / total);
            String bar = "█".repeat(filledWidth) + "░".repeat(WIDTH - filledWidth);
            output.err().append(ERASE_LINE + label + " " + bar + " " + counts).flush();
            isDrawn = true;
        } else {
            output.err().println(label + " " + counts);
        }
    }
}
