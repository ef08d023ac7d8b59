package io.postrider.simulator.workload;

import io.postrider.core.shard.subscription.state.Subscription;
import io.postrider.protocol.client.ExclusiveSubscription;
import io.postrider.protocol.client.LeasedMessage;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.runtime.Role;
import io.postrider.simulator.check.CheckedCluster;
import io.postrider.simulator.check.LeaseChecker;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.harness.SimulatedClient;
import io.postrider.simulator.history.MailboxHistory;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Runs the competing readers of one exclusive subscription, which join, freeze, close and die at random. */
final class ExclusiveReaders {
    private static final String NAME = "workers";
    private static final int MAX_READER_COUNT = 3;

    private final CheckedCluster checked;
    private final Scheduler scheduler;
    private final LeaseChecker checker;

    /** The calls of a killed reader never return, so the workload does not wait for these. */
    private final CallTracker calls;

    private final List<Reader> readers = new ArrayList<>();
    private boolean isDraining;

    ExclusiveReaders(CheckedCluster checked) {
        this.checked = checked;
        scheduler = checked.cluster().getScheduler();
        checker = new LeaseChecker(checked);
        calls = new CallTracker(checked);
    }

    void runRandomStep(String selector) {
        if (readers.size() < MAX_READER_COUNT) {
            readers.add(new Reader(scheduler.drawChance(0.5) ? "*" : selector));
            return;
        }
        Reader reader = scheduler.drawElement(readers);
        if (scheduler.drawChance(0.5)) {
            reader.client.process().pause();
            scheduler.scheduleMs(scheduler.drawLogUniform(100, 12_000), reader.client.process()::resume);
        } else if (scheduler.drawChance(0.5)) {
            reader.isClosing = true;
        } else {
            reader.kill();
        }
    }

    /** Requires that the live readers get and acknowledge what has been accepted, if one of them reads all mailboxes. */
    void drainAndKillReaders() {
        isDraining = true;
        for (MailboxHistory mailbox : List.copyOf(checked.history().mailboxes.values())) {
            long endOffset = mailbox.events.size();
            checked.cluster().waitUntil("the exclusive readers have drained " + mailbox, () -> {
                Subscription subscription =
                        mailbox.phase == MailboxHistory.Phase.SERVED ? mailbox.state.findSubscription(NAME) : null;
                return subscription == null
                        || mailbox.state.inbox.findMessage(subscription.cursor()) >= endOffset
                        || readers.stream().noneMatch(reader -> reader.selector.equals("*"));
            });
        }
        List.copyOf(readers).forEach(Reader::kill);
    }

    private final class Reader {
        final SimulatedClient client = checked.cluster().addClient(Role.OPERATOR);
        final String selector;
        final Map<String, LeasedMessage> lastByMailbox = new LinkedHashMap<>();
        boolean isClosing;

        Reader(String selector) {
            this.selector = selector;
            trackCall(
                    "openExclusiveSubscription",
                    client.operations().openExclusiveSubscription(Selector.of(selector), NAME),
                    this::pollMessages,
                    this::kill);
        }

        void kill() {
            if (readers.remove(this)) {
                client.kill();
            }
        }

        private void pollMessages(ExclusiveSubscription subscription) {
            if (isClosing) {
                trackCall("close", subscription.close(), _ -> kill(), this::kill);
                return;
            }
            Runnable pollLater =
                    () -> scheduler.scheduleMs(scheduler.drawLogUniform(1, 1000), () -> pollMessages(subscription));
            trackCall(
                    "poll",
                    subscription.poll(1000),
                    messages -> {
                        messages.forEach(message -> checker.checkDelivery(this, NAME, message));
                        messages.forEach(message -> lastByMailbox.put(message.mailbox(), message));
                        if (isDraining) {
                            acknowledgeMessages(subscription, List.copyOf(lastByMailbox.values()));
                            lastByMailbox.clear();
                        } else if (!messages.isEmpty() && scheduler.drawChance(0.8)) {
                            List<LeasedMessage> handled = messages.subList(
                                    0, 1 + scheduler.getRandom().nextInt(messages.size()));
                            scheduler.scheduleMs(
                                    scheduler.drawLogUniform(1, 10_000),
                                    () -> acknowledgeMessages(subscription, handled));
                        }
                        pollLater.run();
                    },
                    pollLater);
        }

        private void acknowledgeMessages(ExclusiveSubscription subscription, List<LeasedMessage> messages) {
            if (readers.contains(this)) {
                Runnable check = checker.startAcknowledgement(NAME, messages);
                trackCall("acknowledge", subscription.acknowledge(messages), _ -> check.run(), () -> {});
            }
        }

        private <T> void trackCall(
                String name, CompletableFuture<T> future, Consumer<T> onSuccess, Runnable onFailure) {
            calls.trackCall(name, "*", future, onSuccess, ErrorCode.LEASE_LOST);
            calls.runAfterCompletion(future, () -> {
                if (future.isCompletedExceptionally()) {
                    onFailure.run();
                }
            });
        }
    }
}
