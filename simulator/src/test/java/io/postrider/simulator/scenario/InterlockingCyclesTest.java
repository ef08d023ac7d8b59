package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.history.SenderHistory;
import io.postrider.simulator.history.SentMessage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A slow cancellation makes one turn through 6 to 19 mailboxes, while messages circulate forever in random cycles among them. */
class InterlockingCyclesTest {
    private static final String CANCELLED = "cancelled";

    /** Exceeds the tolerances of 19 relays, and is below the 400 ms that the cancellation takes in each of 6. */
    private static final int DEADLINE_MS = 2150;

    private final Map<SentMessage, Token> tokens = new HashMap<>();
    private final List<String> verdicts = new ArrayList<>();

    private record Token(List<String> cycle, boolean isCancellation) {}

    @ParameterizedTest
    @MethodSource("io.postrider.simulator.scenario.WatchdogTest#listSeeds")
    void cancellationPrecedesTheExpirationUnlessThatIsMarked(long seed) {
        assertThat(findFirstVerdict(seed, DEADLINE_MS)).isIn(CANCELLED, Uncertainty.BUSY_CYCLE.name());
    }

    @Test
    @ExpectedToFail(value = "N161", withExceptions = AssertionError.class)
    void cancellationPrecedesAShortDeadline() {
        for (long seed = 1; seed <= 5; seed++) {
            assertThat(findFirstVerdict(seed, 300)).isEqualTo(CANCELLED);
        }
    }

    @Test
    void shortTimerExpiresInAnIdleCycleOnSlowLinks() {
        Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));
        List<String> names = List.of("0", "1", "2");
        for (int index = 0; index < names.size(); index++) {
            scenario.createMailbox(names.get(index), scenario.getMachine(index), "group");
        }
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().handler() == Handler.ARRIVAL) {
                run.emitEffect(new Effect.SetTimer("deadline", 50, false));
            } else if (run.getInvocation().handler() == Handler.TIMER) {
                verdicts.add(run.getInvocation().mailbox());
            } else if (run.getInvocation().message() != null
                    && !names.contains(run.getInvocation().message().sender())) {
                int index = names.indexOf(run.getInvocation().mailbox());
                scenario.history.emitMessage(run, names.get((index + 1) % names.size()), 0);
            }
        });
        scenario.cluster.getNetwork().setLatencyNanos(50_000_000);
        SenderHistory sender = scenario.openSender("starter");
        names.forEach(name -> sender.getStream(name).sendMessage(20));
        scenario.scheduler.runFor(5000);
        scenario.moveMailbox("0", scenario.getMachine(1));
        scenario.scheduler.runFor(30_000);
        assertThat(verdicts).containsExactly("0");
    }

    private String findFirstVerdict(long seed, int deadlineMs) {
        tokens.clear();
        verdicts.clear();
        Scenario scenario = new Scenario(seed, ClusterSpec.ofMachines(3));
        Random random = new Random(seed);
        List<String> names = new ArrayList<>(IntStream.range(0, random.nextInt(6, 20))
                .mapToObj(String::valueOf)
                .toList());
        for (int index = 0; index < names.size(); index++) {
            scenario.createMailbox(names.get(index), scenario.getMachine(index % 3), "group");
        }
        scenario.cluster.getHandlers().setBehavior(run -> runHandler(scenario, run, deadlineMs));
        SenderHistory sender = scenario.openSender(null);
        for (int count = random.nextInt(2, 5); count > 0; count--) {
            Collections.shuffle(names, random);
            sendToken(
                    sender,
                    new Token(
                            List.copyOf(
                                    names.subList(0, count == 1 ? names.size() : random.nextInt(3, names.size() + 1))),
                            false));
        }
        scenario.scheduler.runFor(8000);
        scenario.sendMessages(sender.getStream(names.getLast()), 1);
        sendToken(sender, new Token(names, true));
        for (int elapsedSeconds = 0; elapsedSeconds < 100 && verdicts.isEmpty(); elapsedSeconds++) {
            scenario.scheduler.runFor(1000);
        }
        return verdicts.getFirst();
    }

    private void sendToken(SenderHistory sender, Token token) {
        tokens.put(sender.getStream(token.cycle.getFirst()).sendMessage(20), token);
    }

    private void runHandler(Scenario scenario, Run run, int deadlineMs) {
        if (run.getInvocation().message() == null) {
            if (run.getInvocation().handler() == Handler.TIMER) {
                verdicts.add(String.valueOf(run.getInvocation().uncertainty()));
            }
            return;
        }
        Token token = tokens.get(
                scenario.history.identifyMessage(run.getInvocation().message().body()));
        if (token == null) {
            run.emitEffect(new Effect.SetTimer("deadline", deadlineMs, false));
            return;
        }
        run.setDurationMs(token.isCancellation ? 400 : 5);
        int nextIndex = (token.cycle.indexOf(run.getInvocation().mailbox()) + 1) % token.cycle.size();
        if (token.isCancellation && nextIndex == 0) {
            verdicts.add(CANCELLED);
            run.emitEffect(new Effect.CancelTimer("deadline"));
        } else {
            tokens.put(scenario.history.emitMessage(run, token.cycle.get(nextIndex), 0), token);
        }
    }
}
