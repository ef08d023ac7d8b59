package io.postrider.agent.forward;

import io.postrider.agent.spool.SpoolQueue;

/** The first item of a queue that is not known to be saved, with the sender's last sequence and digest in the mailbox before it. */
final class Cursor {
    long index;
    long sequence;
    int digest;

    Cursor(long index, long sequence, int digest) {
        this.index = index;
        this.sequence = sequence;
        this.digest = digest;
    }

    void passMessage(int hash) {
        index++;
        sequence++;
        digest += hash;
    }

    /**
     * Moves to the state that the mailbox reports, past the items that lead to it. Returns false and skips no item if they do not,
     * because the mailbox was created again or restored, or another process has used the sender name.
     */
    boolean adoptState(SpoolQueue queue, long endIndex, long savedSequence, int savedDigest) {
        long startIndex = index;
        while (sequence < savedSequence && index < endIndex) {
            Item item = Item.decode(queue.readItem(index));
            if (item.isMessage()) {
                passMessage(item.computeHash(sequence + 1));
            } else {
                index++;
            }
        }
        boolean isMatch = sequence == savedSequence && digest == savedDigest;
        index = isMatch ? index : startIndex;
        sequence = savedSequence;
        digest = savedDigest;
        return isMatch;
    }
}
