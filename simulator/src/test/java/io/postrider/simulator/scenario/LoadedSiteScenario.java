package io.postrider.simulator.scenario;

import io.postrider.core.context.PlacementSettings;
import io.postrider.core.context.ShardSettings;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.server.node.config.MachineLoad;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.MailboxHistory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;

/** The site "lab", where one message per second costs one percent of the core of the machine that leads its mailbox. */
abstract class LoadedSiteScenario {
    static final Target LAB = Target.ofSite("lab");
    static final Target ORIGIN = Target.ofSite("site-0");
    static final int IDLE_PERCENT = 10;

    final List<SimulatedMachine> labMachines = new ArrayList<>();
    final Map<String, Integer> ratesByMailbox = new HashMap<>();
    final Map<SimulatedMachine, Integer> basePercents = new HashMap<>();
    final Map<SimulatedMachine, Integer> slowdownPercents = new HashMap<>();
    final Map<SimulatedMachine, Integer> stealPercents = new HashMap<>();
    Scenario scenario;
    SimulatedMachine clientMachine;
    int messageCostNs = 10_000_000;
    int requestCostNs;
    int warmMessageCount = PlacementSettings.DEFAULT.warmMessageCount();
    int fixedPercent;

    @AfterEach
    void checkHistory() {
        scenario.finishAndCheck();
    }

    void startCluster(int coreCount) {
        startCluster(coreCount, 3);
    }

    void startCluster(int coreCount, int machineCount) {
        ClusterSpec defaults = Scenario.createSpec(3);
        ShardSettings shard = defaults.settings().shard();
        PlacementSettings placement = PlacementSettings.DEFAULT;
        scenario = new Scenario(
                1,
                new ClusterSpec(3, 1, 1, 1, defaults.limits(), defaults.settings(), defaults.pageBytes())
                        .withShardSettings(shard.withPlacement(new PlacementSettings(
                                messageCostNs,
                                requestCostNs,
                                placement.minObservedMs(),
                                1,
                                warmMessageCount,
                                placement.overloadMs(),
                                placement.roundIntervalMs(),
                                placement.mergeIntervalMs(),
                                placement.packedMoveRate(),
                                placement.slowEntryMs(),
                                true))));
        scenario.cluster.setCoresPerMachine(coreCount);
        for (int index = 0; index < machineCount; index++) {
            addLabMachine();
        }
        scenario.scheduler.runFor(5000);
        scenario.waitUntilSettled();
        scenario.scheduler.runFor(3000);
        updateLoads();
    }

    SimulatedMachine addLabMachine() {
        SimulatedMachine machine = scenario.cluster.addMachine("region-0", "lab");
        machine.start();
        labMachines.add(machine);
        return machine;
    }

    private void updateLoads() {
        for (SimulatedMachine machine : labMachines) {
            int percent = Math.min(100, computeLoadPercent(machine));
            machine.setLoad(new MachineLoad(
                    percent, percent, stealPercents.getOrDefault(machine, 0), 0, machine == clientMachine));
        }
        scenario.scheduler.scheduleMicros(500_000, this::updateLoads);
    }

    int computeLoadPercent(SimulatedMachine machine) {
        int trafficPercent = ratesByMailbox.entrySet().stream()
                .filter(entry -> findMachine(entry.getKey()) == machine)
                .mapToInt(Map.Entry::getValue)
                .sum();
        int shardPercent = trafficPercent == 0 ? 0 : fixedPercent + trafficPercent;
        return basePercents.getOrDefault(machine, IDLE_PERCENT)
                + shardPercent * slowdownPercents.getOrDefault(machine, 100) / 100;
    }

    void createMailboxes(String prefix, int count, Target target) {
        scenario.cluster.await(scenario.operator.createMailboxes(IntStream.range(0, count)
                .mapToObj(index -> new MailboxSpec(
                        prefix + "-" + index, target, List.of(HandlerRuntime.defineGroup("group", "version 1")), null))
                .toList()));
    }

    void moveMailboxes(String pattern, Target target) {
        scenario.cluster.await(scenario.operator.moveMailbox(Selector.of(pattern), target));
    }

    /** Returns when the leaders have measured the traffic. */
    void startTraffic(String prefix, int messagesPerSecond) {
        var sender = scenario.openSender(null);
        for (MailboxHistory mailbox : listMailboxes(prefix)) {
            ratesByMailbox.put(mailbox.name, messagesPerSecond);
            scenario.startTraffic(sender.getStream(mailbox.name), 1_000_000 / messagesPerSecond);
        }
        scenario.scheduler.runFor(2500);
    }

    Target getMachineTarget(int index) {
        return Target.ofMachine(labMachines.get(index).getName());
    }

    List<MailboxHistory> listMailboxes(String prefix) {
        return scenario.history.mailboxes.values().stream()
                .filter(mailbox -> mailbox.name.startsWith(prefix))
                .toList();
    }

    SimulatedMachine findMachine(String mailbox) {
        var leader = scenario.cluster.findLeader(scenario.history.findMailbox(mailbox).shardId);
        return leader == null ? null : leader.getNode().getMachine();
    }

    List<Long> countByMachine(String prefix) {
        return labMachines.stream()
                .map(machine -> listMailboxes(prefix).stream()
                        .filter(mailbox -> findMachine(mailbox.name) == machine)
                        .count())
                .toList();
    }

    long countRelocations() {
        return scenario.cluster.getCoverage().getCount("completed relocation");
    }
}
