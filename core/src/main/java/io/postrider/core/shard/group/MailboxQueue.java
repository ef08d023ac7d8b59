package io.postrider.core.shard.group;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.Prefetcher;
import java.util.ArrayList;
import java.util.List;

/** The mailboxes whose groups may have new work, each once, in the order of their changes. */
final class MailboxQueue {
    private static final Mailbox[] NONE = {};

    private final Prefetcher prefetcher = new Prefetcher();

    /** Replaced instead of cleared, because storing a reference in an old object costs work for the collector. */
    private List<Mailbox> added = new ArrayList<>();

    /** These precede {@link #added}, from {@link #headIndex}. */
    private Mailbox[] head = NONE;

    private int headIndex;

    /** Returns false if {@code mailbox} is already queued. */
    boolean add(Mailbox mailbox) {
        if (mailbox.scheduled) {
            return false;
        }
        mailbox.scheduled = true;
        return added.add(mailbox);
    }

    int getSize() {
        return head.length - headIndex + added.size();
    }

    /** The queue must not be empty. With {@code prefetchesEvents}, the caller is about to plan the mailboxes' tasks. */
    Mailbox remove(boolean prefetchesEvents) {
        if (head.length == 0) {
            head = added.toArray(NONE);
            added = new ArrayList<>(head.length);
        }
        if (headIndex % Prefetcher.BATCH_SIZE == 0) {
            int endIndex = Math.min(head.length, headIndex + Prefetcher.BATCH_SIZE);
            prefetcher.prefetchGroups(head, headIndex, endIndex);
            if (prefetchesEvents) {
                prefetcher.prefetchNextEvents(head, headIndex, endIndex);
            }
        }
        Mailbox mailbox = head[headIndex++];
        if (headIndex == head.length) {
            head = NONE;
            headIndex = 0;
        }
        mailbox.scheduled = false;
        return mailbox;
    }
}
