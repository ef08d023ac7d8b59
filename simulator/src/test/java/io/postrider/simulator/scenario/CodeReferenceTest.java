package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.client.Selector;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.value.Values;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.harness.ClusterObserver;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.ObservedReplica;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Large code reaches each shard once, and a shard that lacks it gets it again. */
class CodeReferenceTest {
    private static final int CODE_BYTES = 500_000;
    private static final int MAILBOX_COUNT = 40;

    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));
    private final GroupCode code = createCode(0);
    private final Set<List<Long>> largeEntries = new HashSet<>();
    private int largeRequestCount;

    @BeforeEach
    void countCopies() {
        scenario.cluster.getNetwork().addFilter((_, _, type, frame, _) -> {
            largeRequestCount += type == FrameType.REQUEST ? frame.length() / CODE_BYTES : 0;
            return true;
        });
        scenario.cluster.addObserver(new ClusterObserver() {
            @Override
            public void onEntryCommitted(ObservedReplica replica, long index, long term, Slice entry) {
                for (long copyIndex = 0; copyIndex < entry.length() / CODE_BYTES; copyIndex++) {
                    largeEntries.add(List.of((long) replica.getShardId(), index, copyIndex));
                }
            }
        });
    }

    @Test
    void creationsWithDistinctParamsAndMovesSendCodeOncePerShard() {
        createMailboxes(MAILBOX_COUNT, index -> List.of(defineGroup(code, index)));
        assertCopyCount(ShardIds.DIRECTORY_COUNT + 1);
        moveMailboxes(1);
        moveMailboxes(0);
        moveMailboxes(1);
        createMailboxes(MAILBOX_COUNT, index -> List.of(defineGroup(code, index)));
        assertCopyCount(ShardIds.DIRECTORY_COUNT + 2);
        assertGroups(MAILBOX_COUNT, _ -> code);
    }

    @Test
    void attachmentsAndReplacementsSendCodeOncePerShard() {
        createMailboxes(MAILBOX_COUNT, _ -> List.of());
        for (int index = 0; index < MAILBOX_COUNT; index++) {
            Selector selector = Selector.of("rig/" + index);
            scenario.cluster.await(scenario.operator.attachGroup(selector, defineGroup(createCode(0), -1)));
            scenario.cluster.await(scenario.operator.replaceGroup(selector, defineGroup(code, index)));
        }
        assertCopyCount(1);
        assertGroups(MAILBOX_COUNT, _ -> code);
    }

    @Test
    void requestsIncludeCodeThatExceedsTheTable() {
        createMailboxes(20, index -> List.of(defineGroup(createCode(index), index)));
        moveMailboxes(1);
        assertThat(listStoredCodes()).hasSize(17);
        assertGroups(20, CodeReferenceTest::createCode);
    }

    @Test
    void unusedCodeExpiresAndIsUploadedAgain() {
        createMailboxes(1, index -> List.of(defineGroup(code, index)));
        assertThat(listStoredCodes()).hasSize(1);
        scenario.scheduler.runFor(601_000);
        assertThat(listStoredCodes()).isEmpty();
        moveMailboxes(1);
        moveMailboxes(0);
        assertGroups(1, _ -> code);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ChangeCodes", "ReserveMailbox", "Depart", "ApplyLastChunk"})
    void moveKeepsItsCodeIfTheDestinationRestarts(String step) {
        createMailboxes(1, index -> List.of(defineGroup(code, index)));
        var restart = scenario.runAtStep(step, () -> {
            scenario.getMachine(1).kill();
            scenario.scheduler.scheduleMicros(200_000, scenario.getMachine(1)::start);
        });
        moveMailboxes(1);
        assertThat(restart).isDone();
        assertGroups(1, _ -> code);
    }

    @Test
    void unknownReferenceIsRefused() {
        createMailboxes(1, _ -> List.of());
        scenario.assertFailure(
                scenario.operator.attachGroup(Selector.of("rig/0"), defineGroup(code.toReference(), 0)),
                ErrorCode.INVALID_ARGUMENT,
                code.computeKey());
    }

    private void createMailboxes(int count, IntFunction<List<GroupSpec>> groupsByIndex) {
        scenario.cluster.await(scenario.operator.createMailboxes(IntStream.range(0, count)
                .mapToObj(index -> new MailboxSpec(
                        "rig/" + index, Target.ofMachine("machine-0"), groupsByIndex.apply(index), null))
                .toList()));
    }

    private void moveMailboxes(int machineIndex) {
        scenario.cluster.await(
                scenario.operator.moveMailbox(Selector.of("rig/*"), Target.ofMachine("machine-" + machineIndex)));
    }

    private List<GroupCode> listStoredCodes() {
        return scenario.history
                .getShadow(scenario.history.findMailbox("rig/0").shardId)
                .getState()
                .codes
                .listCodes();
    }

    private void assertCopyCount(int expectedCount) {
        assertThat(largeEntries).hasSize(expectedCount);
        assertThat(largeRequestCount).isBetween(1, expectedCount);
    }

    private void assertGroups(int count, IntFunction<GroupCode> expectedCodes) {
        scenario.finishAndCheck();
        for (int index = 0; index < count; index++) {
            GroupSpec group = scenario.history
                    .findMailbox("rig/" + index)
                    .state
                    .findGroup("check")
                    .definition
                    .toSpec();
            assertThat(group.code().computeHash())
                    .isEqualTo(expectedCodes.apply(index).computeHash());
            assertThat(group.params()).isEqualTo(Values.encode(index));
        }
    }

    private static GroupCode createCode(int version) {
        return HandlerRuntime.defineGroup("check", version + " ".repeat(CODE_BYTES))
                .code();
    }

    private static GroupSpec defineGroup(GroupCode code, int params) {
        return new GroupSpec("check", code, Values.encode(params), null, 0);
    }
}
