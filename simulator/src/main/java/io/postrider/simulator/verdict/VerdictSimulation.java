package io.postrider.simulator.verdict;

import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.runtime.Role;
import io.postrider.simulator.check.CheckedCluster;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.environment.Property;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.Coverage;
import io.postrider.simulator.harness.SeededRun;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.verdict.VerdictSpec.DeviceKind;
import io.postrider.simulator.verdict.VerdictSpec.FaultKind;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One seed: devices of random kinds reset watchdogs through random relays under faults, and {@link VerdictChecker} judges them. */
public final class VerdictSimulation implements SeededRun {
    private static final int DURATION_MS = 40_000;
    private static final int MAX_SKEW_MS = 5000;

    /** Exceeds each deadline of the last heartbeats. */
    private static final int SETTLING_MS = 30_000;

    private final Scheduler scheduler;
    private final VerdictSpec spec;
    private final CheckedCluster checked;
    private final SimulatedCluster cluster;
    private final Incidents incidents = new Incidents();
    private final Watchdogs watchdogs;
    private final List<HeartbeatDevice> devices = new ArrayList<>();

    /** The seed draws the spec if {@code fixedSpec} is null. */
    public VerdictSimulation(long seed, @Nullable VerdictSpec fixedSpec) {
        scheduler = new Scheduler(seed);
        spec = fixedSpec == null ? VerdictSpec.drawSpec(scheduler) : fixedSpec;
        // The checkers of P3 model handlers with random effects, and the other workload runs them.
        checked = CheckedCluster.create(
                scheduler, ClusterSpec.ofMachines(3), EnumSet.complementOf(EnumSet.of(Property.P3)));
        cluster = checked.cluster();
        watchdogs = new Watchdogs(checked.history());
    }

    @Override
    public Scheduler getScheduler() {
        return scheduler;
    }

    @Override
    public Coverage getCoverage() {
        return cluster.getCoverage();
    }

    @Override
    public void run() {
        checkVerdicts().forEach(VerdictChecker::checkMarks);
    }

    /** Runs the seed with every check but that of the marks' causes. */
    List<VerdictChecker> checkVerdicts() {
        cluster.getHandlers().setBehavior(watchdogs);
        checked.history().addListener(watchdogs);
        int maxSkewMs = spec.faultKinds().contains(FaultKind.CLOCK_SKEW) ? MAX_SKEW_MS : 0;
        cluster.getMachines()
                .forEach(machine -> machine.getHost()
                        .setWallClockOffsetMs(scheduler.getRandom().nextInt(-maxSkewMs, maxSkewMs + 1)));
        cluster.startMachines();
        cluster.waitUntilReplicated();
        ClusterClient operator = cluster.addClient(Role.OPERATOR).operations();
        cluster.waitUntil(
                "the cluster has settled",
                () -> cluster.await(operator.getStatus()).settled());
        createDevices(createMailboxes(operator));
        scheduler.trace(() -> spec + ", " + devices);
        devices.forEach(device -> device.startHeartbeats(DURATION_MS));
        new VerdictFaults(cluster, operator, watchdogs, incidents, devices).runFaults(spec.faultKinds(), DURATION_MS);
        scheduler.runFor(SETTLING_MS);
        List<VerdictChecker> checkers = devices.stream()
                .map(device -> new VerdictChecker(device, devices, incidents, maxSkewMs, getCoverage()))
                .toList();
        checkers.forEach(VerdictChecker::checkHeartbeats);
        return checkers;
    }

    private List<String> createMailboxes(ClusterClient operator) {
        List<String> names = new ArrayList<>();
        for (int remaining = scheduler.getRandom().nextInt(1, 5); remaining > 0; remaining--) {
            names.add("m" + names.size());
            cluster.await(operator.createMailbox(new MailboxSpec(
                    names.getLast(),
                    Target.ofMachine(
                            scheduler.drawElement(cluster.getMachines()).getName()),
                    List.of(HandlerRuntime.defineGroup(Watchdogs.GROUP_NAME, "version 1")),
                    null)));
        }
        return names;
    }

    /** Each path has the order of {@code mailboxes}, so none forms a cycle. */
    private void createDevices(List<String> mailboxes) {
        List<DeviceKind> kinds = new ArrayList<>(spec.deviceKinds());
        for (int remaining = scheduler.getRandom().nextInt(3); remaining > 0; remaining--) {
            kinds.add(scheduler.drawElement(kinds));
        }
        for (DeviceKind kind : kinds) {
            String required = scheduler.drawElement(mailboxes);
            List<String> path = mailboxes.stream()
                    .filter(mailbox -> mailbox.equals(required) || scheduler.drawChance(0.3))
                    .toList();
            devices.add(new HeartbeatDevice("device-" + devices.size(), kind, path, checked, watchdogs, incidents));
        }
    }

    @Override
    public String toString() {
        return spec.toString();
    }
}
