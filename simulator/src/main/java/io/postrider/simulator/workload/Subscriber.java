package io.postrider.simulator.workload;

import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.client.Message;
import io.postrider.protocol.client.Subscription;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.EventRecord;
import io.postrider.simulator.check.CheckedCluster;
import io.postrider.simulator.engine.ReceivedMessage;
import io.postrider.simulator.environment.Property;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SentMessage;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads one durable subscription, one call at a time, and checks P1 and P2 for what it receives. */
final class Subscriber {
    /** After this time, a short poll returns an empty page without the leader's confirmation. */
    private static final long CONFIRMATION_TIMEOUT_MS = 1000;

    private final CheckedCluster checked;
    private final CallTracker calls;
    private final ClusterClient client;
    private final String mailbox;
    private final String name;
    private @Nullable Subscription subscription;
    private @Nullable MailboxHistory source;
    private @Nullable MailboxHistory expectedSource;
    private boolean busy;

    /** The first message of the next poll has at least this offset. */
    private long minimumOffset;

    /** The next poll skips no message from this offset. */
    private long requiredOffset = Long.MAX_VALUE;

    private long lastReceivedOffset = -1;
    private long confirmedCursor;
    private long possibleCursor = Long.MAX_VALUE;

    Subscriber(CheckedCluster checked, CallTracker calls, ClusterClient client, String mailbox, String name) {
        this.checked = checked;
        this.calls = calls;
        this.client = client;
        this.mailbox = mailbox;
        this.name = name;
    }

    void runRandomStep() {
        if (busy) {
            return;
        }
        Scheduler scheduler = checked.cluster().getScheduler();
        if (subscription == null) {
            expectedSource = checked.history().findConfirmedMailbox(mailbox);
            startCall("openSubscription", client.openSubscription(mailbox, name), this::onOpened);
        } else if (scheduler.drawChance(0.1)) {
            startCall("close", subscription.close(), _ -> subscription = null);
        } else if (lastReceivedOffset >= confirmedCursor && scheduler.drawChance(0.5)) {
            long offset = scheduler.getRandom().nextLong(confirmedCursor, lastReceivedOffset + 1);
            long readerOffset =
                    Objects.requireNonNull(source).state.readerOffsets.toReaderOffset(offset);
            possibleCursor = Math.max(possibleCursor, offset + 1);
            startCall("acknowledge", subscription.acknowledge(readerOffset), _ -> confirmedCursor = offset + 1);
        } else {
            long startMs = scheduler.getNowMs();
            int eventCount = source == null ? 0 : source.events.size();
            startCall("poll", subscription.poll(100), messages -> {
                messages.forEach(this::checkMessage);
                // The client's clock may run faster than the simulation's.
                if (messages.isEmpty()
                        && lastReceivedOffset >= 0
                        && scheduler.getNowMs() - startMs < CONFIRMATION_TIMEOUT_MS / 2) {
                    checkNoneSkipped(Objects.requireNonNull(source), eventCount, "a confirmed empty page");
                }
            });
        }
    }

    private <T> void startCall(String callName, CompletableFuture<T> future, Consumer<T> onSuccess) {
        busy = true;
        // An open subscription stays with its mailbox id, and the final cleanup deletes subscriptions.
        boolean isSourceCurrent = expectedSource == checked.history().findConfirmedMailbox(mailbox);
        calls.trackCall(
                callName,
                isSourceCurrent ? mailbox : "an earlier " + mailbox,
                future,
                onSuccess,
                ErrorCode.SUBSCRIPTION_NOT_FOUND);
        calls.runAfterCompletion(future, () -> {
            busy = false;
            subscription = future.isCompletedExceptionally() ? null : subscription;
        });
    }

    private void onOpened(Subscription opened) {
        subscription = opened;
        minimumOffset = confirmedCursor;
        requiredOffset = possibleCursor;
        lastReceivedOffset = -1;
    }

    private void checkMessage(Message received) {
        byte[] body = received.body().bytes().copyBytes();
        SentMessage message = checked.history().identifyMessage(body);
        checked.require(
                Property.P2,
                message.isAcceptedAs(new ReceivedMessage(
                        received.offset(),
                        received.sender(),
                        received.sequence(),
                        received.acceptedAtMs(),
                        EventRecord.UNSTAMPED,
                        received.acceptedAtMs(),
                        0,
                        0,
                        body)),
                () -> name + " received " + received + ", which is not the record of " + message);
        MailboxHistory accepting = Objects.requireNonNull(message.acceptance).mailbox();
        long offset = message.acceptance.record().offset();
        if (accepting != source) {
            source = accepting;
            confirmedCursor = accepting.subscriptionStarts.getOrDefault(name, Long.MAX_VALUE);
            possibleCursor = confirmedCursor;
            minimumOffset = confirmedCursor;
            requiredOffset = confirmedCursor;
        }
        checked.require(
                Property.P2,
                offset >= minimumOffset,
                () -> name + " received " + message + ", expected an offset from " + minimumOffset);
        checkNoneSkipped(accepting, offset, message);
        lastReceivedOffset = offset;
        minimumOffset = offset + 1;
        requiredOffset = offset + 1;
    }

    private void checkNoneSkipped(MailboxHistory accepting, long endOffset, Object received) {
        for (long skippedOffset = requiredOffset; skippedOffset < endOffset; skippedOffset++) {
            SentMessage skipped = accepting.events.get((int) skippedOffset).message();
            checked.require(Property.P1, skipped == null, () -> name + " received " + received + " and not " + skipped);
        }
    }
}
