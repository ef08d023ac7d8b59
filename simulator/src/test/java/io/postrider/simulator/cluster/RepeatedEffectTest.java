package io.postrider.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.client.Message;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.client.Subscription;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.value.Values;
import io.postrider.routing.sending.SendChannel;
import io.postrider.routing.sending.SenderSession;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.engine.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The effects of handlers that ran in a lost history and run again after the forced recovery. */
class RepeatedEffectTest extends RecoveryTestBase {
    private static final Effect SEND = new Effect.Send(OTHER_NAME, Values.encode("output"));

    private static final String JOB_NAME = IntStream.range(0, 1000)
            .mapToObj(index -> "job/" + index)
            .filter(name -> ShardIds.getDirectoryShard(name) == DIRECTORY_SHARD_ID)
            .findFirst()
            .orElseThrow();

    RepeatedEffectTest() {
        fixture.await(fixture.getOperator().createMailbox(OTHER_NAME, getTarget(destinationShardId)));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void sendOfATimerThatExpiresAgainBecomesADeadLetterInDoubt(int newMessageCount) {
        setTimer(6000);
        loseChanges(
                () -> {
                    fixture.runFor(8000);
                    assertDeliveredCount(1);
                },
                sourceShardId);

        for (int index = 0; index < newMessageCount; index++) {
            sendMessages(1);
        }
        fixture.runFor(60_000);

        assertDeliveredCount(1 + newMessageCount);
        assertOneLetterInDoubt(NAME);
    }

    @Test
    void sendOfAMessageThatARepeatedRunSendsAgainIsNotRepeated() {
        setTimer(6000);
        fixture.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().handler() == Handler.TIMER) {
                run.emitEffect(new Effect.Send(NAME, Values.encode("next step")));
            } else if (run.getInvocation().message() != null) {
                run.emitEffect(SEND);
            }
        });

        loseChanges(() -> fixture.runFor(8000), sourceShardId);
        fixture.runFor(60_000);

        assertDeliveredCount(1);
        assertOneLetterInDoubt(NAME);
    }

    @Test
    void sendOfATimerThatARepeatedRunSetsAgainIsNotRepeated() {
        setTimer(6000);
        fixture.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().handler() == Handler.TIMER) {
                run.emitEffect(
                        run.getInvocation().timerName().equals("once")
                                ? new Effect.SetTimer("next", 100, false)
                                : SEND);
            }
        });

        loseChanges(() -> fixture.runFor(8000), sourceShardId);
        fixture.runFor(60_000);

        assertDeliveredCount(1);
        assertOneLetterInDoubt(NAME);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void relayRepeatsNoSendAndForwardsNewMessages(boolean sharesShard) {
        String relayName = "relay";
        int relayShardId = sharesShard ? sourceShardId : destinationShardId;
        fixture.await(fixture.getOperator().moveMailbox(Selector.of(OTHER_NAME), getTarget(DIRECTORY_SHARD_ID)));
        createMailbox(relayName, relayShardId);
        setTimer(6000);
        fixture.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null || run.getInvocation().handler() == Handler.TIMER) {
                run.emitEffect(
                        run.getInvocation().mailbox().equals(NAME)
                                ? new Effect.Send(relayName, Values.encode("input"))
                                : SEND);
            }
        });

        loseChanges(
                () -> {
                    fixture.runFor(8000);
                    sendMessages(2);
                },
                IntStream.of(sourceShardId, relayShardId).distinct().toArray());
        fixture.runFor(60_000);
        assertDeliveredCount(3);
        sendMessages(4);
        fixture.runFor(5000);

        assertDeliveredCount(7);
        assertOneLetterInDoubt(relayName);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newMessagesDoNotHideTheRepeatedSendsOfATimerAtARelay(boolean sharesShard) {
        int relayShardId = sharesShard ? sourceShardId : destinationShardId;
        fixture.await(fixture.getOperator().moveMailbox(Selector.of(OTHER_NAME), getTarget(DIRECTORY_SHARD_ID)));
        createMailbox("relay", relayShardId);
        Subscription reader = fixture.await(fixture.getOperator().openSubscription(OTHER_NAME, "reader"));
        setMessageHandler(run -> run.emitEffect(new Effect.SetTimer("t", 5000, false)));
        sendMessages(1);
        fixture.await(fixture.getOperator().waitUntilHandled(Selector.of(NAME)));
        fixture.cluster.getHandlers().setBehavior(run -> {
            String destination = run.getInvocation().mailbox().equals(NAME) ? "relay" : OTHER_NAME;
            if (run.getInvocation().handler() == Handler.TIMER) {
                String timerName = run.getInvocation().timerName();
                run.emitEffect(new Effect.Send(destination, Values.encode(timerName)));
                if (timerName.length() < 6) {
                    run.emitEffect(new Effect.SetTimer(timerName + "t", 500, false));
                }
            } else if (run.getInvocation().message() != null) {
                run.emitEffect(new Effect.Send(
                        destination, run.getInvocation().message().body()));
            }
        });
        loseChanges(
                () -> fixture.runFor(8000),
                IntStream.of(sourceShardId, relayShardId).distinct().toArray());

        // A channel that opens slowly would deliver over 1,000 messages at once, which is an open case of N7.
        CompletableFuture<Void> saved = new CompletableFuture<>();
        SendChannel channel = openChannel(1, saved);
        channel.send(Values.encode("first"));
        fixture.await(saved);
        for (int index = 0; index < 12_000; index++) {
            channel.send(Values.encode(index));
            fixture.runFor(1);
        }
        fixture.runFor(30_000);

        List<Object> bodies = new ArrayList<>();
        List<Message> page = fixture.await(reader.poll(1000));
        while (!page.isEmpty()) {
            page.forEach(message -> bodies.add(message.body().decode()));
            page = fixture.await(reader.poll(1000));
        }
        assertThat(bodies).doesNotHaveDuplicates().contains("t", "tttttt", 11_999);
    }

    @Test
    void newMessageOnAnOpenChannelDoesNotHideTheRepeatedSendOfATimer() {
        setTimer(6000);
        CompletableFuture<Void> saved = new CompletableFuture<>();
        SendChannel channel = openChannel(2, saved);
        channel.send(Values.encode("old"));
        fixture.runFor(100);

        loseChanges(
                () -> {
                    fixture.runFor(8000);
                    // The shard's machines are destroyed a second after this task.
                    fixture.cluster.getScheduler().scheduleMs(1500, () -> channel.send(Values.encode("new")));
                },
                sourceShardId);
        fixture.await(saved);
        fixture.runFor(60_000);

        assertDeliveredCount(2);
        assertThat(fixture.await(fixture.getOperator().listDeadLetters(Selector.of(NAME))))
                .hasSize(2)
                .allMatch(letter -> letter.inDoubt());
    }

    @Test
    void sendIsNotRepeatedIfTheLostHistoryOpenedItsRoutesInAnotherOrder() {
        fixture.await(fixture.getOperator().createMailbox("unrelated", getTarget(destinationShardId)));
        setTimer(6000);
        setMessageHandler(run -> run.emitEffect(new Effect.Send("unrelated", Values.encode("output"))));
        loseChanges(
                () -> {
                    sendMessages(1);
                    fixture.runFor(500);
                    emitAtExpiration(SEND);
                    fixture.runFor(8000);
                },
                sourceShardId);
        fixture.runFor(60_000);

        assertDeliveredCount(1);
        assertOneLetterInDoubt(NAME);
    }

    @Test
    void controlEffectWhoseResultWasLostIsInDoubt() {
        AtomicBoolean dropsRequests = new AtomicBoolean(true);
        fixture.cluster
                .getNetwork()
                .addFilter((_, _, type, frame, _) -> !(dropsRequests.get()
                        && type == FrameType.REQUEST
                        && RequestFrame.CODEC.decode(frame).request() instanceof DataRequest.Execute execute
                        && execute.groups().getFirst().operation() instanceof Operation.AttachGroups));
        setMessageHandler(run -> run.emitEffect(new Effect.AttachGroups(
                OTHER_NAME,
                List.of(HandlerRuntime.defineGroup(
                        "added-" + run.getInvocation().message().offset(), "version 1")))));
        sendMessages(1);

        loseChanges(
                () -> {
                    dropsRequests.set(false);
                    sendMessages(1);
                    fixture.await(fixture.getOperator().waitUntilHandled(Selector.of(NAME)));
                },
                sourceShardId);
        fixture.runFor(5000);

        assertThat(fixture.describeMailbox(OTHER_NAME).groups()).hasSize(2);
        assertOneLetterInDoubt(NAME);
    }

    @Test
    void sendIsNotRepeatedAfterASecondRecovery() {
        setMessageHandler(run -> run.emitEffect(SEND));
        sendMessages(1);
        loseChanges(() -> {}, sourceShardId);
        fixture.waitUntilSettled();
        setTimer(6000);

        loseChanges(() -> fixture.runFor(8000), sourceShardId);
        fixture.runFor(60_000);

        assertDeliveredCount(2);
    }

    @Test
    void sendOfATimerThatIsDueAfterTheRecoveryIsDelivered() {
        setTimer(60_000);
        loseChanges(() -> sendMessages(2), sourceShardId);

        fixture.runFor(100_000);

        assertDeliveredCount(3);
    }

    @Test
    void onAttachOfANewEffectIsNotInDoubt() {
        setMessageHandler(run -> run.emitEffect(SEND));
        loseChanges(() -> sendMessages(1), sourceShardId);
        attachAndSendAt(Handler.MESSAGE);

        sendMessages(1);
        fixture.runFor(5000);

        assertDeliveredCount(2);
    }

    @Test
    void onAttachOfARepeatedEffectRepeatsNoSend() {
        setTimer(6000);
        attachAndSendAt(Handler.TIMER);

        loseChanges(() -> fixture.runFor(8000), sourceShardId);
        fixture.runFor(60_000);

        assertDeliveredCount(1);
        assertOneLetterInDoubt(NAME);
    }

    @Test
    void timerDoesNotWaitForAnAcknowledgedMessageThatWasLost() {
        setTimer(20_000);
        CompletableFuture<Void> saved = new CompletableFuture<>();
        SendChannel channel = openChannel(2, saved);
        channel.send(Values.encode("old"));
        emitAtExpiration(SEND);

        loseChanges(
                () -> {
                    channel.send(Values.encode("lost"));
                    fixture.await(saved);
                },
                sourceShardId);
        fixture.runFor(60_000);

        assertDeliveredCount(1);
    }

    @ParameterizedTest
    @EnumSource(names = {"MESSAGE", "ATTACH", "TIMER"})
    void mailboxThatARepeatedRunCreatesAgainRepeatsNoSend(Handler handler) {
        createJobAtExpiration(handler, SEND);

        loseChanges(() -> fixture.runFor(8000), DIRECTORY_SHARD_ID, sourceShardId);
        fixture.runFor(60_000);

        assertDeliveredCount(1);
        assertOneLetterInDoubt(JOB_NAME);
    }

    @Test
    void mailboxThatOnlyTheRecoveredHistoryCreatesDeliversItsSends() {
        createJobAtExpiration(Handler.MESSAGE, SEND);

        loseChanges(() -> {}, DIRECTORY_SHARD_ID, sourceShardId);
        fixture.runFor(60_000);

        assertDeliveredCount(1);
        assertThat(fixture.await(fixture.getOperator().listDeadLetters(Selector.of("*"))))
                .isEmpty();
    }

    @Test
    void mailboxThatIsCreatedAgainDeliversTheSendsOfNewMessages() {
        createJobAtExpiration(Handler.MESSAGE, SEND);
        loseChanges(() -> fixture.runFor(8000), DIRECTORY_SHARD_ID, sourceShardId);
        fixture.runFor(60_000);

        SenderSession.createUnnamed(fixture.getClient().router().getSendContext(), "")
                .openChannel(JOB_NAME, ClusterFixture.createListener(_ -> {}))
                .send(Values.encode("new"));
        fixture.runFor(5000);

        assertDeliveredCount(2);
    }

    /** The deletion closes the job's channel, whose count is the only evidence outside the lost shards. */
    @Test
    @ExpectedToFail(value = "N7", withExceptions = AssertionError.class)
    void mailboxThatTheLostHistoryCreatedAndDeletedRepeatsNoSend() {
        createJobAtExpiration(Handler.MESSAGE, SEND, new Effect.DeleteMailbox(JOB_NAME, false));

        loseChanges(() -> fixture.runFor(8000), DIRECTORY_SHARD_ID, sourceShardId);
        fixture.runFor(60_000);

        assertDeliveredCount(1);
    }

    @Test
    void controlEffectIsNotRepeated() {
        suspendGroups();
        setMessageHandler(run -> run.emitEffect(
                new Effect.AttachGroups(OTHER_NAME, List.of(HandlerRuntime.defineGroup("added", "version 1")))));
        loseChanges(() -> resumeGroup("check"), sourceShardId);
        fixture.await(fixture.getOperator().detachGroup(Selector.of(OTHER_NAME), "added", true));

        resumeGroup("check");

        assertThat(fixture.describeMailbox(OTHER_NAME).groups()).isEmpty();
        assertOneLetterInDoubt(NAME);
    }

    @Test
    void deleteEffectSparesALaterMailboxOfTheSameName() {
        suspendGroups();
        setMessageHandler(run -> run.emitEffect(new Effect.DeleteMailbox(OTHER_NAME, true)));
        loseChanges(() -> resumeGroup("check"), sourceShardId);
        assertThat(listNames()).containsExactly(NAME);
        createMailbox(OTHER_NAME, destinationShardId);

        resumeGroup("check");

        assertThat(listNames()).contains(OTHER_NAME);
        assertOneLetterInDoubt(NAME);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void createEffectRevivesADeletedNameOnlyIfTheLostHistoryDidNotApplyIt(boolean wasApplied) {
        deleteMailbox(OTHER_NAME);
        suspendGroups();
        setMessageHandler(run -> run.emitEffect(
                new Effect.CreateMailbox(new MailboxSpec(OTHER_NAME, getTarget(destinationShardId), List.of(), null))));
        loseChanges(
                () -> {
                    if (wasApplied) {
                        resumeGroup("check");
                        deleteMailbox(OTHER_NAME);
                    }
                },
                sourceShardId);

        resumeGroup("check");

        assertThat(listNames().contains(OTHER_NAME)).isEqualTo(!wasApplied);
        assertThat(fixture.await(fixture.getOperator().listDeadLetters(Selector.of(NAME))))
                .hasSize(wasApplied ? 1 : 0);
    }

    @Test
    void controlEffectsThatTheLostHistoryDidNotReachApply() {
        suspendGroups();
        sendMessages(2);
        AtomicLong maxOffset = new AtomicLong();
        setMessageHandler(run -> {
            long offset = run.getInvocation().message().offset();
            if (offset > maxOffset.get()) {
                run.throwError("the group must be resumed");
            } else {
                run.emitEffect(new Effect.AttachGroups(
                        OTHER_NAME, List.of(HandlerRuntime.defineGroup("added-" + offset, "version 1"))));
            }
        });

        loseChanges(() -> resumeGroup("check"), sourceShardId);
        assertThat(fixture.describeMailbox(OTHER_NAME).groups()).hasSize(1);
        maxOffset.set(2);
        resumeGroup("check");

        assertThat(fixture.describeMailbox(OTHER_NAME).groups()).hasSize(3);
    }

    @Test
    void sendIsNotRepeatedIfGroupsRunInAnotherOrder() {
        fixture.await(fixture.getOperator()
                .attachGroup(Selector.of(NAME), List.of(HandlerRuntime.defineGroup("second", "version 1"))));
        suspendGroups();
        setMessageHandler(run -> run.emitEffect(SEND));
        loseChanges(() -> resumeGroup("check"), sourceShardId);
        resumeGroup("second");
        long deliveredCount = fixture.describeMailbox(OTHER_NAME).backlog();

        resumeGroup("check");

        assertDeliveredCount(deliveredCount);
    }

    /** Afterwards the timer and each message cause one send. */
    private void setTimer(long delayMs) {
        setMessageHandler(run -> run.emitEffect(new Effect.SetTimer("once", delayMs, false)));
        sendMessages(1);
        fixture.await(fixture.getOperator().waitUntilHandled(Selector.of(NAME)));
        fixture.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null || run.getInvocation().handler() == Handler.TIMER) {
                run.emitEffect(SEND);
            }
        });
    }

    /** A timer creates a job and sends it a message. The job emits {@code effects} at {@code handler}. */
    private void createJobAtExpiration(Handler handler, Effect... effects) {
        setTimer(6000);
        fixture.cluster.getHandlers().setBehavior(run -> {
            Handler current = run.getInvocation().handler();
            if (run.getInvocation().mailbox().equals(NAME)) {
                if (current == Handler.TIMER) {
                    run.emitEffect(new Effect.CreateMailbox(new MailboxSpec(
                            JOB_NAME,
                            getTarget(sourceShardId),
                            List.of(HandlerRuntime.defineGroup("relay", "version 1")),
                            null)));
                    run.emitEffect(new Effect.Send(JOB_NAME, Values.encode("input")));
                }
            } else if (current == handler) {
                List.of(effects).forEach(run::emitEffect);
            } else if (current == Handler.MESSAGE && handler == Handler.TIMER) {
                run.emitEffect(new Effect.SetTimer("step", 100, false));
            }
        });
    }

    /** The first group attaches another at {@code handler}, whose onAttach sends. */
    private void attachAndSendAt(Handler handler) {
        fixture.cluster.getHandlers().setBehavior(run -> {
            boolean isAdded = run.getInvocation().definition().name().equals("added");
            if (run.getInvocation().handler() == (isAdded ? Handler.ATTACH : handler)) {
                run.emitEffect(
                        isAdded
                                ? SEND
                                : new Effect.AttachGroups(
                                        NAME, List.of(HandlerRuntime.defineGroup("added", "version 1"))));
            }
        });
    }

    private void emitAtExpiration(Effect effect) {
        fixture.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().handler() == Handler.TIMER) {
                run.emitEffect(effect);
            }
        });
    }

    private void assertOneLetterInDoubt(String mailbox) {
        assertThat(fixture.await(fixture.getOperator().listDeadLetters(Selector.of(mailbox))))
                .singleElement()
                .matches(letter -> letter.inDoubt());
    }

    private void suspendGroups() {
        setMessageHandler(run -> run.throwError("the group must be resumed"));
        sendMessages(1);
        fixture.runFor(5000);
    }

    private void resumeGroup(String group) {
        fixture.await(fixture.getOperator().resumeGroup(Selector.of(NAME), group, false));
        fixture.runFor(1000);
    }

    private void setMessageHandler(Consumer<Run> handler) {
        fixture.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null) {
                handler.accept(run);
            }
        });
    }

    private void assertDeliveredCount(long expectedCount) {
        assertThat(fixture.describeMailbox(OTHER_NAME).backlog()).isEqualTo(expectedCount);
    }
}
