package io.postrider.protocol.calls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class CallFutureTest {
    private final CallFuture<Integer> future = new CallFuture<>();

    /** {@code obtrudeValue} skips the check at the completion, as does a completion while {@code get} times out. */
    @Test
    void awaitingFutureIsDetectedBeforeTheWait() {
        CompletableFuture<Void> awaiting = CompletableFuture.allOf(future);
        assertGetTimesOut();
        future.obtrudeValue(1);

        assertThat(awaiting).isCompleted();
        assertThat(future.isAbandoned()).isFalse();
    }

    @Test
    void observerDoesNotCountAsAReader() {
        future.addObserver((_, _) -> {});
        assertGetTimesOut();
        assertGetTimesOut();
        future.complete(1);

        assertThat(future.isAbandoned()).isTrue();
    }

    @Test
    @ExpectedToFail(value = "N126", withExceptions = AssertionError.class)
    void futureThatReadsTheResultAfterTheCompletionIsDetected() {
        assertGetTimesOut();
        future.complete(1);

        assertThat(CompletableFuture.completedFuture(0).thenCompose(_ -> future))
                .isCompletedWithValue(1);
        assertThat(future.isAbandoned()).isFalse();
    }

    private void assertGetTimesOut() {
        assertThatThrownBy(() -> future.get(1, TimeUnit.MILLISECONDS)).isInstanceOf(TimeoutException.class);
    }
}
