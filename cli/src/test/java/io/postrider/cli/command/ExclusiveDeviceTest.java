package io.postrider.cli.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.postrider.cli.support.SharedCluster;
import io.postrider.client.PostriderClient;
import io.postrider.client.TokenSpec;
import io.postrider.protocol.client.ExclusiveSubscription;
import io.postrider.protocol.client.LeasedMessage;
import io.postrider.protocol.client.Selector;
import io.postrider.transport.ClusterFile;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(120)
class ExclusiveDeviceTest {
    @RegisterExtension
    final SharedCluster cluster = new SharedCluster();

    @Test
    void deviceReadsOnlyWhatItsTokenAndTheControllersAllow() {
        cluster.runScript("""
                createMailbox('commands/1-open');
                createMailbox('commands/1-vetoed', { controller: { allowSubscribe: () => 'it is private' } });
                createMailbox('commands/2');
                listMailboxes('commands/*').forEach(({ name }) => sendMessage(name, 'start'));
                """).requireSuccess();
        String secret = cluster.getClient()
                .getTokens()
                .issueTokens(List.of(new TokenSpec("exclusive-gateway", List.of(), List.of("commands/1*"))))
                .join()
                .getFirst()
                .secret();
        try (PostriderClient device = PostriderClient.connect(
                ClusterFile.read(cluster.getLocalCluster().getDeviceFile()).withDeviceToken(secret))) {
            assertThatThrownBy(() -> device.openExclusiveSubscription(Selector.of("commands/2"), "gateway")
                            .join())
                    .hasMessageContaining("may not subscribe");
            ExclusiveSubscription subscription = device.openExclusiveSubscription(Selector.of("commands/*"), "gateway")
                    .join();
            List<String> outcomes = List.of(describeNextPoll(subscription), describeNextPoll(subscription));
            assertThat(outcomes)
                    .contains("[commands/1-open]")
                    .anyMatch(outcome -> outcome.matches(".*'commands/1-vetoed'.*it is private"));
            assertThat(subscription.poll(1500).join()).isEmpty();
            subscription.close().join();

            cluster.runScript("""
                    createMailbox('commands/1-later');
                    createMailbox('commands/1-later-vetoed', { controller: { allowSubscribe: () => 'it is private' } });
                    createMailbox('commands/2-later');
                    """).requireSuccess();
            assertThat(cluster.getClient()
                            .listMailboxes(Selector.of("commands/*-later*"))
                            .join())
                    .filteredOn(
                            mailbox -> !mailbox.description().subscriptions().isEmpty())
                    .extracting(mailbox -> mailbox.description().name())
                    .containsExactly("commands/1-later");
        } finally {
            cluster.getClient()
                    .getTokens()
                    .revokeTokens(List.of("exclusive-gateway"))
                    .join();
        }
        assertThat(cluster.getClient()
                        .describeMailbox("commands/2")
                        .join()
                        .orElseThrow()
                        .description()
                        .subscriptions())
                .isEmpty();
    }

    @Test
    void heldPollOfARevokedTokenReturnsNoLaterMessage() {
        PostriderClient operator = cluster.getClient();
        operator.createMailbox("revoked").join();
        String secret = operator.getTokens()
                .issueTokens(List.of(new TokenSpec("revoked-gateway", List.of(), List.of("revoked"))))
                .join()
                .getFirst()
                .secret();
        try (PostriderClient device = PostriderClient.connect(
                ClusterFile.read(cluster.getLocalCluster().getDeviceFile()).withDeviceToken(secret))) {
            ExclusiveSubscription subscription = device.openExclusiveSubscription(Selector.of("revoked"), "gateway")
                    .join();
            operator.sendMessage("revoked", "before").join();
            assertThat(subscription.poll(60_000).join()).hasSize(1);
            assertThat(subscription.poll(100).join()).isEmpty();
            operator.getTokens().revokeTokens(List.of("revoked-gateway")).join();
            operator.sendMessage("revoked", "after").join();

            for (int index = 0; index < 3; index++) {
                assertThat(describeNextPoll(subscription)).contains("is revoked");
            }
        }
    }

    private static String describeNextPoll(ExclusiveSubscription subscription) {
        return subscription
                .poll(60_000)
                .handle((messages, error) -> error != null
                        ? error.toString()
                        : messages.stream().map(LeasedMessage::mailbox).toList().toString())
                .join();
    }
}
