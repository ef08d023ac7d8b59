package io.postrider.core.shard.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.heap.HeapBudget;
import io.postrider.core.log.PageAllocator;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.PendingMove;
import io.postrider.core.shard.inbox.state.EventTimes;
import io.postrider.core.shard.inbox.state.MessageStore;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.model.EventRecord;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.Operation;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommitThresholdTest implements PageAllocator {
    private static final long NOW_MS = 1000;

    @ParameterizedTest
    @CsvSource(textBlock = """
            100,     32,   512
            100,     4096, 64
            41000,   32,   5120
            41000,   4096, 640
            500000,  32,   16384
            1000000, 32,   512
            """)
    void thresholdGrowsWithABriefcaseThatOneCommitCanEncode(int briefcaseBytes, int recordBytes, int expectedCount) {
        assertThat(countEventsUntilCommit(createGroup(briefcaseBytes), recordBytes))
                .isEqualTo(expectedCount);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            124, false, 32,   16384
            124, false, 4096, 2048
            125, false, 32,   512
            0,   true,  32,   512
            """)
    void thresholdGrowsAfterARecentCommitUnlessTheMailboxMoves(
            int commitAgeMs, boolean isMoving, int recordBytes, int expectedCount) {
        Group group = createGroup(100);
        group.lastCommitMs = NOW_MS - commitAgeMs;
        group.mailbox.moves =
                isMoving ? List.of(new PendingMove(RequestId.NONE, new Operation.Move(9, List.of(9)))) : List.of();
        assertThat(countEventsUntilCommit(group, recordBytes)).isEqualTo(expectedCount);
    }

    private Group createGroup(int briefcaseBytes) {
        Mailbox mailbox = new Mailbox(1, "rig", new MessageStore(this));
        GroupCode code = new GroupCode(GroupCode.Language.JAVASCRIPT, new byte[0], "", -1);
        Group group = new Group(
                mailbox,
                1,
                new GroupDefinition("check", code.computeHash(), code, null, GroupSpec.ErrorPolicy.SUSPEND, 1000),
                0);
        group.changeBriefcase(new BriefcaseChange.Whole(new byte[briefcaseBytes]));
        return group;
    }

    private static long countEventsUntilCommit(Group group, int recordBytes) {
        Mailbox mailbox = group.mailbox;
        CommitThreshold threshold = new CommitThreshold(512, () -> Limits.DEFAULT, () -> NOW_MS);
        byte[] body = new byte[recordBytes - EventRecord.HEADER_BYTES];
        while (!threshold.isReached(group, mailbox.inbox.getNextOffset())) {
            mailbox.inbox.addMessage(EventTimes.createUnstamped(0), 0, new byte[0], body, 0, body.length);
        }
        return mailbox.inbox.getNextOffset();
    }

    @Override
    public int getPageBytes() {
        return 1 << 16;
    }

    @Override
    public ByteBuffer allocatePage(int byteCount) {
        return ByteBuffer.allocate(byteCount).order(ByteOrder.LITTLE_ENDIAN);
    }

    @Override
    public void releasePage(ByteBuffer page) {}

    @Override
    public HeapBudget getHeapBudget() {
        return HeapBudget.createUnlimited();
    }
}
