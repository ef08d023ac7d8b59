package io.postrider.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.client.PostriderClient;
import io.postrider.client.Sender;
import io.postrider.client.SenderOptions;
import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.calls.ControllerScope;
import io.postrider.protocol.client.BulkException;
import io.postrider.protocol.client.CallOptions;
import io.postrider.protocol.client.DetachedGroup;
import io.postrider.protocol.client.MailboxMove;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.client.Subscription;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.NodeStatus;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.OperationResult;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class MailboxOperationsTest extends ClientFixture {
    @Test
    void runsBulkCallsOverGlob() {
        List<String> names = createChildren(3000);
        List<Integer> doneCounts = new ArrayList<>();
        client.withOptions(CallOptions.DEFAULT.withProgressListener((doneCount, _) -> doneCounts.add(doneCount)))
                .attachGroup(children, RECORDER)
                .join();
        Sender sender = client.openSender().join();
        names.forEach(name -> sender.send(name, name));
        sender.close().join();
        client.waitUntilHandled(children).join();

        assertThat(doneCounts).isSorted().startsWith(0).endsWith(3000);
        assertThat(client.listNames(getChild("1*"), 3).join())
                .containsExactly(getChild(1), getChild(10), getChild(100));
        assertThat(client.listMailboxes(children).join().stream()
                        .collect(Collectors.groupingBy(
                                info -> info.description().node().site(), Collectors.counting())))
                .isEqualTo(Map.of("site-0", 1000L, "site-1", 1000L, "site-2", 1000L));
        assertThat(client.getBriefcases(children, "recorder").join())
                .hasSize(3000)
                .allSatisfy((name, briefcase) -> assertThat(briefcase.decode()).isEqualTo(List.of(name)));
        assertThat(client.detachGroup(children, "recorder", false).join())
                .hasSize(3000)
                .allSatisfy((name, detached) ->
                        assertThat(detached.briefcase().decode()).isEqualTo(List.of(name)));
        client.deleteMailbox(children, false).join();
        assertThat(client.listMailboxes(children).join()).isEmpty();
    }

    @Test
    void refusesSelectorThatMatchesNothing() {
        assertFailsWith(ErrorCode.NO_MATCH, client.waitUntilHandled(children));
        assertFailsWith(ErrorCode.NO_MATCH, client.getBriefcases(Selector.of(List.of()), "recorder"));
        assertFailsWith(ErrorCode.MAILBOX_NOT_FOUND, client.attachGroup(selector, RECORDER));

        ClusterClient lenient = client.withOptions(CallOptions.DEFAULT.withAllowEmpty(true));
        assertThat(lenient.getBriefcases(children, "recorder").join()).isEmpty();
        assertThat(lenient.getBriefcases(selector, "recorder").join()).isEmpty();
        assertThat(client.describeMailbox(mailbox).join()).isEmpty();
        assertThat(client.moveMailboxes(List.of()).join()).isEmpty();
    }

    @Test
    void bulkCallAttemptsEveryItemAndKeepsPartialResults() {
        createMailbox(getChild("plain"));
        createMailbox(getChild("attached"), RECORDER);
        sendMessages(getChild("attached"), 7);
        Selector names = Selector.of(List.of(getChild("missing"), "", getChild("plain"), getChild("attached")));

        BulkException exception = (BulkException)
                assertFailsWith(ErrorCode.MAILBOX_NOT_FOUND, client.detachGroup(names, "recorder", false));

        assertThat(exception.getSucceeded()).containsExactly(getChild("attached"));
        assertThat(exception.getFailed().values())
                .map(PostriderException::getCode)
                .containsExactly(ErrorCode.MAILBOX_NOT_FOUND, ErrorCode.INVALID_ARGUMENT, ErrorCode.GROUP_NOT_FOUND);
        assertThat(exception.getUnknown()).isEmpty();
        DetachedGroup detached = (DetachedGroup) exception.getPartialResults().get(getChild("attached"));
        assertThat(detached.briefcase().decode()).isEqualTo(List.of(7));
    }

    @Test
    void repeatedCreateNeverMoves() {
        createMailbox(mailbox);
        MailboxLocation location = describeMailbox(mailbox).location();

        client.createMailbox(mailbox, getSite(1)).join();
        client.createMailbox(mailbox, Target.ofSite("unknown")).join();

        assertThat(describeMailbox(mailbox).location()).isEqualTo(location);
        assertThat(client.describeMailbox(mailbox).join().orElseThrow().replicas())
                .hasSize(3);
    }

    @Test
    void refusesTargetWithoutLiveNode() {
        assertFailsWith(ErrorCode.NO_LIVE_NODE, client.createMailbox(mailbox, Target.ofSite("unknown")));
        createMailbox(mailbox);
        assertThat(assertFailsWith(ErrorCode.NO_LIVE_NODE, client.moveMailbox(selector, Target.ofMachine("absent"))))
                .hasMessageContaining("absent");
    }

    @Test
    void concurrentMovesRunInTurn() {
        createMailbox(mailbox);
        List<Target> targets = new ArrayList<>();
        for (NodeStatus node : client.listNodes().join()) {
            targets.add(Target.ofNode(node.info().getName()));
            targets.add(Target.ofMachine(node.info().machine()));
        }

        var moves = targets.stream()
                .map(target -> client.moveMailbox(selector, target))
                .toList();

        Map<Long, NodeInfo> nodesByEpoch = new HashMap<>();
        for (int index = 0; index < 6; index++) {
            OperationResult.Located located = moves.get(index).join().get(mailbox);
            assertThat(located.node()).matches(targets.get(index)::matchesNode);
            assertThat(nodesByEpoch.computeIfAbsent(located.location().epoch(), _ -> located.node()))
                    .isEqualTo(located.node());
        }
        assertThat(describeMailbox(mailbox).location().epoch()).isEqualTo(Collections.max(nodesByEpoch.keySet()));
    }

    @Test
    void acceptedMoveFinishesAfterClientDisconnects() throws InterruptedException {
        String source = "{ onMessage() { for (const endMs = Date.now() + 1000; Date.now() < endMs; ); } }";
        createMailbox(mailbox, PostriderClient.defineGroup("slow", source));
        PostriderClient other = connectClient();
        sendMessages(mailbox, 1);
        CompletableFuture<?> move = other.moveMailbox(selector, getSite(1));
        while (!move.isDone() && describeMailbox(mailbox).movePhase() == null) {
            Thread.sleep(1);
        }

        other.abort();

        for (int pollCount = 0; !describeMailbox(mailbox).node().site().equals("site-1"); pollCount++) {
            assertThat(pollCount).isLessThan(6000);
            Thread.sleep(10);
        }
    }

    @Test
    void plansMovesTowardBusiestSite() {
        Sender local =
                client.openSender(SenderOptions.DEFAULT.withSite("site-0")).join();
        Sender remote =
                client.openSender(SenderOptions.DEFAULT.withSite("site-2")).join();
        for (int remoteCount : List.of(1, 20, 50)) {
            createMailbox(getChild(remoteCount));
            for (int index = 0; index < 10 + remoteCount; index++) {
                (index < 10 ? local : remote).send(getChild(remoteCount), index);
            }
        }
        local.flush().join();
        remote.flush().join();

        assertThat(client.planMoves(children, 1).join()).containsExactly(new MailboxMove(getChild(50), getSite(2)));
        assertThat(client.moveMailboxes(client.planMoves(children, 10).join()).join())
                .containsOnlyKeys(getChild(50), getChild(20));
        assertThat(client.planMoves(children, 10).join()).isEmpty();
    }

    @Test
    void controllersVetoAtEachScope() {
        String hook = "(request) => request.mailbox !== '" + mailbox + "' || 'reserved'";
        client.setController(ControllerScope.CLUSTER, "{ allowCreate: " + hook + " }")
                .join();
        assertThat(assertFailsWith(ErrorCode.VETOED, client.createMailbox(mailbox)))
                .hasMessageContaining("reserved");
        client.setController(ControllerScope.CLUSTER, null).join();
        createMailbox(mailbox);

        client.setController(ControllerScope.ofSite("site-1"), "{ allowArrival: " + hook + " }")
                .join();
        assertFailsWith(ErrorCode.VETOED, client.moveMailbox(selector, getSite(1)));
        client.moveMailbox(selector, getSite(2)).join();
        client.setController(ControllerScope.ofSite("site-1"), null).join();

        client.setController(ControllerScope.ofMailbox(mailbox), "{ allowSender: " + hook + " }")
                .join();
        assertFailsWith(ErrorCode.VETOED, client.sendMessage(mailbox, 1));
    }

    @Test
    void sendMessageKeepsItsSenderAndNumberingAfterSetController() {
        createMailbox(mailbox);
        client.sendMessage(mailbox, 1).join();
        client.setController(ControllerScope.ofMailbox(mailbox), "{ allowSender: () => true }")
                .join();
        client.sendMessage(mailbox, 2).join();

        var messages = pollMessages(client.openSubscription(mailbox, "reader").join(), 2);
        assertThat(messages.getLast().sender()).isEqualTo(messages.getFirst().sender());
        assertThat(messages.getLast().sequence()).isEqualTo(2);
    }

    @Test
    void newVetoReachesTheOpenChannelOfSendMessage() throws InterruptedException {
        createMailbox(mailbox);
        try (PostriderClient other = connectClient()) {
            client.sendMessage(mailbox, 1).join();
            other.sendMessage(mailbox, 1).join();
            client.setController(ControllerScope.ofMailbox(mailbox), "{ allowSender: () => 'closed' }")
                    .join();

            assertFailsWith(ErrorCode.VETOED, client.sendMessage(mailbox, 2));
            for (int attempt = 0;
                    attempt < 200
                            && other.sendMessage(mailbox, 2)
                                    .handle((_, failure) -> failure == null)
                                    .join();
                    attempt++) {
                Thread.sleep(100);
            }
            assertFailsWith(ErrorCode.VETOED, other.sendMessage(mailbox, 2));

            client.setController(ControllerScope.ofMailbox(mailbox), null).join();
            other.sendMessage(mailbox, 3).join();
        }
    }

    /** It tries several mailboxes, because a periodic check can happen to precede one message. */
    @Test
    @ExpectedToFail(value = "N124", withExceptions = AssertionError.class)
    void newVetoOfAnotherClientRefusesTheNextMessage() {
        try (PostriderClient other = connectClient()) {
            for (String name : createChildren(3)) {
                other.sendMessage(name, 1).join();
                client.setController(ControllerScope.ofMailbox(name), "{ allowSender: () => 'closed' }")
                        .join();

                assertFailsWith(ErrorCode.VETOED, other.sendMessage(name, 2));
            }
        }
    }

    @Test
    void deviceRoleSendsAndSubscribesOnly() {
        createMailbox(mailbox, RECORDER);
        try (PostriderClient device = PostriderClient.connect(cluster.getDeviceFile())) {
            Subscription subscription =
                    device.openSubscription(mailbox, "reader").join();
            device.openSender("device").join().send(mailbox, 1);

            assertThat(pollMessages(subscription, 1).getFirst().sender()).isEqualTo("device");
            assertFailsWith(ErrorCode.UNAUTHORIZED, device.getBriefcase(mailbox, "recorder"));
            assertFailsWith(ErrorCode.UNAUTHORIZED, device.attachGroup(selector, RECORDER));
            assertFailsWith(ErrorCode.UNAUTHORIZED, device.createMailbox(getChild(0)));
            assertFailsWith(ErrorCode.UNAUTHORIZED, device.getStatus());
        }
    }
}
