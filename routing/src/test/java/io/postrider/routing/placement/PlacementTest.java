package io.postrider.routing.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.cluster.ShardLoad;
import io.postrider.protocol.model.Target;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The distribution of the mailboxes of one bulk call. A shard's id is its index, and each three shards are a pack. */
class PlacementTest {
    @ParameterizedTest
    @CsvSource({"500, 500, 0, 0", "7000, 5000, 2000, 0", "15000, 5000, 5000, 5000", "210000, 70000, 70000, 70000"})
    void oneCoreShardsFillOneAfterAnother(int mailboxCount, int firstCount, int secondCount, int thirdCount) {
        assertThat(assignMailboxes(
                        3,
                        id -> new ShardLoad(id, 100, 0, 100, 1, 1, 3, 0, false, false, false),
                        mailboxCount,
                        Placement::assignShard))
                .containsExactly(firstCount, secondCount, thirdCount);
    }

    @Test
    void largeSiteUsesEveryThirdMachine() {
        int[] counts = assignMailboxes(
                99, id -> new ShardLoad(id, 5, 0, 100, 1, 1, 3, 0, false, false, false), 990, Placement::assignShard);
        assertThat(IntStream.of(counts).filter(count -> count > 0)).hasSize(33).containsOnly(30);
    }

    @ParameterizedTest
    @CsvSource({"24", "240000"})
    void loopsOfLargeMachinesGetEqualSharesWhateverTheLoadOfTheirStart(int mailboxCount) {
        assertThat(assignMailboxes(
                        24,
                        id -> new ShardLoad(id, 4 * id, 0, 100, 16, 8, 3, 0, false, false, false),
                        mailboxCount,
                        Placement::assignShard))
                .containsOnly(mailboxCount / 24);
    }

    @Test
    void bulkMoveDoesNotOverloadTheOnlyMachineWithRoom() {
        int[] counts = assignMailboxes(
                3,
                id -> new ShardLoad(id, id == 0 ? 45 : 75, 0, 100, 1, 1, 3, 100, true, false, false),
                51_000,
                placement -> placement.assignMove().destinationShardId());
        assertThat(IntStream.of(counts)).allSatisfy(count -> assertThat(count).isBetween(15_000, 20_000));
    }

    @Test
    void idleMailboxesDoNotHideAMachineWithRoom() {
        ShardUsage busy = new ShardUsage(new ShardLoad(0, 60, 0, 100, 1, 1, 3, 10, true, false, false));
        ShardUsage crowded = new ShardUsage(new ShardLoad(1, 20, 0, 100, 1, 1, 3, 100_000, true, false, false));
        assertThat(PlacementRule.reviseChoice(busy, List.of(busy, crowded), 25)).isSameAs(crowded);
    }

    @Test
    void costlyMailboxAvoidsAMachineWhoseHostIsBusy() {
        ShardUsage packed = new ShardUsage(new ShardLoad(0, 45, 0, 100, 1, 1, 3, 500, true, false, false));
        ShardUsage idle = new ShardUsage(new ShardLoad(1, 22, 0, 100, 1, 1, 3, 0, false, false, false));
        ShardUsage throttled = new ShardUsage(new ShardLoad(1, 22, 10, 100, 1, 1, 3, 0, false, false, false));
        assertThat(PlacementRule.reviseChoice(packed, List.of(packed, idle), 25))
                .isSameAs(idle);
        assertThat(PlacementRule.reviseChoice(packed, List.of(packed, throttled), 25))
                .isSameAs(packed);
    }

    @ParameterizedTest
    @CsvSource({"55, 0", "65, 1"})
    void costlyMailboxJoinsTheClientsOnlyIfItWouldSaturateThePackedShard(int packedPercent, int expectedShardId) {
        ShardUsage packed = new ShardUsage(new ShardLoad(0, packedPercent, 0, 100, 1, 1, 3, 1000, true, true, false));
        ShardUsage devices = new ShardUsage(new ShardLoad(1, 35, 0, 100, 1, 1, 3, 0, false, false, true));
        assertThat(PlacementRule.reviseChoice(packed, List.of(packed, devices), 20)
                        .getShardId())
                .isEqualTo(expectedShardId);
    }

    @Test
    void packAvoidsTheMachineThatFollowsOtherShards() {
        assertThat(assignMailboxes(
                        3,
                        id -> new ShardLoad(id, 5, 0, 100, 1, 1, id == 1 ? 3 : 5, id == 1 ? 0 : 1, false, false, false),
                        100,
                        Placement::assignShard))
                .containsExactly(0, 100, 0);
    }

    @ParameterizedTest
    @CsvSource({"35, 1, 0", "40, 1, 1", "35, 8, 1"})
    void costlyMailboxGoesToAWarmOneCoreMachineWithRoom(int warmPercent, int coreCount, int expectedShardId) {
        ShardUsage warm =
                new ShardUsage(new ShardLoad(0, warmPercent, 0, 100, coreCount, 1, 3, 500, true, true, false));
        ShardUsage cold = new ShardUsage(new ShardLoad(1, 10, 0, 100, coreCount, 1, 3, 0, false, false, false));
        assertThat(PlacementRule.reviseChoice(cold, List.of(warm, cold), 25).getShardId())
                .isEqualTo(expectedShardId);
    }

    private static int[] assignMailboxes(
            int shardCount, IntFunction<ShardLoad> getLoad, int mailboxCount, ToIntFunction<Placement> assignShard) {
        List<ShardUsage> shards = IntStream.range(0, shardCount)
                .mapToObj(getLoad)
                .map(ShardUsage::new)
                .toList();
        List<List<ShardUsage>> packs = new ArrayList<>();
        for (int index = 0; index < shardCount; index += 3) {
            packs.add(shards.subList(index, index + 3));
        }
        Placement placement = new Placement(Target.ANY, shards, packs, List.of());
        int[] counts = new int[shardCount];
        for (int index = 0; index < mailboxCount; index++) {
            counts[assignShard.applyAsInt(placement)]++;
        }
        return counts;
    }
}
