package io.postrider.core.mailbox;

import io.postrider.core.shard.group.state.Briefcase;
import io.postrider.protocol.model.BriefcaseChange;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The channels and briefcases of a moving mailbox that changed since the last round of copying. */
public final class ChangeTracker {
    private final IntLinkedOpenHashSet channelIds = new IntLinkedOpenHashSet();
    private final Map<Integer, List<BriefcaseChange>> briefcaseChanges = new HashMap<>();

    void recordChannelChange(int channelId) {
        channelIds.add(channelId);
    }

    void recordBriefcaseChange(int groupId, BriefcaseChange change) {
        List<BriefcaseChange> changes = briefcaseChanges.computeIfAbsent(groupId, _ -> new ArrayList<>());
        if (!(change instanceof BriefcaseChange.Patch patch) || patch.reset()) {
            changes.clear();
        } else if (!changes.isEmpty()
                && changes.getLast() instanceof BriefcaseChange.Patch last
                && isSuperseded(last, patch)) {
            changes.removeLast();
        }
        changes.add(change);
    }

    public long estimateBytes() {
        return (long) MailboxWriter.CHANNEL_BYTES * channelIds.size()
                + briefcaseChanges.values().stream()
                        .flatMap(List::stream)
                        .mapToLong(Briefcase::measureChange)
                        .sum();
    }

    /** Writes the current header and the changes, and starts the next round. */
    public void writeChanges(Mailbox mailbox, MailboxWriter writer) {
        writer.writeHeader(mailbox);
        for (Group group : mailbox.groups) {
            briefcaseChanges
                    .getOrDefault(group.id, List.of())
                    .forEach(change -> writer.writeBriefcase(group.id, change));
        }
        List<Channel> changed = new ArrayList<>();
        List<Integer> removedIds = new ArrayList<>();
        channelIds.forEach(channelId -> {
            Channel channel = mailbox.channels.findById(channelId);
            if (channel == null) {
                removedIds.add(channelId);
            } else {
                changed.add(channel);
            }
        });
        writer.writeRemovedChannels(removedIds);
        writer.writeChannels(changed);
        channelIds.clear();
        briefcaseChanges.clear();
    }

    /** Recognizes the common case of a handler that updates the same keys in every commit. */
    private static boolean isSuperseded(BriefcaseChange.Patch earlier, BriefcaseChange.Patch later) {
        if (earlier.reset() || earlier.keys().size() != later.keys().size()) {
            return false;
        }
        for (int index = 0; index < earlier.keys().size(); index++) {
            BriefcaseChange.KeyChange key = earlier.keys().get(index);
            if (key.value() == null || !key.key().equals(later.keys().get(index).key())) {
                return false;
            }
        }
        return true;
    }
}
