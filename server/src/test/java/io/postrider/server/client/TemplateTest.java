package io.postrider.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.client.PostriderClient;
import io.postrider.client.Sender;
import io.postrider.client.SenderOptions;
import io.postrider.client.TokenSpec;
import io.postrider.protocol.calls.ControllerScope;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.MailboxTemplate;
import io.postrider.protocol.model.Target;
import io.postrider.transport.ClusterFile;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TemplateTest extends ClientFixture {
    @Test
    void concurrentFirstMessagesCreateEachMailboxOnce() {
        setTemplate("*", Target.ANY, RECORDER).join();
        try (PostriderClient device = PostriderClient.connect(cluster.getDeviceFile())) {
            Sender first = device.openSender("first").join();
            Sender second = client.openSender().join();
            for (int index = 0; index < 2000; index++) {
                first.send(getChild(index), 1);
                second.send(getChild(index), 1);
            }
            first.flush().join();
            second.flush().join();
        }
        client.waitUntilHandled(children).join();
        assertThat(client.getBriefcases(children, "recorder").join().values())
                .hasSize(2000)
                .allSatisfy(briefcase -> assertThat(briefcase.decode()).isEqualTo(List.of(1, 1)));
    }

    @Test
    void openSenderContinuesInTheMailboxThatATemplateCreatesAgain() {
        setTemplate("*", Target.ANY, RECORDER).join();
        Sender sender = client.openSender("rig").join();
        for (int round = 1; round <= 3; round++) {
            sender.send(getChild("a"), round);
            sender.send(getChild("a"), -round);
            sender.flush().join();
            assertThat(awaitBriefcase(getChild("a"), "recorder")).isEqualTo(List.of(round, -round));
            client.deleteMailbox(children, false).join();
        }
        sender.close().join();
    }

    @Test
    void mailboxStartsAtItsSendersSiteIfThatHasANode() {
        client.setMailboxTemplate(
                        new MailboxTemplate(new MailboxSpec(getChild("*"), getSite(0), List.of(), null), true))
                .join();
        for (String site : List.of("site-1", "site-2", "nowhere")) {
            Sender sender =
                    client.openSender(SenderOptions.DEFAULT.withSite(site)).join();
            sender.send(getChild(site), 1);
            sender.close().join();
            assertThat(describeMailbox(getChild(site)).node().site())
                    .isEqualTo(site.equals("nowhere") ? "site-0" : site);
        }
    }

    @Test
    void mostSpecificTemplateAppliesUntilItIsRemoved() {
        setTemplate("*", Target.ANY).join();
        setTemplate("a*", Target.ANY, RECORDER).join();
        sendMessages(getChild("a"), 1);
        assertThat(awaitBriefcase(getChild("a"), "recorder")).isEqualTo(List.of(1));

        client.deleteMailbox(children, false).join();
        assertThat(client.describeMailbox(getChild("a")).join()).isEmpty();
        sendMessages(getChild("a"), 2);
        assertThat(awaitBriefcase(getChild("a"), "recorder")).isEqualTo(List.of(2));

        client.removeMailboxTemplate(getChild("a*")).join();
        sendMessages(getChild("ab"), 1);
        assertThat(describeMailbox(getChild("ab")).groups()).isEmpty();
        client.removeMailboxTemplate(getChild("*")).join();
        assertFailsWith(ErrorCode.MAILBOX_NOT_FOUND, client.sendMessage(getChild("b"), 1));
    }

    @Test
    void handlerAndHttpDeviceCreateMailboxes() throws Exception {
        setTemplate("*", Target.ANY, RECORDER).join();
        createMailbox(
                mailbox, PostriderClient.defineGroup("relay", "{ onMessage({ body }, ctx) { ctx.send(body, 1); } }"));
        sendMessages(mailbox, getChild("relayed"));
        client.waitUntilHandled(selector).join();
        assertThat(awaitBriefcase(getChild("relayed"), "recorder")).isEqualTo(List.of(1));

        ClusterFile device = ClusterFile.read(cluster.getDeviceFile());
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create("http://" + device.seeds().getFirst() + "/v1/channels"))
                .header("Authorization", "Bearer " + device.token())
                .POST(HttpRequest.BodyPublishers.ofString(
                        "{\"sender\": \"rig\", \"mailbox\": \"" + getChild("http") + "\"}"))
                .build();
        try (HttpClient http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            assertThat(http.send(request, HttpResponse.BodyHandlers.ofString()).body())
                    .contains("\"lastSequence\":0");
        }
        assertThat(describeMailbox(getChild("http")).groups()).hasSize(1);
    }

    @Test
    void scopeAndControllersRefuseOnlyTheirNames() {
        setTemplate("*", Target.ANY).join();
        var issued = client.getTokens()
                .issueTokens(List.of(new TokenSpec(mailbox, List.of(getChild("a*")), List.of())))
                .join();
        client.setController(
                        ControllerScope.CLUSTER, "{ allowCreate: ({ mailbox }) => !mailbox.endsWith('/a0') || 'no' }")
                .join();
        try (PostriderClient device =
                PostriderClient.connect(client.getTokens().createClusterFile(issued.getFirst()))) {
            List<CompletableFuture<Void>> sends = IntStream.range(0, 100)
                    .mapToObj(index -> device.sendMessage(getChild((index % 2 == 0 ? "a" : "b") + index), 1))
                    .toList();
            assertFailsWith(ErrorCode.VETOED, sends.getFirst());
            for (int index = 1; index < sends.size(); index++) {
                if (index % 2 == 0) {
                    sends.get(index).join();
                } else {
                    assertFailsWith(ErrorCode.UNAUTHORIZED, sends.get(index));
                }
            }
            assertFailsWith(ErrorCode.UNAUTHORIZED, device.removeMailboxTemplate(getChild("*")));
            assertFailsWith(ErrorCode.UNAUTHORIZED, device.listMailboxTemplates());
        } finally {
            client.setController(ControllerScope.CLUSTER, null).join();
        }
        assertThat(client.listMailboxes(Selector.of(getChild("*"))).join()).hasSize(49);
    }

    @Test
    void invalidTemplateIsRefusedAtOnce() {
        assertFailsWith(
                ErrorCode.INVALID_ARGUMENT, setTemplate("*", Target.ANY, PostriderClient.defineGroup("broken", "{")));
        assertFailsWith(ErrorCode.NO_LIVE_NODE, setTemplate("*", Target.ofSite("nowhere")));
        assertFailsWith(ErrorCode.MAILBOX_NOT_FOUND, client.sendMessage(getChild("a"), 1));
    }

    private CompletableFuture<Void> setTemplate(String suffix, Target target, GroupSpec... groups) {
        return client.setMailboxTemplate(
                new MailboxTemplate(new MailboxSpec(getChild(suffix), target, List.of(groups), null), false));
    }
}
