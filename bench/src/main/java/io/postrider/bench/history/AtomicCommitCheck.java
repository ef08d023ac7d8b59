package io.postrider.bench.history;

import java.util.HashMap;
import java.util.Map;

/**
 * P3: a run's send, briefcase update and consumption commit together and once. The reports of a group must therefore
 * form one unbroken chain of tokens that ends in its final briefcase, and name no message twice.
 */
final class AtomicCommitCheck extends PromiseCheck {
    private final Map<String, MessageSet> handledByGroup = new HashMap<>();
    private final Map<Event.Attachment, Event> lastRuns = new HashMap<>();

    @Override
    void checkEvent(Event event) {
        if (event.hasType("run")) {
            checkPredecessor(event, event.run() - 1, event.previousToken());
            lastRuns.put(event.getAttachment(), event);
        } else if (event.hasType("briefcase")) {
            checkPredecessor(event, event.run(), event.token());
        }
        if (event.isMessageRun()
                && !handledByGroup
                        .computeIfAbsent(event.group(), _ -> new MessageSet())
                        .addMessage(event)) {
            addViolation("message consumed twice: " + event);
        }
    }

    private void checkPredecessor(Event event, long run, long token) {
        Event last = lastRuns.get(event.getAttachment());
        if (last == null ? run != 0 || token != 0 : run != last.run() || token != last.token()) {
            addViolation("briefcase does not continue from the last report: " + event + " after " + last);
        }
    }
}
