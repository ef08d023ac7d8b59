package io.postrider.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.timer.apply.TimerApplier;
import io.postrider.core.shard.timer.state.SenderHash;
import io.postrider.core.shard.timer.state.Timer;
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
        Timer timer = group.findTimer(mailbox.inbox.readEvent(0).name());

        assertThat(group.getLiveTimers().beginFormat1Expiration(timer, 9000).listNames())
                .containsExactly("silence");
        group.setLiveTimer(effect, 11_000, SenderHash.NONE, false, false);
        assertThat(group.getLiveTimers().beginFormat1Expiration(timer, 9000)).isNull();
    }

    @Test
    void skippedExpirationOfFormat1StartsItsNextPeriodOnTheMailboxClock() {
        ShardFixture upgraded = new ShardFixture(10, 3);
        Group repeating = upgraded.createMailbox(1, ShardFixture.createGroup("watchdog")).groups[0];
        upgraded.commit(repeating, repeating.version, 0, new Effect.SetTimer("period", 200, true));
        upgraded.apply(new Command.ExpireTimer(1, repeating.id, "period", 1));
        upgraded.state.timeMs += 30_000;

        assertThat(TimerApplier.skipExpiration(upgraded.state, repeating)).isEqualTo("period");
        assertThat(repeating.cursor).isOne();
        assertThat(repeating.findTimer("period").dueMs()).isEqualTo(upgraded.state.clockMs + 200);
    }
}
