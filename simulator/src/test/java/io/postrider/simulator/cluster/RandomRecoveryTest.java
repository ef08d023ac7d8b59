package io.postrider.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.core.shard.apply.CommandApplier;
import io.postrider.core.shard.inbox.state.MessageStore;
import io.postrider.core.state.ShardState;
import io.postrider.core.state.SnapshotReader;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.cluster.RecoveryMode;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.value.Values;
import io.postrider.routing.ClusterAccess;
import io.postrider.routing.sending.SendChannel;
import io.postrider.routing.sending.SenderSession;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.environment.SimulatedPages;
import io.postrider.simulator.harness.ObservedReplica;
import io.postrider.simulator.harness.SimulatedMachine;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Loses two machines during random creations, moves and forwarded messages, while a third is down. The checkers of the other
 * random runs assume one history. {@code -Drecovery.firstSeed} and {@code -Drecovery.seedCount} replay or extend it.
 */
class RandomRecoveryTest {
    private static final int SINK_COUNT = 4;

    private final List<String> relayNames = new ArrayList<>();
    private final Map<String, SendChannel> channels = new HashMap<>();
    private ClusterFixture fixture;
    private SplittableRandom random;
    private int nameCount;

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("recovery.firstSeed", 0);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("recovery.seedCount", 24));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void forcedRecoveryLosesOnlyWhatItsSurvivorsLack(long seed) {
        fixture = new ClusterFixture(seed, 1, 1);
        random = fixture.cluster.getScheduler().getRandom();
        fixture.setSeeds(fixture.addSite("site-0", 7).subList(0, 5));
        fixture.cluster.startMachines();
        fixture.waitUntilSettled();
        fixture.cluster.getHandlers().setBehavior(RandomRecoveryTest::forwardMessage);
        createSinks();
        runOperations(100);

        loseMachines();
        Set<String> survivingNames = listNamesOnLeaders();
        fixture.await(fixture.getOperator().recover(RecoveryMode.ACCEPT_DATA_LOSS));
        // Lets the interrupted calls end.
        fixture.runFor(60_000);

        boolean reportsLostNames = fixture.getStatus().reasons().toString().contains("lost the mailboxes");
        List<String> lostNames = checkOwners(survivingNames);
        lostNames.forEach(name -> fixture.await(fixture.getOperator().deleteMailbox(Selector.of(name), true)));
        createSinks();
        checkNewMailboxes();
        checkForwarding();
        assertThat(reportsLostNames).as("status reports %s", lostNames).isEqualTo(!lostNames.isEmpty());
    }

    private static String getSinkName(String relayName) {
        return "sink/" + Math.floorMod(relayName.hashCode(), SINK_COUNT);
    }

    private static void forwardMessage(Run run) {
        if (run.getInvocation().message() != null) {
            run.emitEffect(new Effect.Send(
                    getSinkName(run.getInvocation().mailbox()),
                    run.getInvocation().message().body()));
        }
    }

    private Target drawTarget() {
        return Target.ofMachine(fixture.cluster
                .getScheduler()
                .drawElement(fixture.cluster.getNodes().stream()
                        .filter(node -> node.isRunning())
                        .toList())
                .getMachine()
                .getName());
    }

    private void createSinks() {
        for (int index = 0; index < SINK_COUNT; index++) {
            fixture.await(fixture.getOperator().createMailbox("sink/" + index, drawTarget()));
        }
    }

    private MailboxSpec drawRelay() {
        relayNames.add("relay/" + nameCount++);
        return new MailboxSpec(
                relayNames.getLast(), drawTarget(), List.of(HandlerRuntime.defineGroup("relay", "version 1")), null);
    }

    private void runOperations(int count) {
        for (int index = 0; index < count; index++) {
            int kind = relayNames.isEmpty() ? 0 : random.nextInt(6);
            if (kind == 0) {
                var _ = fixture.getOperator().createMailbox(drawRelay());
            } else if (kind <= 2) {
                var _ = fixture.getOperator().moveMailbox(Selector.of(drawRelayName()), drawTarget());
            } else {
                sendMessage(drawRelayName(), "old");
            }
            fixture.runFor(random.nextInt(index < count - 10 ? 40 : 3));
        }
    }

    private String drawRelayName() {
        return fixture.cluster.getScheduler().drawElement(relayNames);
    }

    private void sendMessage(String name, String body) {
        channels.computeIfAbsent(
                        name,
                        _ -> SenderSession.createUnnamed(
                                        fixture.getClient().router().getSendContext(), "")
                                .openChannel(name, new ClusterAccess.ChannelListener() {
                                    @Override
                                    public void onAcknowledged(long sequence) {}

                                    @Override
                                    public void onFailed(Failure failure, boolean inDoubt) {
                                        channels.remove(name);
                                    }
                                }))
                .send(Values.encode(body));
    }

    private void loseMachines() {
        int shardId = fixture.cluster
                .getScheduler()
                .drawElement(List.copyOf(fixture.cluster.groupReplicasByShard().keySet()));
        List<SimulatedMachine> machines = new ArrayList<>(fixture.listReplicaMachines(shardId));
        SimulatedMachine survivor = machines.remove(random.nextInt(machines.size()));
        survivor.kill();
        runOperations(random.nextInt(20, 150));
        machines.subList(0, 2).forEach(SimulatedMachine::destroy);
        survivor.start();
        fixture.runFor(10_000);
    }

    private List<ShardState> readLeaderStates() {
        List<ShardState> states = new ArrayList<>();
        for (int shardId : fixture.cluster.groupReplicasByShard().keySet()) {
            ObservedReplica leader = fixture.cluster.findLeader(shardId);
            if (leader != null && ShardIds.isDataShard(shardId)) {
                List<Slice> chunks = leader.readSnapshot();
                if (chunks == null) {
                    fixture.runFor(10);
                    return readLeaderStates();
                }
                states.add(CommandApplier.createState(shardId, new MessageStore(new SimulatedPages(1024))));
                SnapshotReader reader = new SnapshotReader(states.getLast());
                chunks.forEach(reader::writeChunk);
                reader.finish();
            }
        }
        return states;
    }

    private Set<String> listNamesOnLeaders() {
        Set<String> names = new TreeSet<>();
        for (ShardState state : readLeaderStates()) {
            state.getMailboxes().forEach(mailbox -> names.add(mailbox.name));
            state.departures.values().forEach(departure -> names.add(departure.mailbox().name));
        }
        return names;
    }

    /** Returns the listed names that no shard serves. */
    private List<String> checkOwners(Set<String> survivingNames) {
        List<String> servedNames = readLeaderStates().stream()
                .flatMap(state -> state.getMailboxes().stream())
                .map(mailbox -> mailbox.name)
                .toList();
        assertThat(servedNames).as("served mailboxes").doesNotHaveDuplicates().containsAll(survivingNames);
        List<String> lostNames =
                new ArrayList<>(fixture.await(fixture.getOperator().listNames("*", 1000)));
        assertThat(lostNames).as("listed names").containsAll(servedNames);
        lostNames.removeAll(servedNames);
        relayNames.retainAll(servedNames);
        return lostNames;
    }

    private void checkNewMailboxes() {
        for (int index = 0; index < 16; index++) {
            fixture.await(fixture.getOperator().createMailbox(drawRelay()));
        }
        assertThat(relayNames.stream()
                        .map(name -> fixture.describeMailbox(name).location().mailboxId()))
                .as("mailbox ids")
                .doesNotHaveDuplicates();
    }

    private void checkForwarding() {
        channels.clear();
        Map<String, Long> expectedBacklogs = new TreeMap<>();
        relayNames.forEach(name -> expectedBacklogs.computeIfAbsent(
                getSinkName(name), sinkName -> fixture.describeMailbox(sinkName).backlog()));
        relayNames.forEach(name -> {
            sendMessage(name, "new");
            expectedBacklogs.merge(getSinkName(name), 1L, Long::sum);
        });
        fixture.runFor(20_000);
        // A route to a sink that has lost messages fails once.
        fixture.await(fixture.getOperator().listDeadLetters(Selector.of("relay/*"))).stream()
                .filter(letter -> "new".equals(letter.message().body().decode()))
                .forEach(letter -> expectedBacklogs.merge(getSinkName(letter.mailbox()), -1L, Long::sum));
        expectedBacklogs.forEach(
                (name, backlog) -> assertThat(fixture.describeMailbox(name).backlog())
                        .as("forwarded to %s", name)
                        .isEqualTo(backlog));
    }
}
