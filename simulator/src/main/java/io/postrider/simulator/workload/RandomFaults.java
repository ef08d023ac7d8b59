package io.postrider.simulator.workload;

import io.postrider.core.heap.HeapBudget;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.runtime.Role;
import io.postrider.protocol.topology.Membership;
import io.postrider.server.node.config.MachineLoad;
import io.postrider.simulator.check.RetentionChecker;
import io.postrider.simulator.environment.Host;
import io.postrider.simulator.environment.NetworkFaults;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.environment.SimulatedDisk;
import io.postrider.simulator.harness.ClusterObserver;
import io.postrider.simulator.harness.ObservedReplica;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.harness.SimulatedNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Injects faults within the fault model: any number of machines may crash, pause or be cut off, but only one at a time
 * may lose data that it had synced, and the next only after the cluster has three current replicas again.
 */
public final class RandomFaults implements ClusterObserver {

    static final String HEAP_SHORTAGE = "heap shortage";

    static final long MAX_DURATION_MS = 12_000;
    private static final int MAX_MACHINE_COUNT = 8;
    private static final long REPAIR_POLL_PERIOD_MS = 200;

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final ActionMix faults;
    private final ManualRepairs repairs;
    private final long maxDurationMs;
    private final Map<SimulatedMachine, Runnable> diskImages = new HashMap<>();
    private final Set<SimulatedMachine> leavingMachines = new HashSet<>();
    private final List<SimulatedMachine> destroyedMachines = new ArrayList<>();

    private SimulatedMachine target;
    private int entriesUntilFault;

    private long powerLossCountAtNodeLoss = Long.MAX_VALUE;
    private long recoveredPowerLossCount;
    private boolean isDataLossRepaired;
    private boolean stopped;

    /** Discards the copy of a machine's directories that is in use, if any. */
    private @Nullable Runnable copyDisposal;

    public RandomFaults(SimulatedCluster cluster) {

        this.cluster = cluster;
        scheduler = cluster.getScheduler();
        target = cluster.getMachines().getFirst();
        maxDurationMs = scheduler.drawLogUniform(1000, MAX_DURATION_MS);
        faults = new ActionMix(cluster);
        repairs = new ManualRepairs(cluster);
        addFault("kill", 6, machine -> crashMachine(machine, scheduler.drawElement(machine.getNodes())::kill));
        addFault("power loss", 6, machine -> crashMachine(machine, machine::cutPower));
        addFault("power loss of all", 2, machine -> crashMachine(machine, this::cutAllPower));
        addFault("terminate", 2, this::terminateNode);
        addFault("pause", 5, machine -> injectFault(machine::pause, machine::resume));
        addFault(
                "isolation",
                4,
                machine -> injectFault(
                        () -> cluster.getNetwork().isolateHost(machine.getHost()),
                        cluster.getNetwork()::healPartitions));
        addFault(
                "one-way partition",
                4,
                machine -> injectFault(() -> blockRandomLinks(machine), cluster.getNetwork()::healPartitions));
        addFault(
                "partition of the servers",
                4,
                machine -> injectFault(() -> separateServers(machine), cluster.getNetwork()::healPartitions));
        addFault("site loss", 2, machine -> loseSite(cluster.listSiteMachines(machine.getSite())));
        addFault(
                "site cut", 2, machine -> injectFault(() -> cutOffSite(machine), cluster.getNetwork()::healPartitions));
        addFault(
                "region cut",
                2,
                machine -> injectFault(() -> cutOffRegion(machine), cluster.getNetwork()::healPartitions));
        addFault("lossy network", 3, _ -> injectFault(() -> degradeNetwork(0.3), () -> degradeNetwork(0.02)));
        addFault(
                "clock jump",
                1,
                machine -> machine.getHost()
                        .setWallClockOffsetMs(
                                scheduler.drawLogUniform(10, 60_000) * (scheduler.drawChance(0.5) ? 1 : -1)));
        addFault(
                "slow disk",
                2,
                machine -> injectFault(
                        () -> machine.setMaxDiskLatencyNanos(3000 * Scheduler.NANOS_PER_MS),
                        () -> machine.setMaxDiskLatencyNanos(SimulatedMachine.NORMAL_DISK_LATENCY_NANOS)));
        addFault(
                "busy machine",
                3,
                machine -> injectFault(
                        () -> machine.setLoad(new MachineLoad(scheduler.drawElement(List.of(70, 90)))),
                        () -> machine.setLoad(MachineLoad.IDLE)));
        addFault("full disk", 2, this::fillDisk);
        addFault("full heap", 2, machine -> fillHeap(scheduler.drawElement(machine.getNodes())));
        addFault("new machine", 1, _ -> addMachine());
        addFault("drain", 1, this::replaceMachine);
        addFault("drain of a node", 3, this::drainSecondNode);
        addFault(
                "failed fsync",
                1,
                machine -> scheduler.drawElement(machine.getDisks()).failNextSync());
        addDataLoss("corrupt file", 3, this::corruptFiles);
        addDataLoss(
                "old disk",
                4,
                machine -> Objects.requireNonNullElse(diskImages.remove(machine), (Runnable) machine::cutPower)
                        .run());
        addDataLoss("old directory", 3, this::returnToOldDirectory);
        addDataLoss("running copy", 3, this::runCopy);
        addNodeLoss("empty disk", 2, SimulatedMachine::installEmptyDisk);
        addNodeLoss("destroyed machine", 2, this::destroyMachine);
        cluster.addObserver(this);
        pollRepair();
        degradeNetwork(scheduler.drawElement(List.of(0.0, 0.005, 0.03)));
    }

    /** Injects one fault, either now or on the machine that is about to apply one of the next entries. */
    public void injectRandomFault() {
        if (scheduler.drawChance(0.5)) {
            entriesUntilFault = (int) scheduler.drawLogUniform(1, 30);
        } else {
            injectFaultOn(scheduler.drawElement(cluster.getNodes()).getMachine());
        }
    }

    @Override
    public void onEntryCommitted(ObservedReplica replica, long index, long term, Slice entry) {
        SimulatedMachine machine = replica.getNode().getMachine();
        if (!cluster.getMachines().contains(machine)) {
            return;
        }
        if (!diskImages.containsKey(machine) && scheduler.drawChance(0.01)) {
            diskImages.put(machine, machine.captureDiskImage());
        }
        if (entriesUntilFault > 0 && --entriesUntilFault == 0) {
            scheduler.scheduleMicros(scheduler.drawLogUniform(1, 3000), () -> injectFaultOn(machine));
        }
    }

    public void stop() {
        stopped = true;
        discardCopy();
        cluster.removeFaults();
        destroyedMachines.forEach(machine -> repairs.drainIfShardIsUnlisted(machine, cluster.addClient(Role.OPERATOR)));
        if (countPowerLosses() > powerLossCountAtNodeLoss) {
            repairs.trustDisksIfStalled(cluster.addClient(Role.OPERATOR).operations());
        } else if (powerLossCountAtNodeLoss != Long.MAX_VALUE) {
            repairs.trustDisksIfVoterNeverStarted();
        }
    }

    private long countPowerLosses() {
        return cluster.getCoverage().getCount(SimulatedMachine.POWER_LOSS);
    }

    private void injectFaultOn(SimulatedMachine machine) {
        if (!stopped && !machine.getNodes().isEmpty()) {
            target = machine;
            scheduler.trace(() -> "fault on " + machine);
            faults.runRandomAction();
        }
    }

    private void addFault(String name, int weight, Consumer<SimulatedMachine> fault) {
        faults.addOptionalAction(name, weight, () -> fault.accept(target));
    }

    /** Acts as other mailboxes that use up each part of the node's heap budget. */
    private void fillHeap(SimulatedNode node) {
        if (!node.isRunning()) {
            return;
        }
        HeapBudget budget = node.getPages().getHeapBudget();
        long heapBytes = cluster.getSpec().heapBytes();
        LongConsumer addUsedBytes = byteCount -> {
            node.setLiveHeapBytes(Math.max(0, byteCount));
            budget.backlogs.addUsedBytes(byteCount);
            budget.outboxes.addUsedBytes(byteCount);
        };
        cluster.getCoverage().count(HEAP_SHORTAGE);
        addUsedBytes.accept(heapBytes);
        scheduler.scheduleMs(scheduler.drawLogUniform(20, maxDurationMs), () -> addUsedBytes.accept(-heapBytes));
    }

    private void addDataLoss(String name, int weight, Consumer<SimulatedMachine> fault) {
        addFault(name, weight, machine -> {
            if (isDataLossRepaired && !leavingMachines.contains(machine)) {
                loseData(name, machine, fault);
            }
        });
    }

    private void addNodeLoss(String name, int weight, Consumer<SimulatedMachine> fault) {
        addFault(name, weight, machine -> {
            if (isDataLossRepaired && !leavingMachines.contains(machine)) {
                // A replica that has rebooted and not yet recovered will wait for the lost node too.
                boolean isRebootPending =
                        countPowerLosses() > recoveredPowerLossCount && cluster.findReplicationGap() != null;
                loseData(name, machine, fault);
                powerLossCountAtNodeLoss = isRebootPending ? 0 : countPowerLosses();
            }
        });
    }

    private void loseData(String name, SimulatedMachine machine, Consumer<SimulatedMachine> fault) {
        cluster.getCoverage().count("data loss by " + name);
        scheduler.trace(() -> machine + " loses data: " + name);
        injectFault(() -> fault.accept(machine), machine::start);
        pollRepair();
    }

    private void pollRepair() {
        isDataLossRepaired = copyDisposal == null && cluster.findReplicationGap() == null;
        if (isDataLossRepaired) {
            recoveredPowerLossCount = countPowerLosses();
            powerLossCountAtNodeLoss = Long.MAX_VALUE;
        } else if (!stopped) {
            scheduler.scheduleMs(REPAIR_POLL_PERIOD_MS, this::pollRepair);
        }
    }

    private void injectFault(Runnable fault, Runnable undo) {
        fault.run();
        scheduleUndo(undo);
    }

    private void scheduleUndo(Runnable undo) {
        scheduler.scheduleMs(scheduler.drawLogUniform(20, maxDurationMs), () -> {
            if (!stopped) {
                undo.run();
            }
        });
    }

    private void crashMachine(SimulatedMachine machine, Runnable crash) {
        if (scheduler.drawChance(0.5)) {
            injectFault(crash, machine::start);
        } else {
            machine.runAtCrashPoint((int) scheduler.drawLogUniform(1, 60), () -> injectFault(crash, machine::start));
        }
    }

    private void cutAllPower() {
        cluster.getMachines().forEach(machine -> injectFault(machine::cutPower, machine::start));
    }

    private void terminateNode(SimulatedMachine machine) {
        SimulatedNode node = scheduler.drawElement(machine.getNodes());
        if (node.isRunning()) {
            node.terminate(() -> scheduler.scheduleMs(scheduler.drawLogUniform(20, 15_000), machine::start));
        }
    }

    private void loseSite(List<SimulatedMachine> machines) {
        Consumer<SimulatedMachine> crash =
                scheduler.drawChance(0.5) ? SimulatedMachine::cutPower : SimulatedMachine::kill;
        injectFault(() -> machines.forEach(crash), () -> machines.forEach(SimulatedMachine::start));
    }

    /** Each client is on either side. */
    private void cutOffSite(SimulatedMachine machine) {
        List<Host> side = new ArrayList<>();
        cluster.listSiteMachines(machine.getSite()).forEach(member -> side.add(member.getHost()));
        cluster.getNetwork().getHosts().stream()
                .filter(host -> host.getName().startsWith("client-") && scheduler.drawChance(0.5))
                .forEach(side::add);
        cluster.getNetwork().isolateHosts(side);
    }

    private void cutOffRegion(SimulatedMachine machine) {
        cluster.getNetwork()
                .isolateHosts(cluster.getNetwork().getHosts().stream()
                        .filter(host ->
                                host.getRegion().equals(machine.getHost().getRegion()))
                        .toList());
    }

    /** Clients still reach both sides, and thus a leader that has been replaced. */
    private void separateServers(SimulatedMachine machine) {
        for (SimulatedMachine other : cluster.getMachines()) {
            if (other != machine) {
                machine.getHost().blockFramesTo(other.getHost());
                other.getHost().blockFramesTo(machine.getHost());
            }
        }
    }

    private void blockRandomLinks(SimulatedMachine machine) {
        boolean outbound = scheduler.drawChance(0.5);
        double probability = scheduler.drawElement(List.of(0.4, 1.0));

        for (Host other : cluster.getNetwork().getHosts()) {
            if (other != machine.getHost() && scheduler.drawChance(probability)) {
                Host source = outbound ? machine.getHost() : other;
                Host destination = outbound ? other : machine.getHost();
                scheduler.trace(() -> "blocking " + source.getName() + " to " + destination.getName());
                source.blockFramesTo(destination);
            }
        }
    }

    private void degradeNetwork(double maxProbability) {

        double[] probabilities = new double[6];
        Arrays.setAll(
                probabilities,
                _ -> scheduler.drawChance(0.6) ? scheduler.getRandom().nextDouble() * maxProbability : 0);
        cluster.getNetwork()
                .setFaults(new NetworkFaults(
                        probabilities[0],
                        probabilities[1],
                        probabilities[2],
                        probabilities[3],
                        probabilities[4] / 4,
                        probabilities[5] / 8));
    }

    private void fillDisk(SimulatedMachine machine) {
        cluster.getCoverage().count(RetentionChecker.EVICTING_FAULT);
        long freeBytes = scheduler.drawChance(0.5) ? 0 : scheduler.drawLogUniform(1, 300 << 10);
        injectFault(
                () -> machine.getDisks().forEach(disk -> disk.limitFreeBytes(freeBytes)),
                () -> machine.getDisks().forEach(SimulatedDisk::removeFaults));
    }

    private void returnToOldDirectory(SimulatedMachine machine) {
        Runnable restoreOldDirectories = machine.migrateDirectories();
        machine.start();
        copyDisposal = () -> {
            restoreOldDirectories.run();
            machine.start();
        };
        scheduleUndo(this::discardCopy);
    }

    /** A partition then gives each of the other machines to either the original or the copy. */
    private void runCopy(SimulatedMachine original) {
        SimulatedMachine copy = original.createCopy();
        copy.start();
        copyDisposal = () -> {
            copy.destroy();
            // Otherwise the copy's last acknowledgements could make the original count as repaired.
            original.kill();
            original.start();
        };
        scheduleUndo(() -> {
            Map<Host, Boolean> sides = new LinkedHashMap<>();
            cluster.getMachines()
                    .forEach(machine -> sides.put(machine.getHost(), machine == original || scheduler.drawChance(0.5)));
            sides.put(copy.getHost(), false);
            sides.forEach((source, side) -> sides.keySet().stream()
                    .filter(destination -> !side.equals(sides.get(destination)))
                    .forEach(source::blockFramesTo));
            scheduleUndo(() -> {
                discardCopy();
                cluster.getNetwork().healPartitions();
            });
        });
    }

    private void discardCopy() {
        if (copyDisposal != null) {
            copyDisposal.run();
            copyDisposal = null;
        }
    }

    private void corruptFiles(SimulatedMachine machine) {
        if (scheduler.drawChance(0.5)) {
            machine.kill();
        } else {
            machine.cutPower();
        }
        do {
            scheduler.drawElement(machine.getDisks()).corruptFile();
        } while (scheduler.drawChance(0.6));
    }

    private void destroyMachine(SimulatedMachine machine) {
        if (isIndispensable(machine)) {
            machine.installEmptyDisk();
            return;
        }
        destroyedMachines.add(machine);
        leavingMachines.add(machine);
        machine.destroy();
        if (cluster.getMachines().size() - leavingMachines.size() < Membership.REPLICA_COUNT) {
            scheduleUndo(cluster.addMachine()::start);
        }
    }

    private boolean isIndispensable(SimulatedMachine machine) {
        return isLastSeed(machine) || (cluster.getSpec().hasCrossSiteMailboxes() && isLastOfSite(machine));
    }

    private boolean isLastOfSite(SimulatedMachine machine) {
        String site = machine.getNodes().getFirst().getInfo().site();
        return cluster.getMachines().stream()
                .filter(other -> other != machine && !leavingMachines.contains(other))
                .noneMatch(other -> other.getNodes().getFirst().getInfo().site().equals(site));
    }

    private boolean isLastSeed(SimulatedMachine machine) {
        return cluster.getMachines().subList(0, cluster.getSeeds().size()).stream()
                .allMatch(seed -> seed == machine || leavingMachines.contains(seed));
    }

    private void replaceMachine(SimulatedMachine machine) {
        if (cluster.getMachines().size() < MAX_MACHINE_COUNT
                && !isIndispensable(machine)
                && cluster.findReplicationGap() == null
                && leavingMachines.add(machine)) {
            addMachine();
            repairs.drainMachine(machine, cluster.addClient(Role.OPERATOR).operations());
        }
    }

    /** The node's replicas move to the first node of its machine, through joint memberships. */
    private void drainSecondNode(SimulatedMachine machine) {
        if (machine.getNodes().size() > 1) {
            var _ = cluster.addClient(Role.OPERATOR)
                    .operations()
                    .drain(Target.ofNode(machine.getNodes().getLast().getInfo().getName()));
        }
    }

    private void addMachine() {
        if (cluster.getMachines().size() < MAX_MACHINE_COUNT) {
            cluster.addMachine().start();
        }
    }
}
