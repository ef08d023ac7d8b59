package io.postrider.cli.support;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.cli.Main;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Runs the {@code postrider} command, in this JVM or in a new one. */
public final class Commands {
    /** The outcome of a command. */
    public record Result(int exitCode, String out, String err) {
        /** Returns the standard output of a command that must have succeeded. */
        public String requireSuccess() {
            assertThat(exitCode).as(out + err).isZero();
            return out;
        }

        /** Returns the standard error of a command that must have exited with 1. */
        public String requireFailure() {
            assertThat(exitCode).as(out + err).isOne();
            return err;
        }
    }

    private Commands() {}

    public static Result runCommand(String... arguments) {
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        return new Result(runCommand(out, err, arguments), out.toString(), err.toString());
    }

    public static int runCommand(StringWriter out, StringWriter err, String... arguments) {
        return Main.createCommandLine()
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(err))
                .execute(arguments);
    }

    public static Result runWithInput(String input, String... arguments) {
        return runWithInput(input.getBytes(StandardCharsets.UTF_8), arguments);
    }

    public static Result runWithInput(byte[] input, String... arguments) {
        InputStream original = System.in;
        System.setIn(new ByteArrayInputStream(input));
        try {
            return runCommand(arguments);
        } finally {
            System.setIn(original);
        }
    }

    public static List<String> createProcessCommand(String... arguments) {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
        command.addAll(List.of(arguments));
        return command;
    }

    public static boolean hasTool(String name) throws IOException, InterruptedException {
        return new ProcessBuilder("sh", "-c", "command -v " + name).start().waitFor() == 0;
    }

    /** Polls {@code text} until it contains {@code expected}. */
    public static void waitForText(Supplier<String> text, String expected) throws InterruptedException {
        long deadlineNs = System.nanoTime() + TimeUnit.MINUTES.toNanos(2);
        while (!text.get().contains(expected) && System.nanoTime() < deadlineNs) {
            Thread.sleep(50);
        }
        assertThat(text.get()).contains(expected);
    }
}
