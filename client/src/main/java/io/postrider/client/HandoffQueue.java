package io.postrider.client;

import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.runtime.CoalescedTask;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.routing.sending.BatchClock;
import io.postrider.routing.sending.ClientClock;
import io.postrider.routing.sending.Producer;
import io.postrider.routing.sending.SendChannel;
import io.postrider.routing.sending.SendContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Carries messages from producer threads to the event loop, and bounds the unacknowledged bytes.
 *
 * <p>Producers copy into a shared segment under one lock. The first message wakes the loop; while messages keep coming,
 * the loop collects them for each batch, so a busy producer makes no system call.
 *
 * <p>A channel is full at {@link #CHANNEL_LIMIT_BYTES}. Above the client's limit, only channels with an empty buffer
 * take a message, so that blocked mailboxes cannot stop the others. At twice that limit all channels are full.
 */
final class HandoffQueue {
    static final int CHANNEL_LIMIT_BYTES = 4 << 20;
    /** The thread id of a channel whose producer is a device. */
    static final long ANY_THREAD_ID = -1;

    private static final int SEGMENT_BYTES = 64 << 10;
    /** The length, and the send time: on the loop's clock, or as the channel's device has supplied it. */
    private static final int RECORD_HEADER_BYTES = Integer.BYTES + Long.BYTES;

    private static final int MAX_SPARE_SEGMENTS = 64;
    /** Covers one batch interval at the highest rate. Messages of a later task would wait for the next batch. */
    private static final int SEGMENTS_PER_TASK = 32;

    private static final int MIN_REFUSAL_LIMIT = 256;

    final ClientClock clock;

    /** The present, for the check of supplied times. */
    volatile LongSupplier wallClock;

    private final EventLoop loop;
    private final BatchClock batchClock;
    private final long clientLimitBytes;
    /** The C1 compiler has no fast path for a monitor that was once contended. */
    private final ReentrantLock lock = new ReentrantLock();

    private final Condition spaceChange = lock.newCondition();
    private final ArrayDeque<Segment> segments = new ArrayDeque<>();
    private final ArrayDeque<Segment> spareSegments = new ArrayDeque<>();

    /** The channels that have refused a message and are still full, with the waits of their threads once the loop has started them. */
    private final Map<Refusal, ClientClock.@Nullable Wait> refusals = new LinkedHashMap<>();

    /** Above this size, {@link #refusals} loses the entries of ended threads. */
    private int refusalLimit = MIN_REFUSAL_LIMIT;

    private final Queue<Runnable> waitChanges = new ConcurrentLinkedQueue<>();
    private long acceptedBytes;
    private long publishedReleasedBytes;
    private boolean drainScheduled;

    // Only the loop uses these two.
    private long releasedBytes;
    private final CoalescedTask publication;

    private record Refusal(Channel channel, Thread thread, Producer producer) {}

    HandoffQueue(EventLoop loop, SendContext context, long clientLimitBytes) {
        this.loop = loop;
        wallClock = loop::getWallClockMs;
        batchClock = context.batchClock;
        clock = context.clock;
        this.clientLimitBytes = clientLimitBytes;
        publication = new CoalescedTask(loop::execute, this::publishReleasedBytes);
    }

    /** Returns false if the buffer is full, and throws if the channel takes no more messages. */
    boolean offerMessage(Channel channel, byte[] body, int offset, int length, long sentAtMs) {
        boolean wakeUp;
        lock.lock();
        try {
            channel.checkUsable();
            long threadId = Thread.currentThread().threadId();
            if (channel.producerThreadId != threadId && channel.producerThreadId != ANY_THREAD_ID) {
                channel.producerThreadId = threadId;
                channel.producer = clock.getProducer();
            }
            if (isFull(channel)) {
                recordRefusal(new Refusal(channel, Thread.currentThread(), Objects.requireNonNull(channel.producer)));
                return false;
            }
            long sendTime = sentAtMs == Channel.NO_TIME && !channel.hasSuppliedTimes()
                    ? loop.getNanoTime()
                    : channel.advanceTime("sentAtMs", sentAtMs, wallClock.getAsLong());
            Segment segment = segments.peekLast();
            int recordBytes = RECORD_HEADER_BYTES + length;
            if (segment == null || recordBytes > SEGMENT_BYTES - segment.bytes.getSize()) {
                segment = spareSegments.isEmpty() || recordBytes > SEGMENT_BYTES
                        ? new Segment(Math.max(recordBytes, SEGMENT_BYTES))
                        : spareSegments.removeLast();

                segments.addLast(segment);
            }
            segment.addMessage(channel, sendTime, body, offset, length);
            channel.acceptedBytes += SendChannel.MESSAGE_OVERHEAD_BYTES + length;
            acceptedBytes += SendChannel.MESSAGE_OVERHEAD_BYTES + length;
            wakeUp = !drainScheduled;
            drainScheduled = true;
        } finally {
            lock.unlock();
        }
        if (wakeUp) {
            loop.execute(this::pollSegments);
        }
        return true;
    }

    /** Makes the channel refuse messages with a time before {@code untilMs}. */
    void recordPromise(Channel channel, long untilMs) {
        lock.lock();
        try {
            channel.checkUsable();
            channel.advanceTime("untilMs", untilMs, wallClock.getAsLong());
        } finally {
            lock.unlock();
        }
    }

    long readMonotonicMs() {
        return loop.getMonotonicMs();
    }

    DeviceWait startDeviceWait(Producer producer) {
        DeviceWait wait = new DeviceWait(this);
        long startMs = loop.getMonotonicMs();
        runBeforeLaterMessages(() -> wait.setWait(clock.startWait(producer, startMs)));
        return wait;
    }

    /** A task of the loop could follow the next message, which would then discard the blocked time. */
    void runBeforeLaterMessages(Runnable waitChange) {
        waitChanges.add(waitChange);
        loop.execute(this::runWaitChanges);
    }

    private void runWaitChanges() {
        for (Runnable change = waitChanges.poll(); change != null; change = waitChanges.poll()) {
            change.run();
        }
    }

    /** The thread may wait for space from now on. */
    private void recordRefusal(Refusal refusal) {
        clock.assumeAcknowledgementWaits();
        if (!refusals.containsKey(refusal)) {
            refusals.put(refusal, null);
            loop.execute(() -> startWait(refusal));
        }
    }

    private void startWait(Refusal refusal) {
        lock.lock();
        try {
            if (refusals.containsKey(refusal) && refusals.get(refusal) == null) {
                refusals.put(refusal, clock.startWait(refusal.producer(), loop.getMonotonicMs()));
            }
            if (refusals.size() > refusalLimit) {
                endRefusals(refused -> !refused.thread().isAlive());
                refusalLimit = MIN_REFUSAL_LIMIT + 2 * refusals.size();
            }
        } finally {
            lock.unlock();
        }
    }

    /** Waits until {@code channel} has space, and returns false if {@code timeoutMs} passes without progress. */
    boolean awaitSpace(Channel channel, long timeoutMs) throws InterruptedException {
        long lastProgressAtNs = System.nanoTime();
        long lastReleasedBytes = channel.getReleasedBytes();
        lock.lock();
        try {
            while (isFull(channel)) {
                channel.checkUsable();
                if (channel.getReleasedBytes() != lastReleasedBytes) {
                    lastReleasedBytes = channel.getReleasedBytes();
                    lastProgressAtNs = System.nanoTime();
                }
                long remainingMs = timeoutMs - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - lastProgressAtNs);
                if (remainingMs <= 0) {
                    return false;
                }
                var _ = spaceChange.await(remainingMs, TimeUnit.MILLISECONDS);
            }
        } finally {
            lock.unlock();
        }
        return true;
    }

    /** Passes all messages accepted so far to their channels. Runs on the loop. */
    void drainSegments() {
        drainSegments(Integer.MAX_VALUE);
    }

    private int drainSegments(int maxCount) {
        List<Segment> drained = new ArrayList<>();
        lock.lock();
        try {
            while (drained.size() < maxCount && !segments.isEmpty()) {
                drained.add(segments.removeFirst());
            }
        } finally {
            lock.unlock();
        }
        runWaitChanges();
        for (Segment segment : drained) {
            segment.deliverMessages(batchClock);
            batchClock.isInHandoff = false;
            lock.lock();
            try {
                if (spareSegments.size() < MAX_SPARE_SEGMENTS && segment.bytes.getArray().length == SEGMENT_BYTES) {
                    spareSegments.addLast(segment);
                }
            } finally {
                lock.unlock();
            }
        }
        return drained.size();
    }

    /** Frees space and wakes blocked producers, once for all acknowledgements of a loop iteration. Runs on the loop. */
    void releaseBytes(long byteCount) {
        releasedBytes += byteCount;
        publication.request();
    }

    private void publishReleasedBytes() {
        lock.lock();
        try {
            publishedReleasedBytes = releasedBytes;
            endRefusals(refusal -> !isFull(refusal.channel()));
            spaceChange.signalAll();
        } finally {
            lock.unlock();
        }
    }

    private void endRefusals(Predicate<Refusal> hasEnded) {
        refusals.entrySet().removeIf(entry -> {
            boolean isRemoved = hasEnded.test(entry.getKey());
            if (isRemoved && entry.getValue() != null) {
                entry.getValue().confirm();
                entry.getValue().end();
            }
            return isRemoved;
        });
    }

    /** Makes blocked producers notice that their sender is closed. */
    void wakeProducers() {
        lock.lock();
        try {
            spaceChange.signalAll();
        } finally {
            lock.unlock();
        }
    }

    private boolean isFull(Channel channel) {
        long channelBytes = channel.acceptedBytes - channel.getReleasedBytes();
        long clientBytes = acceptedBytes - publishedReleasedBytes;
        return channelBytes >= CHANNEL_LIMIT_BYTES
                || clientBytes >= (channelBytes == 0 ? 2 * clientLimitBytes : clientLimitBytes);
    }

    private void pollSegments() {
        int drainedCount = drainSegments(SEGMENTS_PER_TASK);
        if (drainedCount == SEGMENTS_PER_TASK) {
            loop.execute(this::pollSegments);
            return;
        }
        if (drainedCount == 0) {
            lock.lock();
            try {
                if (segments.isEmpty()) {
                    drainScheduled = false;
                    return;
                }
            } finally {
                lock.unlock();
            }
        }
        loop.schedule(batchClock.takeStreamDelayNs(), TimeUnit.NANOSECONDS, this::pollSegments);
    }

    private static final class Segment {
        private static final int MIN_CHANNEL_CAPACITY = 16;

        private final ByteWriter bytes;

        private Channel[] channels = new Channel[MIN_CHANNEL_CAPACITY];
        private int messageCount;

        @SuppressWarnings("UnusedVariable") // The store keeps the JIT compiler from removing the prefetching loads.
        private long prefetchResult;

        Segment(int capacity) {
            bytes = new ByteWriter(capacity);
        }

        void addMessage(Channel channel, long sendTime, byte[] body, int offset, int length) {
            int position = bytes.reserve(RECORD_HEADER_BYTES + length);
            LittleEndian.putInt(bytes.getArray(), position, length);
            LittleEndian.putLong(bytes.getArray(), position + Integer.BYTES, sendTime);
            System.arraycopy(body, offset, bytes.getArray(), position + RECORD_HEADER_BYTES, length);
            if (messageCount == channels.length) {
                channels = Arrays.copyOf(channels, 2 * messageCount);
            }
            channels[messageCount++] = channel;
        }

        /** In these short loops the cache misses of different channels overlap; during delivery each would stall alone. */
        private void prefetchChannels() {
            long total = Slice.prefetchBytes(bytes.getArray(), 0, bytes.getSize());
            for (int depth = 0; depth < 3; depth++) {
                for (int index = 0; index < messageCount; index++) {
                    total += channels[index].prefetchState(depth);
                }
            }
            prefetchResult = total;
        }

        void deliverMessages(BatchClock batchClock) {
            prefetchChannels();
            byte[] array = bytes.getArray();
            int position = 0;
            for (int index = 0; index < messageCount; index++) {
                int length = LittleEndian.getInt(array, position);
                long sendTime = LittleEndian.getLong(array, position + Integer.BYTES);
                batchClock.isInHandoff = !channels[index].hasSuppliedTimes();
                batchClock.handoffSendNs = sendTime;
                channels[index].deliverMessage(sendTime, array, position + RECORD_HEADER_BYTES, length);
                position += RECORD_HEADER_BYTES + length;
            }
            // Storing a reference in an old array costs a memory fence and work for the collector.
            channels = new Channel[MIN_CHANNEL_CAPACITY + messageCount + messageCount / 2];
            messageCount = 0;
            bytes.truncate(0);
        }
    }
}
