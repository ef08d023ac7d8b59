package io.postrider.server.node.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.runtime.EventLoop;
import io.postrider.server.node.config.LeaderSettings;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;

class HysteresisTest {
    private static final long PREFERRED_ID = 1;
    private static final long OTHER_ID = 2;

    private long nowNs;
    private final Hysteresis hysteresis = new Hysteresis(
            (EventLoop) Proxy.newProxyInstance(
                    EventLoop.class.getClassLoader(), new Class<?>[] {EventLoop.class}, (_, _, _) -> nowNs),
            LeaderSettings.DEFAULT);

    @Test
    void delaysOnlyBusyShardsOfSlowLeadersForLong() {
        observeLeader(PREFERRED_ID);
        hysteresis.expectResignation();
        observeLeader(OTHER_ID);
        assertThat(hysteresis.getHoldMs(false)).isEqualTo(4000);
        assertThat(hysteresis.getHoldMs(true)).isEqualTo(32_000);

        nowNs += 32_000_000_000L;
        observeLeader(PREFERRED_ID);
        nowNs += 180_000_000_000L;
        observeLeader(OTHER_ID);
        assertThat(hysteresis.getHoldMs(true)).isZero();
    }

    @Test
    void holdDoublesWithEachFailureAfterTheFirst() {
        for (long expectedMs : new long[] {0, 4000, 8000, 16_000, 32_000, 64_000, 64_000}) {
            observeLeader(PREFERRED_ID);
            observeLeader(OTHER_ID);
            assertThat(hysteresis.getHoldMs(true)).isEqualTo(expectedMs);
        }
    }

    private void observeLeader(long leaderId) {
        hysteresis.observeLeader(
                leaderId, leaderId == PREFERRED_ID ? Locality.PREFERRED : Locality.HOME_SITE, PREFERRED_ID);
    }
}
