package io.postrider.simulator.workload;

import io.postrider.core.handler.Effect;
import io.postrider.core.handler.GroupDefinition;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.TimerOrigin;
import io.postrider.simulator.check.ReplayChecker;
import io.postrider.simulator.engine.HandlerBehavior;
import io.postrider.simulator.engine.Invocation;
import io.postrider.simulator.engine.ReceivedMessage;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.history.History;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Handlers that draw their effects and failures anew in every run, so that no two runs of one event agree. */
final class RandomHandlers implements HandlerBehavior {
    static final String COMPILE_ERROR = "injected compile error";

    private static final List<String> TIMER_NAMES = List.of("heartbeat", "deadline");

    private final Scheduler scheduler;
    private final History history;

    private final Profile profile;
    private final ActionMix effects;
    private final ActionMix faults;
    private final ActionMix growth;
    private final double effectProbability;
    private final double faultProbability;
    private final Set<FailingStep> failingSteps = new HashSet<>();
    private final Map<String, Integer> timerBurstCounts = new HashMap<>();
    private int remainingEffects;
    private int remainingFaults = 12;
    private int remainingGrowthCount;
    private String degradedMailbox = "";
    private @Nullable Run currentRun;

    /** An event on which one version of a group's code always throws. */
    private record FailingStep(String mailbox, String codeHash, Handler handler, long offset) {}

    RandomHandlers(SimulatedCluster cluster, History history, GroupFactory groups, Profile profile) {
        this.history = history;

        this.profile = profile;
        scheduler = cluster.getScheduler();
        effectProbability = scheduler.drawElement(List.of(0.02, 0.1, 0.3, 0.5));
        faultProbability = scheduler.drawElement(List.of(0.0, 0.01, 0.05));
        remainingEffects = profile.actionCount();
        effects = new ActionMix(cluster);
        effects.addAction("ctx.send", 30, this::emitSend);
        effects.addOptionalAction("ctx.setTimer", 12, this::emitTimer);
        addEffect("ctx.cancelTimer", 3, () -> new Effect.CancelTimer(scheduler.drawElement(TIMER_NAMES)));
        addEffect("ctx.log", 3, () -> new Effect.Log("run " + getRun().getId()));
        addEffect("ctx.moveMailbox", 4, () -> new Effect.MoveMailbox(drawMailbox(), groups.drawTarget()));
        addEffect(
                "ctx.createMailbox", 2, () -> new Effect.CreateMailbox(groups.defineMailbox(drawMailbox(), getRun())));
        addEffect(
                "ctx.attachGroup",
                2,
                () -> new Effect.AttachGroups(
                        profile.allowsCycles()
                                ? drawMailbox()
                                : getRun().getInvocation().mailbox(),
                        List.of(groups.defineGroup(drawGroup(), getRun(), false))));
        addEffect(
                "ctx.detachGroup",
                1,
                () -> new Effect.DetachGroup(drawMailbox(), drawGroup(), scheduler.drawChance(0.3)));
        if (profile.deletesMailboxes()) {
            addEffect("ctx.deleteMailbox", 1, () -> new Effect.DeleteMailbox(drawMailbox(), scheduler.drawChance(0.3)));
        }
        faults = new ActionMix(cluster);
        faults.addOptionalAction("handler throws once", 4, () -> getRun().throwError("transient failure"));
        faults.addOptionalAction("handler always throws", 3, () -> failingSteps.add(identifyStep(getRun())));
        faults.addOptionalAction("handler is slow", 2, () -> getRun().setDurationMs(scheduler.drawLogUniform(5, 3000)));
        faults.addOptionalAction("briefcase is unencodable", 1, () -> getRun().writeUnencodableField());
        growth = new ActionMix(cluster);
        if (profile.largeItemBytes() > 0) {
            addGrowthActions(profile.largeItemBytes());
        }
    }

    private void addGrowthActions(int byteCount) {
        remainingGrowthCount = 300;
        growth.addOptionalAction("briefcase grows", 4, () -> getRun().writeField(byteCount));
        growth.addOptionalAction(
                "long log line", 2, () -> getRun().emitEffect(new Effect.Log("x".repeat(Math.min(byteCount, 16_000)))));
        growth.addOptionalAction("long error", 1, () -> getRun().throwError("x".repeat(byteCount / 4)));
        growth.addOptionalAction("many timers", 2, () -> {
            Invocation invocation = getRun().getInvocation();
            // The limit of one group's timers would fail the run.
            int burstCount = timerBurstCounts.merge(
                    invocation.mailbox() + " " + invocation.definition().name(), 1, Integer::sum);
            for (int index = 0; index < 20 && burstCount <= 8 && hasTimerHandler(); index++) {
                getRun().emitEffect(new Effect.SetTimer(getRun().getId() + "/" + index, 5000, false));
            }
        });
        growth.addOptionalAction("many routes", 2, () -> {
            for (int index = 0; index < 10; index++) {
                history.emitMessage(getRun(), "absent/" + getRun().getId() + "/" + index, 0);
            }
        });
    }

    /** Makes the runs of the mailbox {@code name} slow, and some of them fail for good. */
    void degradeMailbox(String name) {
        degradedMailbox = name;
    }

    /** Afterwards handlers succeed and start nothing new. */
    void stop() {
        remainingEffects = 0;
        remainingGrowthCount = 0;
        remainingFaults = 0;
        degradedMailbox = "";
        failingSteps.clear();
    }

    @Override
    public void executeRun(Run run) {
        if (run.getInvocation().definition().name().startsWith(ReplayChecker.TWIN)) {
            ReplayActions.executeTwinRun(run);
            return;
        }
        currentRun = run;
        if (scheduler.drawChance(0.1)) {
            run.writeField(profile.drawSize(scheduler));
        }
        if (run.getInvocation().handler() == Handler.TIMER && scheduler.drawChance(0.3)) {
            run.emitEffect(new Effect.CancelTimer(run.getInvocation().timerName()));
        }
        for (; remainingEffects > 0 && scheduler.drawChance(effectProbability); remainingEffects--) {
            effects.runRandomAction();
        }
        if (remainingGrowthCount > 0 && scheduler.drawChance(0.5)) {
            remainingGrowthCount--;
            growth.runRandomAction();
        }
        if (remainingFaults > 0 && scheduler.drawChance(faultProbability)) {
            remainingFaults--;
            faults.runRandomAction();
        }
        if (run.getInvocation().mailbox().equals(degradedMailbox)) {
            run.setDurationMs(20);
            if (scheduler.drawChance(run.getInvocation().message() == null ? 0.15 : 0.03)) {
                failingSteps.add(identifyStep(run));
            }
        }
        if (!failingSteps.isEmpty() && failingSteps.contains(identifyStep(run))) {
            run.throwError("permanent failure");
        }
    }

    @Override
    public @Nullable String findCompileError(NodeInfo node, GroupDefinition definition) {
        return remainingFaults > 0 && scheduler.drawChance(faultProbability) ? COMPILE_ERROR : null;
    }

    private static FailingStep identifyStep(Run run) {
        Invocation invocation = run.getInvocation();
        ReceivedMessage message = invocation.message();
        return new FailingStep(
                invocation.mailbox(),
                invocation.definition().codeHash(),
                invocation.handler(),
                message == null ? -1 : message.offset());
    }

    private void addEffect(String name, int weight, Supplier<Effect> effect) {
        effects.addOptionalAction(name, weight, () -> getRun().emitEffect(effect.get()));
    }

    private void emitSend() {
        String destination = drawMailbox();
        if (profile.allowsCycles()
                || destination.compareTo(getRun().getInvocation().mailbox()) > 0) {
            history.emitMessage(getRun(), destination, profile.drawSize(scheduler));
        }
    }

    private void emitTimer() {
        if (hasTimerHandler()) {
            getRun().emitEffect(new Effect.SetTimer(
                    scheduler.drawElement(TIMER_NAMES),
                    scheduler.drawLogUniform(1, 2000),
                    scheduler.drawChance(0.3),
                    scheduler.drawChance(0.2) ? TimerOrigin.RUN : TimerOrigin.EVENT,
                    0));
        }
    }

    private boolean hasTimerHandler() {
        return getRun().getInvocation().definition().code().hasHandler(Handler.TIMER);
    }

    private String drawMailbox() {
        return scheduler.drawElement(profile.mailboxNames());
    }

    private String drawGroup() {
        return scheduler.drawElement(GroupFactory.NAMES);
    }

    private Run getRun() {
        return Objects.requireNonNull(currentRun);
    }
}
