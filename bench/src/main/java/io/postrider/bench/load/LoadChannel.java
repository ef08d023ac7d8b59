package io.postrider.bench.load;

import org.jspecify.annotations.Nullable;

/** One sender and mailbox pair of the system under test, with the generator's record of its messages and outputs. */
public abstract class LoadChannel {
    private final int id;
    private final int mailboxIndex;
    private final Activity activity;
    // Copies of the activity's offsets save a cache miss for each message.
    private final long startOffset;
    private final long endOffset;
    private long sequence;
    private long lastIntendedMicros;
    private boolean late;
    private boolean finished;
    private int requestedOutputDigest;
    private volatile long lastOutputSequence;
    private int receivedOutputDigest;

    protected LoadChannel(int id, int mailboxIndex) {
        this(id, mailboxIndex, Activity.ofEqualShare(1));
    }

    protected LoadChannel(int id, int mailboxIndex, Activity activity) {
        this.activity = activity;
        startOffset = activity.startOffset();
        endOffset = activity.endOffset();
        this.id = id;
        this.mailboxIndex = mailboxIndex;
    }

    /** Receives null once a message is saved, or the reason why it was refused. */
    public interface AckCallback {
        void onResult(@Nullable Throwable error);
    }

    /** Sends the message numbered {@link #getSequence}. Blocks while the system applies backpressure. */
    protected abstract void sendMessage(long intendedMicros, OutputRequest output, @Nullable AckCallback callback);

    /** Reads the object through which this channel sends. The result has no meaning. */
    protected int prefetchSender() {
        return 0;
    }

    public final int getId() {
        return id;
    }

    public final int getMailboxIndex() {
        return mailboxIndex;
    }

    /** Returns the number of the latest message, counting from 1. It is raised before that message is sent. */
    public final long getSequence() {
        return sequence;
    }

    /** Returns the number of the latest message whose output has arrived. */
    public final long getLastOutputSequence() {
        return lastOutputSequence;
    }

    /** Returns whether exactly the requested outputs arrived, in order. */
    public final boolean hasExactOutputs() {
        return requestedOutputDigest == receivedOutputDigest;
    }

    /** Returns whether the generator was once so far behind that this channel may have seemed silent. */
    public final boolean wasLate() {
        return late;
    }

    /** Returns whether the message numbered {@link #getSequence} announces that no more heartbeats follow. */
    protected final boolean isFinished() {
        return finished;
    }

    final Activity getActivity() {
        return activity;
    }

    final boolean isActiveAt(long offset) {
        return offset >= startOffset && offset < endOffset;
    }

    /** Returns the intended time of the latest message, or the start of the activity if that is later. */
    final long getIdleSinceMicros(long phaseStartMicros) {
        return Math.max(lastIntendedMicros, phaseStartMicros + startOffset);
    }

    final void markLate() {
        late = true;
    }

    final void sendFinalMessage(long intendedMicros) {
        finished = true;
        sendNextMessage(intendedMicros, OutputRequest.NONE, null);
    }

    final void sendNextMessage(long intendedMicros, OutputRequest output, @Nullable AckCallback callback) {
        sequence++;
        lastIntendedMicros = intendedMicros;
        if (output != OutputRequest.NONE) {
            requestedOutputDigest = extendDigest(requestedOutputDigest, (int) sequence);
        }
        sendMessage(intendedMicros, output, callback);
    }

    /** Returns false if the output is a repeat or arrives after a later one. */
    final boolean recordOutput(long outputSequence) {
        receivedOutputDigest = extendDigest(receivedOutputDigest, (int) outputSequence);
        boolean inOrder = outputSequence > lastOutputSequence;
        if (inOrder) {
            lastOutputSequence = outputSequence;
        }
        return inOrder;
    }

    /** One step of an order-sensitive digest: FNV-1a over 32-bit words, starting from 0. */
    public static int extendDigest(int digest, int word) {
        return (digest ^ word) * 16777619;
    }
}
