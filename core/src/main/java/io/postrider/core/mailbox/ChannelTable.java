package io.postrider.core.mailbox;

import io.postrider.protocol.model.SenderIdentity;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The channels of a mailbox in id order. Most mailboxes have one or two, and a few have hundreds of thousands. */
public final class ChannelTable {
    private static final int MAX_UNINDEXED_SIZE = 8;

    private int[] ids = new int[2];
    private Channel[] channels = new Channel[2];
    private int size;
    private long heapBytes;
    private @Nullable Map<Key, Channel> senderIndex;

    /** The channels of outboxes by the name of their mailbox. Only a forced recovery needs it. */
    private @Nullable Map<String, List<Channel>> outboxIndex;

    /** Null until a leader scans a large table. Closed channels stay for minutes, and those of named senders for good. */
    private @Nullable List<Channel> inputs;

    /** All generations of a named sender share a key. */
    private record Key(int kind, String name, long generation) {
        static Key of(SenderIdentity sender) {
            return new Key(
                    sender.kind().ordinal(),
                    sender.name(),
                    sender.kind() == SenderIdentity.Kind.NAMED ? 0 : sender.generation());
        }
    }

    public List<Channel> asList() {
        return Arrays.asList(channels).subList(0, size);
    }

    /** Returns all channels that are inputs, in any order. A small table also returns its other channels. */
    public List<Channel> listInputCandidates() {
        if (inputs == null && size > MAX_UNINDEXED_SIZE) {
            inputs = new ArrayList<>();
            asList().forEach(channel -> indexInput(channel, channel.isInput()));
        }
        return inputs == null ? asList() : inputs;
    }

    void indexInput(Channel channel, boolean isInput) {
        if (inputs == null || isInput == (channel.inputIndex >= 0)) {
            return;
        }
        if (isInput) {
            channel.inputIndex = inputs.size();
            inputs.add(channel);
        } else {
            inputs.getLast().inputIndex = channel.inputIndex;
            inputs.set(channel.inputIndex, inputs.getLast());
            inputs.removeLast();
            channel.inputIndex = -1;
        }
    }

    public @Nullable Channel findById(int id) {
        // Ids are consecutive until a channel is removed, and each step of a search in a large table is a cache miss.
        int expectedIndex = id - ids[0];
        if (expectedIndex >= 0 && expectedIndex < size && ids[expectedIndex] == id) {
            return channels[expectedIndex];
        }
        int index = Arrays.binarySearch(ids, 0, size, id);
        return index < 0 ? null : channels[index];
    }

    public @Nullable Channel findBySender(SenderIdentity sender) {
        Map<Key, Channel> index = senderIndex;
        if (index == null) {
            index = new HashMap<>();
            for (Channel channel : asList()) {
                index.put(Key.of(channel.sender.identity()), channel);
            }
            senderIndex = size > MAX_UNINDEXED_SIZE ? index : null;
        }
        return index.get(Key.of(sender));
    }

    /** Returns the number of messages on the channels after {@code afterId} that the mailbox of {@code outbox} has besides that one. */
    public long countOtherMessages(SenderIdentity outbox, int afterId) {
        if (outboxIndex == null) {
            outboxIndex = new HashMap<>();
            asList().forEach(this::indexOutbox);
        }
        return outboxIndex.getOrDefault(outbox.name(), List.of()).stream()
                .filter(channel ->
                        channel.id > afterId && channel.sender.identity().generation() != outbox.generation())
                .mapToLong(Channel::getLastSequence)
                .sum();
    }

    private void indexOutbox(Channel channel) {
        SenderIdentity sender = channel.sender.identity();
        if (outboxIndex != null && sender.kind() == SenderIdentity.Kind.OUTBOX) {
            List<Channel> siblings = outboxIndex.computeIfAbsent(sender.name(), _ -> new ArrayList<>(1));
            siblings.removeIf(sibling -> sibling.id == channel.id);
            siblings.add(channel);
        }
    }

    /** Reads the objects at {@code depth} on the way to the first channel. The result has no meaning. */
    long prefetchState(int depth) {
        if (depth == 0 || size == 0) {
            return size;
        }
        return depth == 1 ? channels.length : channels[0].getRecentMessageCount();
    }

    long getHeapBytes() {
        return heapBytes;
    }

    /** Call it after a change of the claims of {@code channel}. */
    public void updateHeapBytes(Channel channel) {
        heapBytes -= channel.heapBytes;
        channel.heapBytes = MailboxSizes.CHANNEL_BYTES
                + 2 * channel.sender.encodedName().length
                + Channel.measureClaims(channel.claims);
        heapBytes += channel.heapBytes;
    }

    void put(Channel channel) {
        int index = Arrays.binarySearch(ids, 0, size, channel.id);
        if (index < 0) {
            index = -index - 1;
            if (size == ids.length) {
                ids = Arrays.copyOf(ids, size * 2);
                channels = Arrays.copyOf(channels, size * 2);
            }
            shiftTail(index, index + 1);
            ids[index] = channel.id;
        } else {
            heapBytes -= channels[index].heapBytes;
        }
        channels[index] = channel;
        channel.heapBytes = 0;
        updateHeapBytes(channel);
        indexOutbox(channel);
        if (senderIndex != null) {
            senderIndex.put(Key.of(channel.sender.identity()), channel);
        }
    }

    void remove(int id) {
        int index = Arrays.binarySearch(ids, 0, size, id);
        if (index < 0) {
            return;
        }
        if (senderIndex != null) {
            senderIndex.remove(Key.of(channels[index].sender.identity()), channels[index]);
        }
        if (outboxIndex != null) {
            outboxIndex.computeIfPresent(channels[index].sender.identity().name(), (_, siblings) -> {
                siblings.removeIf(sibling -> sibling.id == id);
                return siblings.isEmpty() ? null : siblings;
            });
        }
        heapBytes -= channels[index].heapBytes;
        shiftTail(index + 1, index);
        channels[size] = null;
    }

    private void shiftTail(int fromIndex, int toIndex) {
        System.arraycopy(ids, fromIndex, ids, toIndex, size - fromIndex);
        System.arraycopy(channels, fromIndex, channels, toIndex, size - fromIndex);
        size += toIndex - fromIndex;
    }
}
