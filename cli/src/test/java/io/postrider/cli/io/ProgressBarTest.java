package io.postrider.cli.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.postrider.cli.support.Commands;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class ProgressBarTest {
    private final StringWriter err = new StringWriter();
    private final ProgressBar progressBar =
            new ProgressBar(new Output(new PrintWriter(new StringWriter()), new PrintWriter(err), true), "attachGroup");
    private final CompletableFuture<String> call = new CompletableFuture<>();

    @Test
    void barIsDrawnWhileWaitingAndErasedAfterwards() throws InterruptedException {
        progressBar.setProgress(1000, 3000);
        CompletableFuture<String> result = CompletableFuture.supplyAsync(() -> progressBar.awaitResult(call));
        Commands.waitForText(err::toString, "attachGroup " + "█".repeat(10) + "░".repeat(20) + " 1,000/3,000");
        call.complete("done");

        assertThat(result.join()).isEqualTo("done");
        assertThat(err.toString()).endsWith("\r\u001b[K");
    }

    @Test
    void redrawDoesNotEndAPoll() throws InterruptedException {
        // Like the future of a poll, which a timed-out get completes.
        CompletableFuture<String> poll = new CompletableFuture<>() {
            @Override
            public String get(long timeout, TimeUnit unit) throws TimeoutException {
                if (complete("empty")) {
                    throw new TimeoutException();
                }
                return resultNow();
            }
        };
        progressBar.setProgress(1, 2);
        CompletableFuture<String> result = CompletableFuture.supplyAsync(() -> progressBar.awaitResult(poll));
        Commands.waitForText(err::toString, "1/2");
        poll.complete("page");

        assertThat(result.join()).isEqualTo("page");
    }

    @Test
    void interruptCancelsTheCall() {
        Thread.currentThread().interrupt();

        assertThatThrownBy(() -> progressBar.awaitResult(call)).isInstanceOf(CancellationException.class);
        assertThat(call).isCancelled();
    }
}
