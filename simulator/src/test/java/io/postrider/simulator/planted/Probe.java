package io.postrider.simulator.planted;

import io.postrider.protocol.model.Handler;
import io.postrider.simulator.engine.EngineFaults;
import io.postrider.simulator.engine.HandlerBehavior;
import io.postrider.simulator.environment.Property;
import io.postrider.simulator.environment.Violation;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.runner.Simulation;
import io.postrider.simulator.scenario.Scenario;
import java.util.EnumSet;
import java.util.Set;

/** Runs one script with one checker. Only strings pass between it and the test, which has another class loader. */
public final class Probe {
    private static final String MAILBOX = "rig";
    private static final int SEED_COUNT = 200;

    private Probe() {}

    /** Returns the message of the violation, or an empty string if there is none. */
    public static String findViolation(String script, String property) {
        Set<Property> properties = EnumSet.of(Property.valueOf(property));
        try {
            switch (script) {
                case "random seeds" -> runSeeds(properties);
                case "leader returns" -> returnIsolatedLeader(new Scenario(1, Scenario.createSpec(3), properties));
                case "old disk" -> restoreOldDisk(new Scenario(1, Scenario.createSpec(3), properties));
                default -> throw new IllegalArgumentException("unknown script '" + script + "'");
            }
            return "";
        } catch (Violation violation) {
            return violation.getMessage();
        }
    }

    private static void runSeeds(Set<Property> properties) {
        for (long seed = 0; seed < SEED_COUNT; seed++) {
            new Simulation(seed, properties).run();
        }
    }

    /** An isolated leader proposes a chain of commits, another leader commits its own, and the first leads again. */
    private static void returnIsolatedLeader(Scenario scenario) {
        SimulatedCluster cluster = scenario.cluster;
        SimulatedMachine leader = scenario.getMachine(0);
        MailboxHistory mailbox = scenario.createMailbox(MAILBOX, leader, "check");
        SendStream stream = scenario.openStream(MAILBOX);
        scenario.waitUntilHandled(MAILBOX);
        cluster.getHandlers().setFaults(new EngineFaults(0, 1, 0, 200));
        cluster.getHandlers().setBehavior(_ -> cluster.getNetwork().isolateHost(leader.getHost()));
        for (int index = 0; index < 10; index++) {
            stream.sendMessage(20);
        }
        scenario.scheduler.runFor(200);
        cluster.getHandlers().setFaults(EngineFaults.NONE);
        cluster.getHandlers().setBehavior(HandlerBehavior.NO_EFFECTS);
        scenario.waitUntilHandled(MAILBOX);
        cluster.removeFaults();
        cluster.waitUntil("leadership returns", () -> mailbox.getGroup("check").countRuns(Handler.FAILOVER) == 2);
        scenario.finishAndCheck();
    }

    /** One of the two replicas that have a message forgets it, while the other is away. */
    private static void restoreOldDisk(Scenario scenario) {
        scenario.createMailbox(MAILBOX, scenario.getMachine(0), "check");
        Runnable rollback = scenario.getMachine(1).captureDiskImage();
        SendStream stream = scenario.openStream(MAILBOX);
        scenario.cluster.getNetwork().isolateHost(scenario.getMachine(2).getHost());
        scenario.sendMessages(stream, 1);
        scenario.sendMessages(stream, 1);
        scenario.getMachine(0).pause();
        rollback.run();
        scenario.getMachine(1).start();
        scenario.cluster.getNetwork().healPartitions();
        scenario.scheduler.runFor(10_000);
        scenario.finishAndCheck();
    }
}
