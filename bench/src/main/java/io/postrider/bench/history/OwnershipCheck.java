package io.postrider.bench.history;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * P4: one machine at a time commits for a mailbox. No run is committed by two machines, all groups see one order of
 * messages, epochs never fall, each move has its arrival, and after the faults every mailbox answers.
 */
final class OwnershipCheck extends PromiseCheck {
    private final List<String> groups;
    private final Map<Event.Attachment, GroupHistory> histories = new HashMap<>();
    private final Map<String, TreeSet<Long>> epochsByMailbox = new LinkedHashMap<>();

    private static final class GroupHistory {
        /** The machines that committed the runs, keyed by the first run of each consecutive series. */
        final TreeMap<Long, String> machines = new TreeMap<>();

        long lastRun;
        long orderDigest;
        long arrivalCount;
        boolean answered;
    }

    OwnershipCheck(List<String> groups) {
        this.groups = groups;
    }

    @Override
    void checkEvent(Event event) {
        if (event.mailbox().isEmpty()) {
            return;
        }
        TreeSet<Long> epochs = epochsByMailbox.computeIfAbsent(event.mailbox(), _ -> new TreeSet<>());
        if (event.hasType("move")) {
            epochs.add(event.epoch());
            if (event.epoch() < epochs.last()) {
                addViolation("epoch fell from " + epochs.last() + ": " + event);
            }
        } else if (event.hasType("briefcase")) {
            getHistory(event.getAttachment()).answered = true;
        } else if (event.hasType("run")) {
            checkRun(event, getHistory(event.getAttachment()));
        }
    }

    @Override
    void checkEnd() {
        epochsByMailbox.forEach((mailbox, epochs) -> {
            GroupHistory first = getHistory(new Event.Attachment(mailbox, groups.getFirst()));
            // The first recorded move may have found the mailbox at its target already.
            long minArrivalCount = epochs.size() - 1L;
            for (String group : groups) {
                Event.Attachment attachment = new Event.Attachment(mailbox, group);
                GroupHistory history = getHistory(attachment);
                if (!history.answered) {
                    addViolation("no owner answered for " + attachment + " after the faults");
                } else if (history.orderDigest != first.orderDigest) {
                    addViolation(attachment + " saw another order of messages than group " + groups.getFirst());
                } else if (history.arrivalCount < minArrivalCount) {
                    addViolation(attachment + " saw " + history.arrivalCount + " arrivals for the epochs " + epochs);
                }
            }
        });
    }

    private void checkRun(Event event, GroupHistory history) {
        Map.Entry<Long, String> owner = history.machines.floorEntry(event.run());
        if (owner == null || !owner.getValue().equals(event.machine())) {
            if (owner != null && event.run() <= history.lastRun) {
                addViolation("run was also committed by " + owner.getValue() + ": " + event);
            }
            history.machines.put(event.run(), event.machine());
        }
        history.lastRun = Math.max(history.lastRun, event.run());
        if (event.isMessageRun()) {
            history.orderDigest = (history.orderDigest * 1_000_003 + event.device()) * 1_000_003 + event.sequence();
        } else if (event.handler().equals("onArrival")) {
            history.arrivalCount++;
        }
    }

    private GroupHistory getHistory(Event.Attachment attachment) {
        return histories.computeIfAbsent(attachment, _ -> new GroupHistory());
    }
}
