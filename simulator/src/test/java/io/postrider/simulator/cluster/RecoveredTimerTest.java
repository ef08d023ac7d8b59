package io.postrider.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.sending.SendChannel;
import io.postrider.protocol.value.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A timer of a recovered mailbox whose client stays open and idle. */
class RecoveredTimerTest extends RecoveryTestBase {
    @Test
    void idleClientDoesNotDelayTheTimer() {
        checkExpiration(false);
    }

    @Test
    @ExpectedToFail(value = "K46", withExceptions = AssertionError.class)
    void idleClientWhoseMessageWasLostDoesNotDelayTheTimer() {
        checkExpiration(true);
    }

    private void checkExpiration(boolean losesMessage) {
        CompletableFuture<Void> saved = new CompletableFuture<>();
        SendChannel channel = openChannel(1, saved);
        channel.send(Values.encode("saved"));
        fixture.await(saved);
        loseChanges(
                () -> {
                    if (losesMessage) {
                        channel.send(Values.encode("lost"));
                    }
                    fixture.runFor(3000);
                },
                sourceShardId);
        List<Handler> handlers = new ArrayList<>();
        fixture.cluster.getHandlers().setBehavior(run -> {
            handlers.add(run.getInvocation().handler());
            if (run.getInvocation().message() != null) {
                run.emitEffect(new Effect.SetTimer("deadline", 1000, false));
            }
        });
        sendMessages(1);
        fixture.runFor(30_000);
        assertThat(handlers).contains(Handler.TIMER);
    }
}
