package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SentMessage;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A repeating timer of 500 ms behind a relay whose second group lags by 6 s when a silence of 2.7 s begins. */
class LaggingRelayTest {
    private static final int LAST_SLOW_SEQUENCE = 130;

    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));
    private final Set<SentMessage> cancellations = new HashSet<>();
    private final Set<SentMessage> keepalives = new HashSet<>();
    private boolean sendsCancellation;
    private boolean sendsEarlyResult;
    private boolean sendsLateResult;
    private boolean hasGateway;
    private boolean hasGatewayTimer;
    private boolean isForwarderSlow;
    private int keepalivePeriodMs;
    private boolean ignoresKeepalives;
    private int slowRunMs = 200;
    private int lagBeforeSilenceMs;
    private int firstSlowRunMs;
    private int resumedPeriodMs = 100;
    private int maxExpirationCount;
    /** Only an expiration without an uncertainty raises it. */
    private int maxCertainExpirationCount;

    private long silenceStartMs;
    private long cancellationMs;

    @ParameterizedTest
    @ValueSource(strings = {"rig", "middle"})
    void timerExpiresForEachPeriodOfTheSilence(String destination) {
        runSilence(destination);
        assertThat(maxExpirationCount).isGreaterThanOrEqualTo(5);
    }

    @ParameterizedTest
    @ValueSource(strings = {"rig", "middle"})
    void firstSendOfTheLaggingGroupPrecedesTheExpirations(String destination) {
        checkCancellation(destination);
    }

    private void checkCancellation(String destination) {
        sendsCancellation = true;
        runSilence(destination);
        assertThat(cancellations).isNotEmpty();
        assertThat(maxExpirationCount).isLessThan(2);
        // The group has caught up 6 s after the start of the silence.
        assertThat(cancellationMs - silenceStartMs).isLessThan(8000);
    }

    @ParameterizedTest
    @CsvSource({"rig, 100", "rig, 300", "middle, 100", "middle, 300"})
    void periodsDoNotMergeOnARouteThatTheLaggingGroupHasUsed(String destination, int periodMs) {
        sendsEarlyResult = true;
        resumedPeriodMs = periodMs;
        runSilence(destination);
        assertThat(maxExpirationCount).isBetween(5, 7);
        assertThat(maxCertainExpirationCount).isGreaterThanOrEqualTo(5);
    }

    @ParameterizedTest
    @ValueSource(strings = {"rig", "middle"})
    void sendOnAUsedRoutePrecedesTheExpirations(String destination) {
        sendsEarlyResult = true;
        checkCancellation(destination);
    }

    @Test
    void expirationsAwaitTheLaggingGroupsSendBehindAnUndeliveredMark() {
        sendsEarlyResult = true;
        sendsCancellation = true;
        SendStream stream = startLag("rig");
        int shardId = scenario.history.findMailbox("rig").shardId;
        long endMs = scenario.scheduler.getNowMs() + 9000;
        scenario.scheduler.runFor(2700);
        scenario.cluster
                .getNetwork()
                .addFilter((_, _, type, frame, _) -> type != FrameType.REQUEST
                        || scenario.scheduler.getNowMs() >= endMs
                        || RequestFrame.CODEC.decode(frame).shardId() != shardId
                        || !(RequestFrame.CODEC.decode(frame).request() instanceof DataRequest.Append));
        maxExpirationCount = 0;
        sendHeartbeats(stream, 200, 100);
        assertThat(cancellationMs).isGreaterThan(endMs);
        assertThat(maxExpirationCount).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"rig", "middle"})
    void periodsDoNotMergeBehindALagOfOver10Seconds(String destination) {
        slowRunMs = 600;
        lagBeforeSilenceMs = 10_000;
        runSilence(destination);
        assertThat(maxExpirationCount).isBetween(5, 7);
    }

    /** A pause of 1,900 ms has at most 4 expirations. */
    @ParameterizedTest
    @CsvSource({"false, 200", "false, 250", "true, 200", "true, 220", "true, 250", "true, 500"})
    void lateExpirationsOfOnePauseDoNotAddToThoseOfTheNext(boolean isRouteUsed, int runMs) {
        sendsEarlyResult = isRouteUsed;
        sendsLateResult = true;
        slowRunMs = runMs;
        SendStream stream = startLag("rig");
        sendHeartbeats(stream, 20, 1900);
        assertThat(maxExpirationCount).isEqualTo(4);
    }

    /** The timer's query is held at the relay for 250 ms, and then needs a round trip to return. */
    @ParameterizedTest
    @ValueSource(ints = {2600, 2660, 2720, 2780, 2840, 2900})
    void periodsDoNotMergeIfTheSilenceEndsBetweenTwoQueries(int silenceMs) {
        scenario.cluster.getNetwork().setLatencyNanos(40_000_000);
        SendStream stream = startLag("rig");
        scenario.scheduler.runFor(silenceMs);
        sendHeartbeats(stream, 80, 100);
        assertThat(maxExpirationCount).isGreaterThanOrEqualTo(4);
    }

    /** The timer's round waits at the lagging relay, and does not ask the gateway meanwhile. */
    @ParameterizedTest
    @CsvSource({"false, 1", "true, 1", "false, 40", "true, 40"})
    void periodsDoNotMergeIfTheSecondRelayLags(boolean isRouteUsed, int latencyMs) {
        hasGateway = true;
        sendsEarlyResult = isRouteUsed;
        scenario.cluster.getNetwork().setLatencyNanos(latencyMs * 1_000_000L);
        runSilence("rig");
        assertThat(maxExpirationCount).isBetween(5, 7);
    }

    @Test
    void periodsDoNotMergeIfTheFirstRelayHasATimer() {
        hasGateway = true;
        hasGatewayTimer = true;
        runSilence("rig");
        assertThat(maxExpirationCount).isBetween(5, 7);
    }

    @Test
    void silenceAfterTheLagHasItsExpirations() {
        sendsEarlyResult = true;
        SendStream stream = startLag("rig");
        scenario.scheduler.runFor(4000);
        sendHeartbeats(stream, 30, 100);
        assertThat(maxExpirationCount).isGreaterThanOrEqualTo(8);
        maxExpirationCount = 0;
        scenario.scheduler.runFor(2600);
        assertThat(maxExpirationCount).isGreaterThanOrEqualTo(5);
    }

    @Test
    void usedRouteWithKeepalivesHasNoSilence() {
        runSilenceWithKeepalives(true, 100);
        assertThat(maxExpirationCount).isOne();
    }

    @Test
    void unusedRouteWithKeepalivesHasNoSilence() {
        runSilenceWithKeepalives(false, 100);
        assertThat(maxExpirationCount).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void expirationsThatKeepalivesShouldSeparateAreUncertain(boolean isRouteUsed) {
        runSilenceWithKeepalives(isRouteUsed, 100);
        assertThat(maxCertainExpirationCount).isOne();
    }

    @ParameterizedTest
    @CsvSource({"true, 100", "true, 1000", "false, 100", "false, 1000"})
    void keepalivesDoNotHideASilenceFromAWatchdogThatIgnoresThem(boolean isRouteUsed, int periodMs) {
        ignoresKeepalives = true;
        runSilenceWithKeepalives(isRouteUsed, periodMs);
        assertThat(maxExpirationCount).isBetween(8, 9);
    }

    /** A pause of 1,900 ms has at most 4 expirations. */
    @ParameterizedTest
    @CsvSource({"200, 1000", "220, 1000", "250, 1000", "200, 2300", "220, 2300", "250, 2300"})
    void expirationsThatAddToThoseOfAnEarlierPauseAreUncertain(int runMs, int periodMs) {
        runPausesWithKeepalives(runMs, periodMs);
        assertThat(maxCertainExpirationCount).isEqualTo(4);
    }

    @Test
    void ignoredKeepaliveDoesNotJoinTheExpirationsOfTwoPauses() {
        runPausesWithKeepalives(200, 1000);
        assertThat(maxExpirationCount).isEqualTo(4);
    }

    /** The timer is due among the slow messages, so the lagging group releases it in the middle of the silence. */
    @Test
    void lateExpirationInsideTheSilenceDoesNotMergeItsEarlierPeriods() {
        firstSlowRunMs = 3000;
        SendStream stream = startLag("rig");
        scenario.scheduler.runFor(5000);
        sendHeartbeats(stream, 80, 100);
        assertThat(maxExpirationCount).isGreaterThanOrEqualTo(9);
    }

    @Test
    void expirationsBehindKeepalivesAreUncertainIfTheLaggingGroupForwards() {
        isForwarderSlow = true;
        runSilenceWithKeepalives(false, 100);
        assertThat(maxCertainExpirationCount).isOne();
    }

    private void runSilenceWithKeepalives(boolean isRouteUsed, int periodMs) {
        sendsEarlyResult = isRouteUsed;
        keepalivePeriodMs = periodMs;
        SendStream stream = startLag("rig");
        scenario.scheduler.runFor(4000);
        sendHeartbeats(stream, 50, 100);
    }

    private void runPausesWithKeepalives(int runMs, int periodMs) {
        sendsEarlyResult = true;
        ignoresKeepalives = true;
        keepalivePeriodMs = periodMs;
        slowRunMs = runMs;
        sendHeartbeats(startLag("rig"), 20, 1900);
    }

    private SendStream startLag(String destination) {
        scenario.createMailbox("rig", scenario.getMachine(0), "group");
        scenario.createMailbox("middle", scenario.getMachine(2), "group");
        scenario.createMailbox("relay", scenario.getMachine(1), "group", "slow");
        scenario.cluster.getHandlers().setBehavior(run -> runHandler(run, destination));
        if (hasGateway) {
            scenario.createMailbox("gateway", scenario.getMachine(2), "group");
        }
        SendStream stream = scenario.openSender(null).getStream(hasGateway ? "gateway" : "relay");
        sendHeartbeats(stream, 100, 100);
        if (firstSlowRunMs > 0) {
            // The timer is due in this pause, whatever its phase.
            sendHeartbeats(stream, 1, 700);
        }
        scenario.sendMessages(stream, LAST_SLOW_SEQUENCE - (firstSlowRunMs > 0 ? 101 : 100));
        return stream;
    }

    private void runSilence(String destination) {
        SendStream stream = startLag(destination);
        sendHeartbeats(stream, lagBeforeSilenceMs / 100, 100);
        silenceStartMs = scenario.scheduler.getNowMs();
        scenario.scheduler.runFor(2700);
        sendHeartbeats(stream, 250, resumedPeriodMs);
        scenario.finishAndCheck();
    }

    private void sendHeartbeats(SendStream stream, int count, int periodMs) {
        for (int index = 0; index < count; index++) {
            stream.sendMessage(20);
            scenario.scheduler.runFor(periodMs);
        }
    }

    private void runHandler(Run run, String destination) {
        if (run.getInvocation().handler() == Handler.TIMER
                && run.getInvocation().mailbox().equals("relay")) {
            keepalives.add(scenario.history.emitMessage(run, destination, 0));
            return;
        }
        int expirationCount = countSuccessiveExpirations(run);
        maxExpirationCount = Math.max(maxExpirationCount, expirationCount);
        if (run.getInvocation().uncertainty() == Uncertainty.NONE
                && run.getInvocation().handler() == Handler.TIMER) {
            maxCertainExpirationCount = Math.max(maxCertainExpirationCount, expirationCount);
        }
        if (run.getInvocation().message() == null) {
            return;
        }
        long sequence = run.getInvocation().message().sequence();
        boolean isCancellation = cancellations.contains(
                scenario.history.identifyMessage(run.getInvocation().message().body()));
        if (run.getInvocation().mailbox().equals("rig")) {
            if (sequence == 1) {
                run.emitEffect(new Effect.SetTimer("check", 500, true));
            } else if (isCancellation || sequence == 370 + lagBeforeSilenceMs / 100) {
                cancellationMs = isCancellation ? run.getStartMs() : cancellationMs;
                run.emitEffect(new Effect.CancelTimer("check"));
            }
        } else if (run.getInvocation().mailbox().equals("gateway")) {
            if (hasGatewayTimer && sequence == 1) {
                run.emitEffect(new Effect.SetTimer("cleanup", 30_000, false));
            }
            sendMessage(run, "relay", false);
        } else if (run.getInvocation().mailbox().equals("middle")) {
            sendMessage(run, "rig", isCancellation);
        } else if (run.getInvocation().definition().name().equals("group")) {
            if (keepalivePeriodMs > 0 && sequence == 1) {
                run.emitEffect(new Effect.SetTimer("keepalive", keepalivePeriodMs, true));
            }
            if (!isForwarderSlow) {
                sendMessage(run, destination, false);
            }
        } else if (isForwarderSlow) {
            run.setDurationMs(sequence > 100 && sequence <= LAST_SLOW_SEQUENCE ? slowRunMs : 0);
            sendMessage(run, destination, false);
        } else if (sendsEarlyResult && sequence == 50) {
            sendMessage(run, destination, false);
        } else if (sequence > 100 && sequence <= LAST_SLOW_SEQUENCE) {
            run.setDurationMs(sequence == 101 && firstSlowRunMs > 0 ? firstSlowRunMs : slowRunMs);
            if ((sendsCancellation || sendsLateResult) && sequence == LAST_SLOW_SEQUENCE) {
                sendMessage(run, destination, sendsCancellation);
            }
        }
    }

    private void sendMessage(Run run, String destination, boolean isCancellation) {
        SentMessage message = scenario.history.emitMessage(run, destination, 0);
        if (isCancellation) {
            cancellations.add(message);
        }
    }

    private int countSuccessiveExpirations(Run run) {
        if (run.getInvocation().handler() == Handler.TIMER) {
            return 1 + countSuccessiveExpirations(run.getParent());
        }
        boolean isIgnored = ignoresKeepalives
                && run.getInvocation().message() != null
                && keepalives.contains(scenario.history.identifyMessage(
                        run.getInvocation().message().body()));
        return isIgnored ? countSuccessiveExpirations(run.getParent()) : 0;
    }
}
