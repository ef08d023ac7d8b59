package io.postrider.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.inbox.state.Event;
import io.postrider.core.shard.inbox.state.EventTimes;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import org.junit.jupiter.api.Test;

class PredictionTest {
    @Test
    void failedAttemptOfAPredictedMessageDoesNotCountForTheEventThatTakesItsOffset() {
        GroupCode code = new GroupCode(GroupCode.Language.JAVASCRIPT, new byte[1], "", Handler.ALL_MASK);
        Mailbox mailbox = new ShardFixture(10).createMailbox(1, new GroupSpec("check", code, null, null, 0));
        assertThat(mailbox.selectChannel(mailbox.lastChannelId)).isTrue();
        mailbox.predictMessage(EventTimes.createUnstamped(0), new byte[1], 0, 1);
        mailbox.groups[0].failedOffset = mailbox.inbox.getNextOffset();

        mailbox.inbox.addEvent(new Event(Handler.FAILOVER, 0, 0, ""));

        assertThat(mailbox.groups[0].failedOffset).isEqualTo(Group.NONE);
    }
}
