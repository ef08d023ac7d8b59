package io.postrider.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.core.mailbox.Event;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.SenderMask;
import org.junit.jupiter.api.Test;

class TimerApplierTest {
    private final ShardFixture shard = new ShardFixture(10);
    private final Mailbox mailbox = shard.createMailbox(1, ShardFixture.createGroup("watchdog"));
    private final Group group = mailbox.groups[0];

    @Test
    void queuedExpirationOfFormat1RunsUnlessItIsSuperseded() {
        Effect.SetTimer effect = new Effect.SetTimer("silence", 2000, false);
        shard.commit(group, group.version, 0, effect, new Effect.SetTimer("other", 1000, false));
        shard.apply(new Command.ExpireTimer(1, group.id, "silence", 1));
        group.resetLiveTimers();
        Event expiration = mailbox.inbox.readEvent(0);

        assertThat(group.beginExpirations(expiration, 9000, 10)).containsExactly("silence");
        group.setLiveTimer(effect, 9000, SenderMask.EMPTY, 0);
        assertThat(group.beginExpirations(expiration, 9000, 10)).isEmpty();
    }
}
