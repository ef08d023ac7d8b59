package io.postrider.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.cli.support.Commands;
import io.postrider.cli.support.SharedCluster;
import java.io.File;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class OutputFailureTest {
    @RegisterExtension
    final SharedCluster cluster = new SharedCluster();

    @Test
    void exportDoesNotAcknowledgeWhatItCouldNotPrint() throws Exception {
        assertFailsOnFullDisk(
                "run", cluster.getOption(), cluster.writeScript("""
                createMailbox('inbox');
                const subscription = openSubscription('inbox', 'export');
                sendMessage('inbox', 1);
                const [message] = subscription.poll(60_000);
                try {
                  console.log(message.body);
                  subscription.acknowledge(message.offset);
                } catch {}
                """).toString());

        assertThat(cluster.getClient()
                        .openSubscription("inbox", "export")
                        .join()
                        .poll(60_000)
                        .join())
                .hasSize(1);
    }

    @Test
    void statusReportsAWriteError() throws Exception {
        assertFailsOnFullDisk("status", "--json", cluster.getOption());
    }

    @Test
    void tailEndsNormallyWhenItsPipeIsClosed() throws Exception {
        cluster.getClient().createMailbox("inbox").join();
        Process tail = new ProcessBuilder(Commands.createProcessCommand("tail", "inbox", cluster.getOption())).start();
        try {
            tail.getInputStream().close();
            assertThat(tail.errorReader().lines().anyMatch(line -> line.contains("Waiting for messages")))
                    .isTrue();
            cluster.getClient().sendMessage("inbox", 1).join();
            assertThat(tail.waitFor()).isZero();
        } finally {
            tail.destroyForcibly();
        }
    }

    private static void assertFailsOnFullDisk(String... arguments) throws Exception {
        Process process = new ProcessBuilder(Commands.createProcessCommand(arguments))
                .redirectOutput(new File("/dev/full"))
                .start();
        assertThat(new String(process.getErrorStream().readAllBytes(), StandardCharsets.UTF_8))
                .contains("cannot write to standard output");
        assertThat(process.waitFor()).isOne();
    }
}
