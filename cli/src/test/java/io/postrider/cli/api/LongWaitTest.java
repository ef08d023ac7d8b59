package io.postrider.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.cli.io.ClusterConnection;
import io.postrider.cli.support.SharedCluster;
import java.util.List;
import org.graalvm.polyglot.Context;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** A script's poll outlasts the interval of the progress display. */
@Timeout(300)
class LongWaitTest {
    @RegisterExtension
    final SharedCluster cluster = new SharedCluster();

    @CommandLine.Mixin
    private final ClusterConnection connection = new ClusterConnection();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void emptyPollLastsForItsTimeout(boolean isExclusive) throws Exception {
        String mailbox = "inbox-" + isExclusive;
        cluster.getClient().createMailbox(mailbox).join();
        new CommandLine(this).parseArgs(cluster.getOption());

        int exitCode = ScriptApi.runProgram(connection, List.of(), runtime -> {
            Context context = runtime.getContext();
            context.eval(
                    "js", "var reader = openSubscription('%s', 'a', {exclusive: %b});".formatted(mailbox, isExclusive));
            long startNs = System.nanoTime();

            assertThat(context.eval("js", "reader.poll({timeoutMs: 7000}).length")
                            .asInt())
                    .isZero();
            assertThat((System.nanoTime() - startNs) / 1_000_000).isGreaterThanOrEqualTo(6900);
        });
        assertThat(exitCode).isZero();
    }
}
