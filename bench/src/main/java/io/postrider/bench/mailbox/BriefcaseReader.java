package io.postrider.bench.mailbox;

import io.postrider.bench.load.Gate;
import io.postrider.client.PostriderClient;
import io.postrider.protocol.client.EncodedValue;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.value.Values;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;

/** Reads the briefcases of many mailboxes, and reports the wrong ones to the gate. */
public record BriefcaseReader(PostriderClient client, IntFunction<String> getMailbox, Gate gate) {
    private static final int BATCH_SIZE = 100_000;

    /** Judges one decoded briefcase. */
    public interface Check {
        /** Returns what was expected instead, or nothing if the briefcase is right. */
        Optional<String> findMismatch(int mailboxIndex, Map<?, ?> briefcase);
    }

    /** Returns {@code expected} as text unless {@code briefcase} equals it. */
    public static Optional<String> compareBriefcase(Map<?, ?> briefcase, Map<String, ?> expected) {
        // The round trip gives each number the Java type that a decoded briefcase has.
        return briefcase.equals(Values.decode(Values.encode(expected)))
                ? Optional.empty()
                : Optional.of(expected.toString());
    }

    public void compareBriefcases(int[] mailboxIndexes, String group, IntFunction<Map<String, ?>> computeExpected) {
        checkBriefcases(
                mailboxIndexes, group, (index, briefcase) -> compareBriefcase(briefcase, computeExpected.apply(index)));
    }

    public void checkBriefcases(int[] mailboxIndexes, String group, Check check) {
        for (int start = 0; start < mailboxIndexes.length; start += BATCH_SIZE) {
            int[] batch =
                    Arrays.copyOfRange(mailboxIndexes, start, Math.min(mailboxIndexes.length, start + BATCH_SIZE));
            Selector selector =
                    Selector.of(Arrays.stream(batch).mapToObj(getMailbox).toList());
            Map<String, EncodedValue> briefcases =
                    client.getBriefcases(selector, group).join();
            for (int mailboxIndex : batch) {
                String mailbox = getMailbox.apply(mailboxIndex);
                EncodedValue encoded = briefcases.get(mailbox);
                Object actual = encoded == null ? null : encoded.decode();
                Optional<String> mismatch = actual instanceof Map<?, ?> briefcase
                        ? check.findMismatch(mailboxIndex, briefcase)
                        : Optional.of("an object");
                mismatch.ifPresent(
                        expected -> gate.addViolation("briefcase of group %s on %s is %.300s; expected %.300s"
                                .formatted(group, mailbox, actual, expected)));
            }
        }
    }
}
