package io.postrider.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.inbox.state.EventTimes;
import io.postrider.core.shard.lifecycle.apply.Sweeper;
import io.postrider.core.shard.timer.state.Timer;
import io.postrider.protocol.model.BriefcaseChange;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SweepDigestTest {
    private static final int SWEEP_COUNT = 200;

    /** Each writes its second argument into one byte of a state that exceeds a sample. */
    static Stream<Named<ObjIntConsumer<Group>>> listChanges() {
        return Stream.of(
                Named.of("message body", (group, value) -> {
                    for (int index = 0; index < 2000; index++) {
                        byte[] body = createBytes(100, index == 1500 ? value : 0);
                        group.mailbox.inbox.addMessage(
                                EventTimes.createUnstamped(1), index, new byte[0], body, 0, body.length);
                    }
                }),
                Named.of("timer", (group, value) -> {
                    for (int index = 0; index < 4000; index++) {
                        group.putTimer(new Timer("timer-" + index, index == 3000 ? value : 0, 0, index, false, 0));
                    }
                }),
                Named.of(
                        "end of a briefcase",
                        (group, value) ->
                                group.changeBriefcase(new BriefcaseChange.Whole(createBytes(1 << 20, value)))),
                Named.of(
                        "last key of a briefcase",
                        (group, value) -> group.changeBriefcase(new BriefcaseChange.Patch(
                                true,
                                IntStream.range(0, 1000)
                                        .mapToObj(index -> new BriefcaseChange.KeyChange(
                                                "key-" + index, createBytes(1000, index == 999 ? value : 0)))
                                        .toList()))));
    }

    @ParameterizedTest
    @MethodSource("listChanges")
    void someSweepFindsOneDifferentByte(ObjIntConsumer<Group> change) {
        List<Long> hashes = computeHashes(change, 1);

        assertThat(computeHashes(change, 1)).isEqualTo(hashes);
        assertThat(computeHashes(change, 2)).isNotEqualTo(hashes).containsAnyElementsOf(hashes);
    }

    private static List<Long> computeHashes(ObjIntConsumer<Group> change, int value) {
        ShardFixture shard = new ShardFixture(10);
        Mailbox mailbox = shard.createMailbox(1, ShardFixture.createGroup("check"));
        change.accept(mailbox.groups[0], value);
        return IntStream.range(0, SWEEP_COUNT)
                .mapToObj(minute -> {
                    shard.state.timeMs = 60_000L * minute;
                    return Sweeper.sweep(shard.state, new Command.Sweep(Sweeper.getBucket(1)));
                })
                .toList();
    }

    private static byte[] createBytes(int length, int lastByte) {
        byte[] bytes = new byte[length];
        bytes[length - 1] = (byte) lastByte;
        return bytes;
    }
}
