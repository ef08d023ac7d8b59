package io.postrider.server.node.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.runtime.EventLoop;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;

class ReturnBackoffTest {
    private static final long PREFERRED_ID = 1;
    private static final long OTHER_ID = 2;

    private long nowNs;
    private final ReturnBackoff backoff = new ReturnBackoff((EventLoop) Proxy.newProxyInstance(
            EventLoop.class.getClassLoader(), new Class<?>[] {EventLoop.class}, (_, _, _) -> nowNs));

    @Test
    void delaysOnlyBusyShardsOfSlowLeadersForLong() {
        backoff.observeLeader(PREFERRED_ID, PREFERRED_ID);
        backoff.observeSlowLeader();
        backoff.observeLeader(OTHER_ID, PREFERRED_ID);
        assertThat(backoff.getDelayMs()).isEqualTo(4000);
        assertThat(backoff.getBusyShardDelayMs()).isEqualTo(32_000);

        backoff.observeLeader(PREFERRED_ID, PREFERRED_ID);
        nowNs += 180_000_000_000L;
        backoff.observeLeader(OTHER_ID, PREFERRED_ID);
        assertThat(backoff.getBusyShardDelayMs()).isZero();
    }
}
