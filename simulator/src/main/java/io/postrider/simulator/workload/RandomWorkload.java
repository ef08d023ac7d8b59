package io.postrider.simulator.workload;

import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.subscription.state.Subscription;
import io.postrider.protocol.calls.ControllerScope;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.MoveGain;
import io.postrider.protocol.model.RebalancingPolicy;
import io.postrider.simulator.check.CheckedCluster;
import io.postrider.simulator.environment.Property;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.harness.SimulatedNode;
import io.postrider.simulator.history.MailboxHistory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** The clients and handlers of one seed. */
public final class RandomWorkload {
    private static final String ALL_MAILBOXES = "box/*";
    private static final int LIFECYCLE_ACTION_COUNT = 60;
    private static final List<String> HOOKS = List.of(
            "allowCreate",
            "allowAttach",
            "allowMove",
            "allowArrival",
            "allowSender",
            "allowSubscribe",
            "allowDetach",
            "allowDelete",
            "none",
            "none");

    private final CheckedCluster checked;
    private final Scheduler scheduler;
    private final Profile profile;
    private final ActionMix actions;
    private final Devices devices;
    private final CallTracker calls;
    private final GroupFactory groups;
    private final RandomHandlers handlers;
    private final List<Operator> operators;
    private final HistoryReader historyReader;
    private final ReplayActions replays;
    private final SinkActions sinks;
    private final ExclusiveReaders exclusiveReaders;
    private final TemplateActions templates;
    private final List<Subscriber> subscribers = new ArrayList<>();

    /** The calls that unblock mailboxes at the end are independent of the calls that wait for those mailboxes. */
    private final CallTracker cleanupCalls;

    private final Operator cleanupOperator;

    public RandomWorkload(CheckedCluster checked) {
        this.checked = checked;
        SimulatedCluster cluster = checked.cluster();
        scheduler = cluster.getScheduler();
        profile = Profile.draw(scheduler, cluster.getSpec());
        calls = new CallTracker(checked);
        groups = new GroupFactory(checked);
        checked.history().addListener(groups);
        handlers = new RandomHandlers(cluster, checked.history(), groups, profile);
        cluster.getHandlers().setBehavior(handlers);
        operators = List.of(new Operator(checked, calls, groups), new Operator(checked, calls, groups));
        cleanupCalls = new CallTracker(checked);
        cleanupOperator = new Operator(checked, cleanupCalls, groups);
        historyReader = new HistoryReader(checked, calls);
        replays = new ReplayActions(checked, calls, groups);
        sinks = new SinkActions(checked, calls);
        exclusiveReaders = new ExclusiveReaders(checked);
        templates = new TemplateActions(checked, calls, groups);
        actions = new ActionMix(cluster);
        devices = new Devices(checked, profile);
        devices.addActions(actions);
        addControlActions();
        addReadActions();
        if (profile.largeItemBytes() > 0) {
            actions.addOptionalAction("changes by new clients", 4, this::changeParamsFromNewClients);
        }
    }

    /** Each mailbox keeps a result for each client. */
    private void changeParamsFromNewClients() {
        for (int value = 0; value < 4; value++) {
            new Operator(checked, calls, groups).setParams(ALL_MAILBOXES, drawGroup(), value, false);
        }
    }

    private void addControlActions() {
        actions.addAction("moveMailbox", 8, () -> drawOperator().moveMailbox(drawSelector(), groups.drawTarget()));
        actions.addAction("createMailbox", profile.deletesMailboxes() ? 5 : 1, () -> createMailbox(drawMailbox()));
        if (profile.deletesMailboxes()) {
            actions.addAction(
                    "deleteMailbox", 1, () -> drawOperator().deleteMailbox(drawSelector(), scheduler.drawChance(0.3)));
        }
        actions.addOptionalAction(
                "attachGroup",
                5,
                () -> drawOperator().attachGroup(drawSelector(), groups.defineGroup(drawGroup(), null, false)));
        actions.addOptionalAction(
                "replaceGroup",
                3,
                () -> drawOperator()
                        .replaceGroup(
                                drawSelector(),
                                groups.defineGroup(drawGroup(), null, false),
                                scheduler.drawChance(0.5)));
        actions.addOptionalAction(
                "detachGroup",
                3,
                () -> drawOperator().detachGroup(drawSelector(), drawGroup(), scheduler.drawChance(0.3)));
        actions.addOptionalAction(
                "resumeGroup",
                4,
                () -> drawOperator().resumeGroup(drawSelector(), drawGroup(), scheduler.drawChance(0.5)));
        actions.addOptionalAction(
                "setParams",
                3,
                () -> drawOperator()
                        .setParams(
                                drawSelector(),
                                drawGroup(),
                                scheduler.getRandom().nextInt(100),
                                scheduler.drawChance(0.5)));
        actions.addOptionalAction(
                "replayDeadLetters",
                4,
                () -> drawOperator().replayDeadLetters(drawSelector(), scheduler.drawChance(0.5)));
        actions.addOptionalAction("setRebalancing", 1, () -> setRebalancing(scheduler.drawChance(0.8)));
        actions.addOptionalAction(
                "setMailboxTemplate", 3, () -> templates.setTemplate(drawOperator().client, drawMailbox()));
        actions.addOptionalAction(
                "removeMailboxTemplate", 1, () -> templates.removeTemplate(drawOperator().client, drawMailbox()));
        actions.addOptionalAction("setLimits", 2, this::changeLimits);
        actions.addOptionalAction("deleteDeadLetters", 1, () -> drawOperator().deleteDeadLetters(drawSelector()));
        actions.addOptionalAction(
                "setController",
                1,
                () -> drawOperator()
                        .setController(
                                scheduler.drawElement(List.of(
                                        ControllerScope.CLUSTER,
                                        ControllerScope.ofSite("site-0"),
                                        ControllerScope.ofMailbox(drawMailbox()))),
                                scheduler.drawChance(0.3) ? null : drawHook()));
    }

    private String drawHook() {
        String hook = scheduler.drawElement(HOOKS);
        return hook.equals("allowSender") && !devices.permitsSenderVetoes() ? "none" : hook;
    }

    private void setRebalancing(boolean isEnabled) {
        RebalancingPolicy policy = new RebalancingPolicy(
                List.of(ALL_MAILBOXES), RebalancingPolicy.DEFAULT_MAX_MOVES_PER_MINUTE, MoveGain.DEFAULT_MIN_GAIN);
        calls.trackCall("setRebalancing", "", drawOperator().client.setRebalancing(isEnabled ? policy : null));
    }

    private void changeLimits() {
        String name = profile.allowsCycles() || scheduler.drawChance(0.5) ? "maxBacklogBytes" : "maxOutboxBytes";
        long value = scheduler.drawChance(0.3)
                ? scheduler.drawLogUniform(300, 8000)
                : scheduler.drawLogUniform(1 << 20, 1 << 30);
        calls.trackCall("setLimits", "", drawOperator().client.setLimits(Map.of(name, value)));
    }

    private void addReadActions() {
        if (historyReader.isEnabled()) {
            actions.addOptionalAction(
                    "attachGroup with a replay", 6, () -> replays.attachGroup(drawOperator().client, drawSelector()));
            actions.addOptionalAction(
                    "replaceGroup with a replay", 4, () -> replays.replaceGroup(drawOperator().client, drawSelector()));
            actions.addOptionalAction(
                    "listRecordedEffects", 1, () -> replays.listRecordedEffects(drawOperator().client, drawSelector()));
            actions.addAction(
                    "readMessages", 8, () -> historyReader.readRandomRange(drawOperator().client, drawMailbox()));
            actions.addOptionalAction(
                    "setRetention", 1, () -> historyReader.setRetention(drawOperator().client, drawSelector()));
        }
        actions.addOptionalAction("getBriefcase", 4, () -> drawOperator().getBriefcase(drawMailbox(), drawGroup()));
        actions.addOptionalAction("describeMailbox", 2, () -> drawOperator().describeMailbox(drawMailbox()));
        actions.addOptionalAction("waitUntilHandled", 2, () -> drawOperator().waitUntilHandled(drawMailbox()));
        actions.addOptionalAction("read diagnostics", 1, () -> drawOperator().readDiagnostics(drawMailbox()));
        actions.addOptionalAction(
                "getStatus",
                1,
                () -> calls.trackCall("getStatus", "", drawOperator().client.getStatus()));
        actions.addOptionalAction("createSink", 2, () -> sinks.createSink(drawOperator().client, drawSelector()));
        actions.addOptionalAction("deleteSink", 1, () -> sinks.deleteSink(drawOperator().client, drawSelector()));
        actions.addOptionalAction("exclusive reader step", 4, () -> exclusiveReaders.runRandomStep(drawMailbox()));
        actions.addOptionalAction("subscription step", 10, () -> {
            if (subscribers.isEmpty() || scheduler.drawChance(0.05)) {
                subscribers.add(new Subscriber(
                        checked, calls, drawOperator().client, drawMailbox(), "reader-" + subscribers.size()));
            }
            scheduler.drawElement(subscribers).runRandomStep();
        });
    }

    /** Runs all actions of the seed, and {@code beforeAction} before each. */
    public void runActions(Runnable beforeAction) {
        profile.mailboxNames().forEach(this::createMailbox);
        for (int remaining = profile.actionCount(); remaining > 0; remaining--) {
            scheduler.runForMicros(scheduler.drawLogUniform(100, profile.maxGapMicros()));
            beforeAction.run();
            actions.runRandomAction();
        }
        if (scheduler.drawChance(0.3)) {
            runLifecycleActions(beforeAction);
        }
        // The last burst of messages starts within this time.
        scheduler.runFor(150);
    }

    /** Changes one mailbox while its handlers are slow and often fail, so that operations overlap and fail halfway. */
    private void runLifecycleActions(Runnable beforeAction) {
        String name = drawMailbox();
        Subscriber subscriber = new Subscriber(checked, calls, drawOperator().client, name, "fast-reader");
        ActionMix mix = new ActionMix(checked.cluster());
        mix.addAction("send", 8, () -> devices.sendBurst(name));
        mix.addAction("createMailbox", 1, () -> createMailbox(name));
        mix.addAction(
                "attachGroup", 2, () -> drawOperator().attachGroup(name, groups.defineGroup(drawGroup(), null, false)));
        mix.addAction(
                "detachGroup",
                4,
                () -> GroupFactory.NAMES.forEach(group -> drawOperator().detachGroup(name, group, false)));
        mix.addAction("resumeGroup", 4, () -> drawOperator().resumeGroup(name, drawGroup(), scheduler.drawChance(0.5)));
        mix.addOptionalAction(
                "replaceGroup",
                6,
                () -> drawOperator().replaceGroup(name, groups.defineGroup(drawGroup(), null, false), false));
        mix.addOptionalAction(
                "setParams",
                3,
                () -> drawOperator()
                        .setParams(name, drawGroup(), scheduler.getRandom().nextInt(100), false));
        mix.addOptionalAction("moveMailbox", 2, () -> drawOperator().moveMailbox(name, groups.drawTarget()));
        mix.addOptionalAction("replayDeadLetters", 2, () -> drawOperator().replayDeadLetters(name, true));
        if (profile.deletesMailboxes()) {
            mix.addOptionalAction("deleteMailbox", 1, () -> drawOperator().deleteMailbox(name, false));
        }
        if (historyReader.isEnabled()) {
            mix.addOptionalAction(
                    "attachGroup with a replay", 2, () -> replays.attachGroup(drawOperator().client, name));
            mix.addOptionalAction(
                    "replaceGroup with a replay", 4, () -> replays.replaceGroup(drawOperator().client, name));
        }
        handlers.degradeMailbox(name);
        for (int remaining = LIFECYCLE_ACTION_COUNT; remaining > 0; remaining--) {
            for (long stepCount = scheduler.drawLogUniform(1, 20); stepCount > 0; stepCount--) {
                scheduler.runFor(5);
                subscriber.runRandomStep();
            }
            beforeAction.run();
            mix.runRandomAction();
        }
    }

    /** Ends a shortage as the manual says, by deleting mailboxes on the full heaps. */
    public void deleteUntilHeapsHaveSpace() {
        handlers.stop();
        checked.cluster().waitUntilNoProblem(() -> {
            if (checked.cluster().getNodes().stream()
                    .filter(SimulatedNode::isRunning)
                    .allMatch(node -> node.getPages().getHeapBudget().checkSpace() == null)) {
                return null;
            }
            if (cleanupCalls.findPendingCall() == null) {
                checked.cluster().getCoverage().count("delete in a shortage");
                cleanupOperator.deleteMailbox(ALL_MAILBOXES, true);
            }
            return Map.entry(Property.LIVENESS, "deletes have not ended a heap shortage");
        });
    }

    /** Lets the cluster, now free of faults, finish all work. Half of the seeds then delete everything. */
    public void finishWork() {
        handlers.stop();
        sinks.stopFailures();
        exclusiveReaders.drainAndKillReaders();
        waitUntilFinished();
        historyReader.readAllMailboxes(drawOperator().client);
        waitUntilFinished();
        if (scheduler.drawChance(0.5)) {
            // A refused stage leaves the later ones, and the cleanup then removes the cause.
            for (int attempt = 0; attempt < 2; attempt++) {
                drawOperator().deleteMailbox(ALL_MAILBOXES, false);
                waitUntilFinished();
            }
        }
    }

    private void waitUntilFinished() {
        checked.waitUntilFinished(() -> {
            if (cleanupCalls.findPendingCall() == null) {
                List.copyOf(checked.history().mailboxes.values()).forEach(this::unblockMailbox);
            }
            String pendingCall = calls.findPendingCall();
            return pendingCall != null ? pendingCall : cleanupCalls.findPendingCall();
        });
        // The rebalancer can start a move at any time.
        if (!operators.stream().allMatch(Operator::checkDirectory)) {
            waitUntilFinished();
        }
    }

    /** Does what only an operator can do to let work continue. */
    private void unblockMailbox(MailboxHistory mailbox) {
        if (mailbox.phase != MailboxHistory.Phase.SERVED) {
            return;
        }
        Mailbox state = mailbox.state;
        for (Group group : state.groups) {
            if (group.error != null) {
                cleanupOperator.resumeGroup(
                        mailbox.name, group.getName(), group.replay != null && group.replay.blockingGap != null);
            }
        }
        if (!state.getDeadLetters().isEmpty()) {
            cleanupOperator.deleteDeadLetters(mailbox.name);
        }
        boolean needsGroup = Arrays.stream(state.groups).allMatch(Group::isShadow)
                && !state.deleting
                && state.inbox.getByteCount() > 0;
        List<Subscription> unread = state.subscriptions.stream()
                .filter(subscription -> subscription.webhook() == null)
                .toList();
        if ((needsGroup || !unread.isEmpty()) && checked.cluster().getHandlers().hasVetoed()) {
            List.of(ControllerScope.CLUSTER, ControllerScope.ofSite("site-0"), ControllerScope.ofMailbox(mailbox.name))
                    .forEach(scope -> cleanupOperator.setController(scope, null));
        }
        unread.forEach(subscription -> cleanupCalls.trackCall(
                "delete " + subscription.name(),
                mailbox.name,
                subscription.lease() == null
                        ? cleanupOperator
                                .client
                                .openSubscription(mailbox.name, subscription.name())
                                .thenCompose(opened -> opened.delete())
                        : cleanupOperator
                                .client
                                .openExclusiveSubscription(Selector.of(mailbox.name), subscription.name())
                                .thenCompose(opened -> opened.delete())));
        if (needsGroup) {
            cleanupOperator.attachGroup(mailbox.name, groups.defineGroup("last", null, false));
        }
    }

    private void createMailbox(String name) {
        drawOperator()
                .createMailbox(
                        replays.addTwin(groups.defineMailbox(name, null).withRetention(historyReader.drawRetention())));
    }

    private Operator drawOperator() {
        return scheduler.drawElement(operators);
    }

    private String drawMailbox() {
        return scheduler.drawElement(profile.mailboxNames());
    }

    private String drawSelector() {
        return scheduler.drawChance(0.1) ? ALL_MAILBOXES : drawMailbox();
    }

    private String drawGroup() {
        return scheduler.drawElement(GroupFactory.NAMES);
    }
}
