package io.postrider.cli.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.postrider.cli.io.ClusterConnection;
import io.postrider.cli.support.SharedCluster;
import io.postrider.server.local.LocalCluster;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.graalvm.polyglot.Context;
import org.graalvm.polyglot.PolyglotException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import picocli.CommandLine;

@Timeout(300)
class InterruptedPollTest {
    @RegisterExtension
    final SharedCluster cluster = new SharedCluster();

    @CommandLine.Mixin
    private final ClusterConnection connection = new ClusterConnection();

    @Test
    void pollThatIsInterruptedWhileItDecodesLeavesItsMessages() throws Exception {
        cluster.getClient().createMailbox("inbox").join();
        cluster.getClient()
                .sendMessage("inbox", Collections.nCopies(300_000, Map.of("a", 1)))
                .join();
        new CommandLine(this).parseArgs(cluster.getOption());

        int exitCode = ScriptApi.runProgram(connection, List.of(), runtime -> {
            Context context = runtime.getContext();
            context.eval("js", "var subscription = openSubscription('inbox', 'reader'), count = 0;");
            Thread interrupter = interruptInMethod(context, "convertTree");
            assertThatThrownBy(() -> context.eval("js", "count += subscription.poll(60_000).length; for (;;) {}"))
                    .isInstanceOf(PolyglotException.class);
            Thread.interrupted();
            interrupter.join();

            assertThat(context.eval("js", "count + subscription.poll().length").asInt())
                    .isOne();
        });
        assertThat(exitCode).isZero();
    }

    @Test
    void interruptedCloseOfASenderContinuesUntilTheExit() throws Exception {
        cluster.getClient().createMailbox("inbox").join();
        new CommandLine(this).parseArgs(cluster.getOption());
        LocalCluster local = cluster.getLocalCluster();
        int exitCode = ScriptApi.runProgram(connection, List.of(), runtime -> {
            Context context = runtime.getContext();
            context.eval("js", "var sender = openSender('rig');");
            IntStream.range(0, 3).forEach(local::pauseMachine);
            try {
                context.eval("js", "sender.send('inbox', 1);");
                Thread interrupter = interruptInMethod(context, "awaitResult");
                assertThatThrownBy(() -> context.eval("js", "sender.close();")).isInstanceOf(PolyglotException.class);
                Thread.interrupted();
                interrupter.join();
            } finally {
                IntStream.range(0, 3).forEach(local::resumeMachine);
            }
        });
        local.waitUntilServing();
        assertThat(exitCode).isZero();
        assertThat(cluster.getClient()
                        .openSender("rig")
                        .join()
                        .getLastSequence("inbox")
                        .join())
                .isOne();
    }

    /** Interrupts {@code context} once the current thread runs {@code methodName}. */
    private static Thread interruptInMethod(Context context, String methodName) {
        Thread scriptThread = Thread.currentThread();
        return Thread.ofPlatform().daemon().start(new FutureTask<Void>(() -> {
            while (Arrays.stream(scriptThread.getStackTrace())
                    .noneMatch(frame -> frame.getMethodName().equals(methodName))) {
                Thread.sleep(1);
            }
            context.interrupt(Duration.ZERO);
            return null;
        }));
    }
}
