package io.postrider.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Runs external programs. A test that needs a missing one is skipped. */
final class Programs {
    private Programs() {}

    static Process startProgram(ProcessBuilder builder) {
        try {
            return builder.start();
        } catch (IOException exception) {
            return abort(exception.getMessage());
        }
    }

    /** Returns the combined output of a program that must succeed. */
    static String runProgram(ProcessBuilder builder, String input) throws Exception {
        Process process = startProgram(builder.redirectErrorStream(true));
        CompletableFuture.delayedExecutor(3, TimeUnit.MINUTES).execute(process::destroyForcibly);
        try (OutputStream stream = process.getOutputStream()) {
            stream.write(input.getBytes(StandardCharsets.UTF_8));
        }
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).withFailMessage("%s", output).isZero();
        return output;
    }
}
