package io.postrider.core.shard.subscription;

import io.postrider.core.context.SubscriptionSettings;
import io.postrider.core.context.WebhookClient;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.subscription.state.Subscription;
import io.postrider.core.shard.term.DeferredTask;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.state.Command;
import io.postrider.protocol.client.Message;
import io.postrider.protocol.codec.ByteReader;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.model.Webhook;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.runtime.Backoff;
import io.postrider.protocol.runtime.Cancellable;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Reads the subscriptions that have a webhook, and posts each message once its predecessor has succeeded. The cursor is the only
 * replicated state, so a new owner continues from it. See journal/design/sinks.md.
 */
public final class SinkDriver {
    private static final Backoff RETRY_BACKOFF = new Backoff(100, 20_000);

    /** Larger messages share a link's bandwidth and have long timeouts, so they get only a quarter of an origin's requests. */
    private static final int MAX_SMALL_MESSAGE_BYTES = 64 << 10;

    /** The thread and the buffers of a request. */
    private static final int POST_BYTES = 32 << 10;

    /** Posts continue for this long without a new confirmation, so that a round trip does not precede each. */
    private static final int CONFIRMATION_MS = 250;

    /** Half of a post's timeout. */
    private static final int SLOW_POST_MS = 5000;

    private final Leadership leadership;
    private final SubscriptionSettings settings;
    private final Long2ObjectOpenHashMap<Map<String, Delivery>> deliveriesByMailboxId = new Long2ObjectOpenHashMap<>();
    private final Map<String, Origin> origins = new HashMap<>();
    private final Set<Origin> wokenOrigins = new LinkedHashSet<>();
    private final Set<Delivery> unacknowledged = new LinkedHashSet<>();
    private final DeferredTask posting;
    private final DeferredTask acknowledgement;

    /** The start of the last confirmation of the leadership. */
    private long confirmedAtMs = Long.MIN_VALUE;

    private boolean isConfirming;

    SinkDriver(Leadership leadership) {
        this.leadership = leadership;
        settings = leadership.context.settings().subscriptions();
        posting = new DeferredTask(leadership, 0, this::confirmAndPost);
        acknowledgement = new DeferredTask(leadership, settings.sinkAcknowledgeDelayMs(), this::proposeCursors);
    }

    /** Starts the sinks of {@code mailbox} that have undelivered messages, and stops those that have changed or finished. */
    public void updateSinks(Mailbox mailbox) {
        Map<String, Delivery> deliveries = deliveriesByMailboxId.get(mailbox.id);
        if (deliveries != null) {
            List.copyOf(deliveries.values()).forEach(Delivery::checkSubscription);
        }
        for (Subscription subscription : mailbox.subscriptions) {
            Webhook webhook = subscription.webhook();
            if (webhook != null && hasMessage(mailbox, subscription.cursor())) {
                deliveriesByMailboxId
                        .computeIfAbsent(mailbox.id, _ -> new LinkedHashMap<>())
                        .computeIfAbsent(subscription.name(), name -> new Delivery(mailbox, name, webhook))
                        .queuePost();
            }
        }
    }

    public void removeMailbox(Mailbox mailbox) {
        List.copyOf(deliveriesByMailboxId.getOrDefault(mailbox.id, Map.of()).values())
                .forEach(Delivery::stop);
    }

    /** Returns why the last post of the sink failed, or null. */
    public @Nullable String findError(Mailbox mailbox, String name) {
        Delivery delivery =
                deliveriesByMailboxId.getOrDefault(mailbox.id, Map.of()).get(name);
        return delivery == null ? null : delivery.error;
    }

    private static boolean hasMessage(Mailbox mailbox, long offset) {
        return mailbox.inbox.findMessage(offset) < mailbox.inbox.getNextOffset();
    }

    /** A deposed leader must not go on posting beside its successor, or after the deletion of a sink. */
    private void confirmAndPost() {
        long nowMs = leadership.getMonotonicMs();
        if (nowMs < confirmedAtMs + CONFIRMATION_MS) {
            startPosts();
        }
        if (!isConfirming && nowMs >= confirmedAtMs + CONFIRMATION_MS / 4) {
            isConfirming = true;
            leadership.log.confirmLeadership(() -> leadership.execute(() -> {
                isConfirming = false;
                confirmedAtMs = nowMs;
                startPosts();
            }));
        }
    }

    private void startPosts() {
        List<Origin> woken = List.copyOf(wokenOrigins);
        wokenOrigins.clear();
        for (Origin origin : woken) {
            startQueuedPosts(origin, origin.large, Math.max(1, origin.window.getSize() / 4));
            startQueuedPosts(origin, origin.repeated, Math.max(1, origin.window.getSize() / 2));
            startQueuedPosts(origin, origin.small, origin.window.getSize());
            if (origin.getOpenCount() == 0 && !origin.hasWaitingPost()) {
                origins.remove(origin.name);
            }
        }
    }

    private void startQueuedPosts(Origin origin, PostQueue queue, int maxOpenCount) {
        while (!queue.waiting.isEmpty() && queue.openCount < maxOpenCount && origin.hasFreeRequest(queue)) {
            int byteCount = queue.waiting.getFirst().selectMessage();
            Cancellable reservation =
                    leadership.growth.budget.postedMessages.tryReserve(origin.name, (long) POST_BYTES + byteCount);
            if (reservation != null) {
                queue.waiting.removeFirst().startPost(origin, queue, reservation);
            } else if (queue.openCount > 0) {
                return;
            } else {
                Delivery delivery = queue.waiting.removeFirst();
                delivery.finishPost(
                        delivery.nextOffset, "the node has no memory for a message of " + byteCount + " bytes");
            }
        }
    }

    private void wakeOrigin(Origin origin) {
        wokenOrigins.add(origin);
        posting.request();
    }

    private void proposeCursors() {
        List<Delivery> advanced = new ArrayList<>(unacknowledged);
        unacknowledged.clear();
        advanced.forEach(Delivery::proposeCursor);
    }

    /** The sinks of one server take turns, and a slow server delays no other. */
    private final class Origin {
        final String name;
        final PostQueue small = new PostQueue();
        final PostQueue large = new PostQueue();

        /** The small messages whose last post has timed out. Endpoints that hang get only half of the requests. */
        final PostQueue repeated = new PostQueue();

        final PostWindow window = new PostWindow(settings.maxPostCount());

        Origin(String name) {
            this.name = name;
        }

        int getOpenCount() {
            return small.openCount + large.openCount + repeated.openCount;
        }

        /** Large and repeated posts can fill a minimal window for as long as they hang, so one small post may exceed it. */
        boolean hasFreeRequest(PostQueue queue) {
            return getOpenCount()
                    < (queue == small && small.openCount == 0 ? settings.maxPostCount() : window.getSize());
        }

        boolean hasWaitingPost() {
            return !(small.waiting.isEmpty() && large.waiting.isEmpty() && repeated.waiting.isEmpty());
        }
    }

    private static final class PostQueue {
        final LinkedHashSet<Delivery> waiting = new LinkedHashSet<>();
        int openCount;
    }

    /** One sink of one mailbox, from its first undelivered message until its cursor has reached the end. */
    private final class Delivery {
        private final Mailbox mailbox;
        private final String name;
        private final Webhook webhook;
        private final String originName;

        /** Cancels the turn, post or backoff. It is null without an undelivered message. */
        private @Nullable Cancellable step;

        private long nextOffset;
        private int failureCount;
        private boolean hasTimedOut;
        private @Nullable String error;

        Delivery(Mailbox mailbox, String name, Webhook webhook) {
            this.mailbox = mailbox;
            this.name = name;
            this.webhook = webhook;
            originName = webhook.getOrigin();
            nextOffset = getSubscription().cursor();
        }

        private Subscription getSubscription() {
            return Objects.requireNonNull(mailbox.findSubscription(name));
        }

        /** An operator may have replaced the webhook, or acknowledged a message that it refuses. */
        void checkSubscription() {
            Subscription subscription = mailbox.findSubscription(name);
            if (subscription == null
                    || !webhook.equals(subscription.webhook())
                    || !hasMessage(mailbox, subscription.cursor())
                    || (error != null && subscription.cursor() > nextOffset)) {
                stop();
            }
        }

        void queuePost() {
            nextOffset = mailbox.inbox.findMessage(
                    Math.max(nextOffset, getSubscription().cursor()));
            if (step == null && nextOffset < mailbox.inbox.getNextOffset()) {
                Origin origin = origins.computeIfAbsent(originName, Origin::new);
                PostQueue queue = selectMessage() > MAX_SMALL_MESSAGE_BYTES
                        ? origin.large
                        : hasTimedOut ? origin.repeated : origin.small;
                queue.waiting.add(this);
                step = () -> {
                    queue.waiting.remove(this);
                    wakeOrigin(origin);
                };
                wakeOrigin(origin);
            }
        }

        /** Skips what an operator has acknowledged meanwhile, and returns the size of the next message. */
        int selectMessage() {
            nextOffset = mailbox.inbox.findMessage(
                    Math.max(nextOffset, getSubscription().cursor()));
            return leadership.state.store.getLength(mailbox.inbox.getReference(nextOffset));
        }

        void startPost(Origin origin, PostQueue queue, Cancellable reservation) {
            long offset = nextOffset;
            long startMs = leadership.getMonotonicMs();
            queue.openCount++;
            Runnable release = () -> {
                queue.openCount--;
                wakeOrigin(origin);
            };
            WebhookClient.Post post = createPost(offset, mailbox.inbox.getReference(offset));
            // The end of the term cancels the call, which must free the reservation too.
            Cancellable call = leadership.track(complete -> {
                Cancellable attempt = leadership.context.webhooks().postMessage(post, cause -> {
                    reservation.cancel();
                    complete.accept(() -> {
                        release.run();
                        hasTimedOut = cause != null && leadership.getMonotonicMs() - startMs >= SLOW_POST_MS;
                        if (hasTimedOut && origin.hasWaitingPost()) {
                            origin.window.shrink(startMs, leadership.getMonotonicMs());
                        } else if (cause == null) {
                            origin.window.grow();
                        }
                        finishPost(offset, cause);
                    });
                });
                return () -> {
                    attempt.cancel();
                    reservation.cancel();
                };
            });
            step = () -> {
                call.cancel();
                release.run();
            };
        }

        private WebhookClient.Post createPost(long offset, long reference) {
            ByteWriter record = new ByteWriter(leadership.state.store.getLength(reference));
            leadership.state.store.copyRecord(reference, record);
            Message message =
                    Message.readRecord(mailbox.readerOffsets.toReaderOffset(offset), new ByteReader(record.toSlice()));
            // A restore from a backup reuses offsets, and another cluster reuses ids, but neither with the same time.
            String identity = mailbox.id + " " + offset + " " + message.acceptedAtMs() + " " + name;
            UUID key = UUID.nameUUIDFromBytes(identity.getBytes(StandardCharsets.UTF_8));
            return new WebhookClient.Post(webhook, key.toString(), mailbox.name, name, message);
        }

        private void finishPost(long offset, @Nullable String cause) {
            error = cause;
            if (cause == null) {
                failureCount = 0;
                nextOffset = Math.max(nextOffset, offset + 1);
                unacknowledged.add(this);
                acknowledgement.request();
                continueDelivery();
            } else {
                step = leadership.track(complete -> RETRY_BACKOFF.scheduleRetry(
                        leadership.context.loop(), failureCount++, () -> complete.accept(this::continueDelivery)));
            }
        }

        private void continueDelivery() {
            step = null;
            queuePost();
        }

        void proposeCursor() {
            if (getSubscription().isUnverified()) {
                leadership.proposeLazily(new Command.VerifyReader(mailbox.id, name));
            }
            Operation acknowledge =
                    new Operation.Acknowledge(name, mailbox.readerOffsets.toReaderOffset(nextOffset - 1));
            leadership.proposeLazily(new Command.ApplyOperation(new DataRequest.OperationGroup(
                    acknowledge, List.of(new DataRequest.Item(mailbox.id, RequestId.NONE, 0)))));
        }

        void stop() {
            Objects.requireNonNullElse(step, Cancellable.NONE).cancel();
            unacknowledged.remove(this);
            Map<String, Delivery> deliveries = deliveriesByMailboxId.get(mailbox.id);
            deliveries.remove(name);
            if (deliveries.isEmpty()) {
                deliveriesByMailboxId.remove(mailbox.id);
            }
        }
    }
}
