package io.postrider.core.mailbox;

import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Uncertainty;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The silences that a relay's unhandled messages have ended. Such a message runs alone, so that its sends are known. */
public final class RelayedSilences {
    /** Bounds the silences behind a group that does not advance, and the messages without sends after a silence. */
    private static final int MAX_COUNT = 4096;

    private final Mailbox relay;
    private final LinkedHashMap<MessageKey, Entry> silencesByMessage = new LinkedHashMap<>();
    /** The messages that have been found in the inbox. A failed prediction can change their offsets. */
    private final TreeMap<Long, MessageKey> messagesByOffset = new TreeMap<>();

    /** The last task with sends. */
    private long lastTaskOffset = -1;

    private record MessageKey(String sender, long sequence) {}

    /** The messages from {@code laterOffset} on were sent after the silence, so their sends may follow its end. */
    private record Entry(Silence silence, long laterOffset) {}

    public RelayedSilences(Mailbox relay) {
        this.relay = relay;
    }

    /** {@code laterOffset} follows all messages that were sent before the end of {@code silence}, or is {@link Long#MAX_VALUE}. */
    public void addSilence(String sender, Silence silence, long laterOffset) {
        silencesByMessage.put(new MessageKey(sender, silence.sequence()), new Entry(silence, laterOffset));
        if (silencesByMessage.size() > MAX_COUNT) {
            silencesByMessage.pollFirstEntry();
        }
        removeForwardedSilences(Long.MAX_VALUE);
    }

    public boolean isEmpty() {
        return silencesByMessage.isEmpty();
    }

    /** Returns the end, at most {@code endOffset}, of a task that starts at {@code firstOffset}. */
    public long limitTask(long firstOffset, long endOffset) {
        removeForwardedSilences(firstOffset - MAX_COUNT);
        for (long offset = firstOffset; offset < endOffset && !isEmpty(); offset++) {
            if (findSilence(offset) != null) {
                return Math.max(offset, firstOffset + 1);
            }
        }
        return endOffset;
    }

    /** Returns whether the message at {@code offset} must wait for earlier commits, which determine the sequences of its sends. */
    public boolean awaitsCommits(long offset) {
        return Arrays.stream(relay.groups).anyMatch(group -> group.proposedEffectBytes > 0 && group.cursor < offset)
                && findSilence(offset) != null;
    }

    /**
     * Returns the silence that the sends of the task at {@code offset} end. A relay may filter messages, so with one sender that can be the
     * silence of an earlier task. While another group has yet to run an earlier message, it is null or has the uncertainty
     * {@link Uncertainty#BACKLOG}.
     */
    public @Nullable Silence takeSilence(long offset, boolean hasOneSender) {
        removeForwardedSilences(Math.min(offset, lastTaskOffset + 1));
        findSilence(offset);
        long firstOffset = hasOneSender ? Math.min(offset, lastTaskOffset + 1) : offset;
        lastTaskOffset = offset;
        long forwardedOffset = findForwardedOffset(relay);
        Silence last = null;
        for (Map.Entry<Long, MessageKey> message :
                messagesByOffset.subMap(firstOffset, offset + 1).entrySet()) {
            Entry entry = silencesByMessage.get(message.getValue());
            if (entry != null && forwardedOffset >= Math.min(message.getKey(), entry.laterOffset)) {
                last = entry.silence;
            } else if (entry != null
                    && hasOneSender
                    && (message.getKey() == offset || message.getKey() > relay.unorderedOffset)
                    && entry.silence.uncertainty() == Uncertainty.NONE) {
                last = entry.silence.withUncertainty(Uncertainty.BACKLOG);
            }
        }
        removeForwardedSilences(offset);
        return last;
    }

    private @Nullable Entry findSilence(long offset) {
        Event event = relay.inbox.readEvent(offset);
        MessageKey key = new MessageKey(event.name(), event.sequence());
        Entry silence = event.kind() == Handler.MESSAGE ? silencesByMessage.get(key) : null;
        if (silence != null) {
            messagesByOffset.put(offset, key);
        }
        return silence;
    }

    private void removeForwardedSilences(long endOffset) {
        Map<Long, MessageKey> forwarded = messagesByOffset.headMap(Math.min(endOffset, findForwardedOffset(relay)));
        forwarded.values().forEach(silencesByMessage::remove);
        forwarded.clear();
    }

    public static long getForwardedOffset(Group group) {
        return group.proposedEffectBytes > 0 ? group.cursor : group.executedOffset;
    }

    /** Returns the offset of the first message whose sends may not all be in the outbox. */
    public static long findForwardedOffset(Mailbox relay) {
        long offset = relay.inbox.getPredictedOffset();
        boolean hasActiveGroup = Arrays.stream(relay.groups).anyMatch(group -> group.error == null);
        for (Group group : relay.groups) {
            // Timers downstream do not await a suspended group, so it must not hide the silences that the others
            // forward.
            if (group.error != null && hasActiveGroup) {
                continue;
            }
            offset = Math.min(offset, getForwardedOffset(group));
        }
        return relay.inbox.findMessage(offset);
    }
}
