package io.postrider.simulator.runner;

import io.postrider.server.node.config.MachineLoad;
import io.postrider.simulator.check.CheckedCluster;
import io.postrider.simulator.environment.Property;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.harness.Coverage;
import io.postrider.simulator.harness.SeededRun;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.workload.RandomFaults;
import io.postrider.simulator.workload.RandomSpecs;
import io.postrider.simulator.workload.RandomWorkload;
import io.postrider.simulator.workload.SiteAutonomyCheck;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** One seed: a random cluster runs a random workload under random faults, and must then finish all work. */
public final class Simulation implements SeededRun {
    /** About a hundred times the events of a typical seed. */
    private static final long MAX_EVENT_COUNT = 3_000_000;

    private final Scheduler scheduler;
    private final CheckedCluster checked;

    public Simulation(long seed) {
        this(seed, EnumSet.allOf(Property.class));
    }

    /** Checks only {@code properties}, which does not change what the cluster does. */
    public Simulation(long seed, Set<Property> properties) {
        scheduler = new Scheduler(seed);
        scheduler.setMaxEventCount(MAX_EVENT_COUNT);
        checked = CheckedCluster.create(scheduler, RandomSpecs.drawClusterSpec(scheduler), properties);
        checked.cluster().setCoresPerMachine(1 + Math.floorMod(seed, 2));
    }

    @Override
    public Scheduler getScheduler() {
        return scheduler;
    }

    @Override
    public Coverage getCoverage() {
        return checked.cluster().getCoverage();
    }

    public boolean hasSmallHeap() {
        return checked.cluster().getSpec().hasSmallHeap();
    }

    @Override
    public void run() {
        SimulatedCluster cluster = checked.cluster();
        scheduler.trace(cluster.getSpec()::toString);
        cluster.getNetwork()
                .setLatencyNanos(scheduler.drawLogUniform(50_000, scheduler.drawChance(0.1) ? 40_000_000 : 2_000_000));
        cluster.getNetwork().setRegionLatencyNanos(scheduler.drawLogUniform(5_000_000, 50_000_000));
        cluster.getNetwork().setHandshakeRoundTripCount(2);
        cluster.getHandlers().setFaults(RandomSpecs.drawEngineFaults(scheduler));
        cluster.startMachines();
        // The other seeds inject faults while the cluster forms.
        if (scheduler.drawChance(0.8)) {
            cluster.waitUntilReplicated();
        }
        if (scheduler.drawChance(0.3)) {
            // Most faults end before a leader would shed mailboxes.
            cluster.getMachines()
                    .forEach(machine -> machine.setLoad(new MachineLoad(scheduler.drawElement(List.of(10, 100)))));
        }
        RandomFaults faults = new RandomFaults(cluster);
        RandomWorkload workload = new RandomWorkload(checked);
        double faultProbability = scheduler.drawElement(List.of(0.03, 0.06, 0.12, 0.25));
        workload.runActions(() -> {
            if (scheduler.drawChance(faultProbability)) {
                faults.injectRandomFault();
            }
        });
        scheduler.trace(() -> "faults stop");
        faults.stop();
        if (cluster.getSpec().hasSmallHeap()) {
            if (scheduler.drawChance(0.5)) {
                workload.deleteUntilHeapsHaveSpace();
            }
            cluster.enlargeHeaps();
        }
        workload.finishWork();
        if (cluster.getSpec().siteCount() > 1 && scheduler.drawChance(0.3)) {
            new SiteAutonomyCheck(checked).checkRandomSite();
        }
    }
}
