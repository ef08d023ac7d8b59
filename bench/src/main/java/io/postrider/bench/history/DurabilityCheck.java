package io.postrider.bench.history;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** P1: every acknowledged message is handled by every group. */
final class DurabilityCheck extends PromiseCheck {
    private final MessageSet acknowledged = new MessageSet();
    private final Map<String, MessageSet> handledByGroup = new LinkedHashMap<>();

    DurabilityCheck(List<String> groups) {
        groups.forEach(group -> handledByGroup.put(group, new MessageSet()));
    }

    @Override
    void checkEvent(Event event) {
        if (event.hasType("ack")) {
            acknowledged.addMessage(event);
        } else if (event.isMessageRun()) {
            handledByGroup.computeIfAbsent(event.group(), _ -> new MessageSet()).addMessage(event);
        }
    }

    @Override
    void checkEnd() {
        handledByGroup.forEach((group, handled) -> acknowledged
                .describeDifference(handled)
                .forEach(messages -> addViolation("acknowledged but not handled by group " + group + ": " + messages)));
    }
}
