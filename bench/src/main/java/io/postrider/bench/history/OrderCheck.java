package io.postrider.bench.history;

import java.util.HashMap;
import java.util.Map;

/** P2: each group sees each channel's messages in send order, without gaps, and none that was not sent. */
final class OrderCheck extends PromiseCheck {
    private final MessageSet sent = new MessageSet();
    private final Map<Reader, Long> lastSequences = new HashMap<>();

    private record Reader(Event.Channel channel, String group) {}

    @Override
    void checkEvent(Event event) {
        if (event.hasType("send")) {
            sent.addMessage(event);
        } else if (event.isMessageRun()) {
            Long previous = lastSequences.put(new Reader(event.getChannel(), event.group()), event.sequence());
            long expected = previous == null ? 1 : previous + 1;
            if (event.sequence() != expected) {
                addViolation("expected sequence " + expected + ": " + event);
            } else if (!sent.containsMessage(event)) {
                addViolation("handled but never sent: " + event);
            }
        }
    }
}
