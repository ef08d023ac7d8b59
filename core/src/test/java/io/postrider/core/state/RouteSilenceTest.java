package io.postrider.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.Outbox;
import io.postrider.core.mailbox.Route;
import io.postrider.core.mailbox.Silence;
import io.postrider.protocol.model.Uncertainty;
import org.junit.jupiter.api.Test;

class RouteSilenceTest {
    /** The send of an ordered mark waits for the timers that ask, also after a lagging group has sent. */
    @Test
    void timersAwaitTheSendsBehindUnorderedMarksOnly() {
        ShardFixture shard = new ShardFixture(10, 3);
        Mailbox relay = shard.createMailbox(1, ShardFixture.createGroup("relay"));
        Effect send = new Effect.Send("watchdog", new byte[1]);
        shard.commit(relay.groups[0], relay.groups[0].version, 0, send, send, send, send);
        Route route = relay.getOrCreateOutbox().getOrCreateRoute("watchdog");
        route.addSilence(new Silence(1, 1000, 5000, Uncertainty.ROUTE_BACKLOG));
        route.addSilence(new Silence(2, 1000, 6000, Uncertainty.BACKLOG));
        route.addSilence(new Silence(4, 1000, 6000, Uncertainty.NONE));

        assertThat(route.findLastSequence(4000, false)).isEqualTo(1);
        assertThat(route.findLastSequence(4000, true)).isEqualTo(3);
        assertThat(route.findLastSequence(6000, true)).isEqualTo(4);
    }

    @Test
    void silenceStaysWithItsSendWhenARecoveredRouteLeavesItsChannel() {
        ShardFixture shard = new ShardFixture(10, 3);
        Mailbox relay = shard.createMailbox(1, ShardFixture.createGroup("relay"));
        Effect send = new Effect.Send("watchdog", new byte[1]);
        shard.commit(relay.groups[0], relay.groups[0].version, 0, send, send, send);
        Outbox outbox = relay.getOrCreateOutbox();
        Route route = outbox.getOrCreateRoute("watchdog");
        route.addSilence(new Silence(1, 1000, 5000, Uncertainty.NONE));
        route.addSilence(new Silence(3, 2000, 7000, Uncertainty.NONE));
        outbox.completeSend(route);
        outbox.recordRecovery(1, 0);

        outbox.leaveLostChannel(route);

        assertThat(route.deliveredSequence).isZero();
        assertThat(route.findSilence(1)).isNull();
        assertThat(route.findSilence(2)).isEqualTo(new Silence(2, 2000, 7000, Uncertainty.NONE));
    }
}
