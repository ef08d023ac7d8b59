package io.postrider.bench.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryCheckerTest {
    private static final String RUN = """
            {"type":"run","mailbox":"m","group":"%s","run":%d,"token":%d,"previousToken":%d,"machine":"%s",\
            "handler":"%s","device":%d,"sequence":%d}""";

    @TempDir
    Path directory;

    /** Devices 1 and 2 each send two messages, and the mailbox moves twice. */
    private final List<String> lines = createHistory();

    @Test
    void acceptsCorrectHistory() throws IOException {
        assertThat(findViolatedPromises()).isEmpty();
        assertThat(checkLines().eventCounts()).containsEntry("send", 4L).containsEntry("run", 12L);
    }

    @Test
    void detectsAcknowledgedMessageThatWasLost() throws IOException {
        lines.addAll(List.of(formatMessage("send", 1, 3), formatMessage("ack", 1, 3)));
        assertThat(findViolatedPromises()).containsExactly("P1");
    }

    @Test
    void detectsGroupThatHandledNothing() throws IOException {
        lines.removeIf(line -> line.contains("\"group\":\"b\""));
        assertThat(findViolatedPromises()).contains("P1");
    }

    @Test
    void detectsReorderedMessages() throws IOException {
        for (String group : List.of("a", "b")) {
            replaceInRun(group, 1, "\"sequence\":1", "\"sequence\":2");
            replaceInRun(group, 4, "\"sequence\":2", "\"sequence\":1");
        }
        assertThat(findViolatedPromises()).containsExactly("P2");
    }

    @Test
    void detectsMessageThatWasNeverSent() throws IOException {
        lines.remove(formatMessage("send", 2, 2));
        assertThat(findViolatedPromises()).containsExactly("P2");
    }

    @Test
    void detectsEffectOfDiscardedRun() throws IOException {
        replaceInRun("a", 2, "\"token\":20", "\"token\":21");
        assertThat(findViolatedPromises()).containsExactly("P3");
    }

    @Test
    void detectsBriefcaseUpdateWithoutItsEffect() throws IOException {
        lines.set(lines.size() - 1, lines.getLast().replace("\"run\":6", "\"run\":7"));
        assertThat(findViolatedPromises()).containsExactly("P3");
    }

    @Test
    void detectsMessageConsumedTwice() throws IOException {
        replaceInRun("a", 6, "\"onArrival\",\"device\":0,\"sequence\":0", "\"onMessage\",\"device\":2,\"sequence\":2");
        assertThat(checkLines().violations().get("P3"))
                .singleElement()
                .asString()
                .contains("consumed twice");
    }

    @Test
    void detectsTwoOwners() throws IOException {
        lines.add(findRunIndex("a", 3) + 1, RUN.formatted("a", 3, 30, 20, "machine-0", "onFailover", 0, 0));
        assertThat(checkLines().violations().get("P4")).first().asString().contains("also committed by machine-1");
    }

    @Test
    void detectsGroupsThatDisagreeOnOrder() throws IOException {
        replaceInRun("b", 1, "\"device\":1", "\"device\":2");
        replaceInRun("b", 2, "\"device\":2", "\"device\":1");
        assertThat(findViolatedPromises()).containsExactly("P4");
    }

    @Test
    void detectsFallingEpoch() throws IOException {
        lines.add(formatMove(2));
        assertThat(findViolatedPromises()).containsExactly("P4");
    }

    @Test
    void detectsMovesWithoutArrival() throws IOException {
        lines.addAll(List.of(formatMove(4), formatMove(5)));
        assertThat(findViolatedPromises()).containsExactly("P4");
    }

    @Test
    void detectsMailboxWithoutOwner() throws IOException {
        lines.removeIf(line -> line.contains("briefcase"));
        assertThat(findViolatedPromises()).containsExactly("P4");
    }

    @Test
    void detectsSilentlyDroppedSend() throws IOException {
        lines.add(formatMessage("send", 1, 3));
        assertThat(findViolatedPromises()).containsExactly("P5");
    }

    @Test
    void acceptsOnlyRetryableRefusal() throws IOException {
        lines.addAll(List.of(formatMessage("send", 1, 3), formatMessage("refusal", 1, 3)));
        assertThat(findViolatedPromises()).containsExactly("P5");
        lines.add(lines.removeLast().replace("}", ",\"retryable\":true}"));
        assertThat(findViolatedPromises()).isEmpty();
    }

    @Test
    void refusesFileWithoutHeader() {
        lines.removeFirst();
        assertThatThrownBy(this::checkLines).hasMessageContaining("version 1 history");
    }

    private static List<String> createHistory() {
        List<String> history = new ArrayList<>(List.of("{\"type\":\"start\",\"version\":1,\"groups\":[\"a\",\"b\"]}"));
        for (int index = 0; index < 4; index++) {
            history.add(formatMessage("send", 1 + index % 2, 1 + index / 2));
            history.add(formatMessage("ack", 1 + index % 2, 1 + index / 2));
        }
        history.addAll(List.of(formatMove(2), formatMove(3)));
        for (String group : List.of("a", "b")) {
            for (int run = 1; run <= 6; run++) {
                int device = run % 3;
                history.add(RUN.formatted(
                        group,
                        run,
                        run * 10,
                        run * 10 - 10,
                        "machine-" + run / 3,
                        device == 0 ? "onArrival" : "onMessage",
                        device,
                        device == 0 ? 0 : 1 + run / 3));
            }
            history.add(
                    "{\"type\":\"briefcase\",\"mailbox\":\"m\",\"group\":\"" + group + "\",\"token\":60,\"run\":6}");
        }
        return history;
    }

    private static String formatMessage(String type, int device, int sequence) {
        return "{\"type\":\"%s\",\"mailbox\":\"m\",\"device\":%d,\"sequence\":%d}".formatted(type, device, sequence);
    }

    private static String formatMove(int epoch) {
        return "{\"type\":\"move\",\"mailbox\":\"m\",\"epoch\":" + epoch + "}";
    }

    private int findRunIndex(String group, int run) {
        String key = "\"group\":\"" + group + "\",\"run\":" + run + ",";
        return lines.indexOf(
                lines.stream().filter(line -> line.contains(key)).findFirst().orElseThrow());
    }

    private void replaceInRun(String group, int run, String original, String replacement) {
        int index = findRunIndex(group, run);
        assertThat(lines.get(index)).contains(original);
        lines.set(index, lines.get(index).replace(original, replacement));
    }

    private HistoryChecker.Findings checkLines() throws IOException {
        return HistoryChecker.checkFile(Files.write(directory.resolve("history.jsonl"), lines));
    }

    private List<String> findViolatedPromises() throws IOException {
        return checkLines().violations().entrySet().stream()
                .filter(entry -> !entry.getValue().isEmpty())
                .map(Map.Entry::getKey)
                .toList();
    }
}
