package io.postrider.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.client.Sender;
import io.postrider.protocol.client.CallOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import org.junit.jupiter.api.Test;

/** Listeners can throw errors, and in other JVM languages also checked exceptions. */
class ListenerFailureTest extends ClientFixture {
    @Test
    void errorOfAProgressListenerFailsTheCall() {
        createChildren(2);
        AssertionError error = new AssertionError("listener failed");
        CallOptions options = CallOptions.DEFAULT.withProgressListener((doneCount, totalCount) -> {
            if (doneCount == totalCount) {
                throw error;
            }
        });

        assertThat(client.withOptions(options).moveMailbox(children, getSite(1)))
                .failsWithin(Duration.ofSeconds(60))
                .withThrowableOfType(ExecutionException.class)
                .withCause(error);
    }

    @Test
    void checkedExceptionOfAnAcknowledgementListenerStopsNoChannel() {
        List<String> names = createChildren(20);
        Sender sender = client.openSender().join();
        sender.openChannels(names).join();
        Set<String> acknowledged = ConcurrentHashMap.newKeySet();
        for (String name : names) {
            sender.getChannel(name).setListener(_ -> {
                acknowledged.add(name);
                ListenerFailureTest.<RuntimeException>throwUnchecked(new IOException("listener failed"));
            });
        }

        names.forEach(name -> sender.send(name, 1));
        sender.flush().join();

        assertThat(acknowledged).containsExactlyInAnyOrderElementsOf(names);
    }

    @SuppressWarnings("unchecked") // The cast is erased, which hides the checked exception from the compiler.
    private static <E extends Throwable> void throwUnchecked(Throwable failure) throws E {
        throw (E) failure;
    }
}
