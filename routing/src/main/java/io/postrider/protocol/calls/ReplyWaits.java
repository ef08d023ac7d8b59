package io.postrider.protocol.calls;

import io.postrider.protocol.client.Message;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.runtime.CancellableSlot;
import io.postrider.protocol.runtime.CoalescedTask;
import io.postrider.routing.access.Router;
import io.postrider.routing.sending.ClientClock;
import io.postrider.routing.sending.Producer;
import io.postrider.routing.sending.SendChannel;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Finds out whether a client that polls is blocked by the cluster. It is while the reply to a thread's last message may still be on its way:
 * until that message is handled, and the subscription has responded since. Only a delivery confirms that the thread was waiting.
 */
final class ReplyWaits {
    private final Router router;
    private final ClientClock clock;
    private final CoalescedTask check;
    private final List<StreamingSubscription> polledSubscriptions = new ArrayList<>();

    /** The threads whose last message has had no probe. */
    private final Set<Producer> senders = new LinkedHashSet<>();

    private final Map<Producer, Probe> probes = new LinkedHashMap<>();

    ReplyWaits(Router router) {
        this.router = router;
        clock = router.getSendContext().clock;
        check = CoalescedTask.createDelayed(router.getLoop(), clock.settings.checkIntervalMs(), this::checkSenders);
    }

    /** Precedes the messages whose replies a subscription can deliver. */
    void watchSenders() {
        clock.sendListener = this::addSender;
    }

    void startPoll(StreamingSubscription subscription, Producer poller) {
        polledSubscriptions.add(subscription);
        clock.openPollCount++;
        addSender(poller);
    }

    void endPoll(StreamingSubscription subscription) {
        polledSubscriptions.remove(subscription);
        clock.openPollCount--;
    }

    /** Another thread than {@code poller} can only have waited for a message in or from the mailbox to which it has sent. */
    void recordDelivery(Producer poller, String mailbox, List<Message> messages) {
        probes.forEach((producer, probe) -> {
            String name = probe.channel.getName();
            if (producer == poller
                    || name.equals(mailbox)
                    || messages.stream().anyMatch(message -> message.sender().equals(name))) {
                probe.wait.confirm();
            }
        });
    }

    private void addSender(Producer producer) {
        Probe probe = probes.isEmpty() ? null : probes.get(producer);
        if (probe != null && producer.unprobedChannel != null) {
            probe.finish();
        }
        if (producer.unprobedChannel != null && !polledSubscriptions.isEmpty() && senders.add(producer)) {
            check.request();
        }
    }

    private void checkSenders() {
        long overdueMs = router.getLoop().getMonotonicMs() - clock.getThresholdMs();
        senders.removeIf(producer -> {
            SendChannel channel = producer.unprobedChannel;
            if (channel == null || polledSubscriptions.isEmpty()) {
                return true;
            }
            if (producer.getLastSendMs() > overdueMs) {
                return false;
            }
            producer.unprobedChannel = null;
            probes.put(producer, new Probe(producer, channel, polledSubscriptions.getLast()));
            return true;
        });
        List.copyOf(probes.values()).forEach(Probe::awaitHandlers);
        if (!senders.isEmpty() || !probes.isEmpty()) {
            check.request();
        }
    }

    private final class Probe {
        final SendChannel channel;
        final ClientClock.Wait wait;
        private final Producer producer;
        private final StreamingSubscription subscription;
        private final CancellableSlot step = new CancellableSlot();
        private boolean isAcknowledged;

        Probe(Producer producer, SendChannel channel, StreamingSubscription subscription) {
            this.producer = producer;
            this.channel = channel;
            this.subscription = subscription;
            // A healthy cluster answers within the other half, so that the probe itself is no block.
            wait = clock.startWait(producer, router.getLoop().getMonotonicMs() - clock.getThresholdMs() / 2);
        }

        void awaitHandlers() {
            if (isAcknowledged || channel.getBufferedBytes() > 0) {
                return;
            }
            isAcknowledged = true;
            step.setStep(router.execute(
                    channel.getName(),
                    channel.getMailboxId(),
                    RequestId.NONE,
                    new Operation.AwaitOutputs(),
                    (_, _) -> checkSubscription()));
        }

        private void checkSubscription() {
            long offset = subscription.getNextOffset();
            step.setStep(subscription.checkForMessages(isEmpty -> {
                if (isEmpty) {
                    finish();
                } else {
                    awaitPage(offset);
                }
            }));
        }

        /** The subscription's own stream may still be retrying after a fault. */
        private void awaitPage(long offset) {
            step.setStep(router.getLoop().schedule(clock.getThresholdMs(), TimeUnit.MILLISECONDS, () -> {
                if (subscription.getNextOffset() == offset && polledSubscriptions.contains(subscription)) {
                    awaitPage(offset);
                } else {
                    finish();
                }
            }));
        }

        void finish() {
            step.cancel();
            wait.end();
            probes.remove(producer);
        }
    }
}
