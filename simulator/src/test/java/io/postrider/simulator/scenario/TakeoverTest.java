package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.client.Selector;
import io.postrider.protocol.history.ReplayOptions;
import io.postrider.protocol.history.Retention;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.GroupSpec.ErrorPolicy;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.engine.ReceivedMessage;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Across a replacement with a replay, the effects of each message are delivered once, and failing code does not take over. */
final class TakeoverTest {
    private static final String NAME = "rig";
    private static final Selector RIG = Selector.of(NAME);
    private static final String CHECK = "check";
    private static final String OUTPUT = "pager";

    /** This code fails at the second message. */
    private static final String FAULTY = "faulty";

    private static final String SLOW = "slow";

    private final Scenario scenario = new Scenario(1, Scenario.createSpec(3));
    private MailboxHistory mailbox;
    private SendStream stream;

    @BeforeEach
    void createMailboxes() {
        scenario.createMailbox(OUTPUT, scenario.getMachine(1), "recorder");
        Target target = Target.ofMachine(scenario.getMachine(0).getName());
        List<GroupSpec> groups = List.of(HandlerRuntime.defineGroup("recorder", "version 1"));
        await(scenario.operator.createMailbox(
                new MailboxSpec(NAME, target, groups, null, Retention.ofBytes(1L << 40))));
        mailbox = scenario.history.findMailbox(NAME);
        stream = scenario.openSender(null).getStream(NAME);
        scenario.cluster.getHandlers().setBehavior(run -> {
            ReceivedMessage message = run.getInvocation().message();
            if (message == null || !run.getInvocation().definition().name().equals(CHECK)) {
                return;
            }
            String source = new String(run.getInvocation().definition().code().content(), StandardCharsets.UTF_8);
            run.setDurationMs(source.equals(SLOW) ? 20 : 0);
            if (source.equals(FAULTY) && message.sequence() == 2) {
                run.throwError("bad reading");
            } else {
                scenario.history.emitMessage(run, OUTPUT, 0);
            }
        });
    }

    @Test
    void replacementThatWouldSkipAMessageIsSuspendedInstead() {
        await(scenario.operator.attachGroup(RIG, List.of(defineCheck("version 1", ErrorPolicy.DEAD_LETTER))));
        sendAndHandle(3);

        replaceFromStart(FAULTY);

        assertSuspended();
        assertThat(mailbox.state.findGroup(CHECK).replay).isNull();
        assertThat(mailbox.state.getDeadLetters()).isEmpty();
        replaceFromStart("version 2");
        sendAndHandle(1);
        assertDeliveredCount(4);
    }

    @Test
    void letterThatAReplacementHasSkippedIsReplayedOnlyByForce() {
        await(scenario.operator.attachGroup(RIG, List.of(defineCheck("version 1", null))));
        sendAndHandle(3);
        replaceFromStart(FAULTY);
        assertSuspended();
        await(scenario.operator.resumeGroup(RIG, CHECK, true));
        scenario.waitUntilHandled(NAME);
        await(scenario.operator.replaceGroup(RIG, defineCheck("version 2", null), false));

        scenario.assertFailure(
                scenario.operator.replayDeadLetters(RIG, false), ErrorCode.DEAD_LETTERS, "only force replays it");

        await(scenario.operator.replayDeadLetters(RIG, true));
        assertDeliveredCount(4);
    }

    @Test
    void groupThatIsStillReplayingContinuesIfItsReplacementFails() {
        sendAndHandle(200);
        await(scenario.operator.attachGroup(RIG, List.of(defineCheck(SLOW, null)), ReplayOptions.FROM_START));

        replaceFromStart(FAULTY);
        assertThat(mailbox.state.findGroup(CHECK).isAtReleasedEvent()).isTrue();
        scenario.sendMessages(stream, 1);

        assertSuspended();
        MailboxHistory output = scenario.history.findMailbox(OUTPUT);
        scenario.cluster.waitUntil("the old code delivers", () -> !output.events.isEmpty());
        replaceFromStart("version 2");
        assertDeliveredCount(1);
    }

    @Test
    void replacementOfAGroupThatIsSuspendedInTheHistoryDeliversTheLiveMessages() {
        sendAndHandle(200);
        await(scenario.operator.attachGroup(RIG, List.of(defineCheck(FAULTY, null)), ReplayOptions.FROM_START));
        assertSuspended();
        scenario.sendMessages(stream, 5);

        replaceFromStart(SLOW);
        scenario.waitUntilHandled(NAME);

        assertThat(mailbox.state.groups).hasSize(2).noneMatch(group -> group.isReplaying());
        assertDeliveredCount(5);
    }

    @Test
    void replacementWithALaterStartTakesOverFromAGroupThatIsSuspendedInTheHistory() {
        sendAndHandle(200);
        await(scenario.operator.attachGroup(RIG, List.of(defineCheck(FAULTY, null)), ReplayOptions.FROM_START));
        assertSuspended();
        scenario.sendMessages(stream, 5);
        long startOffset = mailbox.state.toReaderOffset(mailbox.state.inbox.getNextOffset() - 2);

        await(scenario.operator.replaceGroup(
                RIG, defineCheck("version 2", null), ReplayOptions.fromOffset(startOffset)));
        sendAndHandle(1);

        assertThat(mailbox.state.groups).hasSize(2).noneMatch(group -> group.isReplaying());
        assertDeliveredCount(3);
    }

    /** With two replacements, the first one fails at the inherited letter. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void replacementInheritsAPendingReplayedLetter(int replacementCount) {
        await(scenario.operator.attachGroup(RIG, List.of(defineCheck(FAULTY, null))));
        scenario.sendMessages(stream, 3);
        assertSuspended();
        await(scenario.operator.resumeGroup(RIG, CHECK, true));
        scenario.waitUntilHandled(NAME);
        await(scenario.operator.replayDeadLetters(RIG, false));
        assertSuspended();
        if (replacementCount == 2) {
            await(scenario.operator.replaceGroup(RIG, defineCheck(FAULTY, null), ReplayOptions.fromOffset(2)));
            assertSuspended();
            assertThat(mailbox.state.findGroup(CHECK).replay).isNotNull();
        }

        replaceFromStart("version 2");

        assertDeliveredCount(3);
    }

    @Test
    void replayThatHasYetToDeliverItsEffectsIsNotReplacedFromTheStart() {
        sendAndHandle(5);
        await(scenario.operator.attachGroup(
                RIG, List.of(defineCheck(FAULTY, null)), ReplayOptions.FROM_START.withDeliversEffects(true)));
        assertSuspended();
        GroupSpec corrected = defineCheck("version 2", null);

        scenario.assertFailure(
                scenario.operator.replaceGroup(RIG, corrected, ReplayOptions.FROM_START),
                ErrorCode.GROUP_CONFLICT,
                "replaceGroup without 'from'");

        await(scenario.operator.replaceGroup(RIG, corrected, false));
        scenario.waitUntilHandled(NAME);
        replaceFromStart("version 3");
        assertDeliveredCount(5);
    }

    private static GroupSpec defineCheck(String source, ErrorPolicy onError) {
        return HandlerRuntime.defineGroup(CHECK, source, Handler.MESSAGE.getMask(), onError);
    }

    private void await(CompletableFuture<?> call) {
        scenario.cluster.await(call);
    }

    private void sendAndHandle(int count) {
        scenario.sendMessages(stream, count);
        scenario.waitUntilHandled(NAME);
    }

    private void replaceFromStart(String source) {
        await(scenario.operator.replaceGroup(RIG, defineCheck(source, null), ReplayOptions.FROM_START));
    }

    private void assertSuspended() {
        scenario.assertFailure(scenario.operator.waitUntilHandled(RIG), ErrorCode.GROUP_SUSPENDED, "bad reading");
    }

    private void assertDeliveredCount(int expectedCount) {
        scenario.waitUntilHandled(NAME);
        scenario.finishAndCheck();
        assertThat(scenario.history.findMailbox(OUTPUT).getGroup("recorder").countRuns(Handler.MESSAGE))
                .isEqualTo(expectedCount);
    }
}
