package io.postrider.agent.support;

import java.io.PrintWriter;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.regex.Pattern;

/** Writes the agent's log lines. Devices choose much of their text, so it escapes them and limits their length and rate. */
public final class AgentLog {
    private static final int MAX_LINES_PER_SECOND = 100;
    private static final int MAX_LINE_LENGTH = 1000;
    private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cc}");

    private final PrintWriter output;
    private long currentSecond;
    private int lineCount;
    private long omittedCount;

    public AgentLog(PrintWriter output) {
        this.output = output;
    }

    public synchronized void printLine(String text) {
        Instant now = Instant.now().truncatedTo(ChronoUnit.MILLIS);
        if (now.getEpochSecond() != currentSecond) {
            currentSecond = now.getEpochSecond();
            lineCount = 0;
        }
        if (++lineCount > MAX_LINES_PER_SECOND) {
            omittedCount++;
            return;
        }
        String escaped = CONTROL_CHARACTER
                .matcher(text.length() > MAX_LINE_LENGTH ? text.substring(0, MAX_LINE_LENGTH) + "..." : text)
                .replaceAll(match -> "\\\\u%04x".formatted((int) match.group().charAt(0)));
        output.println(
                now + " " + escaped + (omittedCount == 0 ? "" : " (" + omittedCount + " earlier lines omitted)"));
        output.flush();
        omittedCount = 0;
    }
}
