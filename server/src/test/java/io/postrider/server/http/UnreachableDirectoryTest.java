package io.postrider.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.codec.http.QueryStringDecoder;
import io.postrider.core.policy.NodeLimits;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.model.SenderIdentity;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Network;
import io.postrider.protocol.runtime.Peer;
import io.postrider.protocol.runtime.Principal;
import io.postrider.protocol.runtime.Role;
import io.postrider.routing.access.Router;
import io.postrider.server.http.TestCluster.Result;
import io.postrider.transport.TokenSigner;
import io.postrider.transport.Transport;
import io.postrider.transport.TransportLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Continues channels and subscriptions through a gateway that reaches no directory shard. */
@ExtendWith(TestCluster.Resolver.class)
class UnreachableDirectoryTest {
    private static final String BODY = "{\"bodies\": [1]}";

    private final TestCluster cluster;
    private final Transport transport;
    private final Gateway gateway;
    private volatile boolean dropsWaitingPolls;
    private volatile boolean dropsOperations;
    private volatile boolean isConnected = true;
    private final CompletableFuture<Void> droppedOperation = new CompletableFuture<>();

    private record PartialNetwork(Network network, Predicate<RequestFrame> isDropped) implements Network {
        @Override
        public Peer getPeer(NodeInfo node, int shardId) {
            return new FilteringPeer(network.getPeer(node, shardId), isDropped);
        }

        @Override
        public void setReceiver(FrameType type, Receiver receiver) {
            network.setReceiver(type, receiver);
        }

        @Override
        public void addDisconnectListener(Consumer<Peer> listener) {
            network.addDisconnectListener(listener);
        }
    }

    private record FilteringPeer(Peer peer, Predicate<RequestFrame> isDropped) implements Peer {
        @Override
        public void send(FrameType type, Slice... parts) {
            ByteWriter frame = new ByteWriter();
            for (Slice part : parts) {
                frame.writeRaw(part.array(), part.offset(), part.length());
            }
            if (!isDropped.test(RequestFrame.CODEC.decode(frame.toSlice()))) {
                peer.send(type, parts);
            }
        }

        @Override
        public boolean isWritable() {
            return peer.isWritable();
        }

        @Override
        public Role getRole() {
            return peer.getRole();
        }

        @Override
        public long getNodeId() {
            return peer.getNodeId();
        }
    }

    UnreachableDirectoryTest(TestCluster cluster) {
        this.cluster = cluster;
        transport = Transport.openClient(cluster.file, 1);
        TransportLoop loop = transport.getLoop(0);
        Network network = new PartialNetwork(loop, this::isDropped);
        gateway = CompletableFuture.supplyAsync(
                        () -> new Gateway(
                                Router.createForClient(loop, network, cluster.file.listSeedNodes()),
                                new NodeLimits(cluster.file.limits())),
                        loop::execute)
                .join();
    }

    @AfterEach
    void closeTransport() {
        transport.close();
    }

    @Test
    void handleLocatesItsMailbox() throws Exception {
        cluster.client.createMailbox("cut/handle").join();
        Result opened = sendRequest("POST /v1/channels?sender=rig&mailbox=cut/handle");
        assertThat(sendMessage("?firstSequence=1&channel="
                        + opened.readField("/channel").asText()))
                .isOne();
    }

    @Test
    void openWithTheCurrentHandleReturnsTheLastSequence() throws Exception {
        cluster.client.createMailbox("cut/reopened").join();
        String identity = "?sender=rig&mailbox=cut/reopened";
        Result opened = sendRequest("POST /v1/channels" + identity);
        String query = identity + "&generation=" + opened.readField("/generation") + "&channel="
                + opened.readField("/channel").asText();
        sendRequest("POST /v1/messages?firstSequence=1&channel="
                + opened.readField("/channel").asText());
        SendingEndpoints endpoints = new SendingEndpoints(gateway, new TokenSigner(cluster.file), () -> 0);
        assertThat(endpoints.openChannel(createParameters(query)).join().lastSequence())
                .isOne();
    }

    @Test
    void responseUpdatesTheLocationAfterAMove() throws Exception {
        cluster.client.createMailbox("cut/moved", Target.ofSite("site-0")).join();
        Result opened = sendRequest("POST /v1/channels?sender=rig&mailbox=cut/moved");
        cluster.client
                .moveMailbox(Selector.of("cut/moved"), Target.ofSite("site-1"))
                .join();
        String query = "?channel=" + opened.readField("/channel").asText() + "&location=";
        Result saved = sendRequest(
                "POST /v1/messages" + query + opened.readField("/location").asText() + "&firstSequence=1");
        assertThat(sendMessage(query + saved.readField("/location").asText() + "&firstSequence=2"))
                .isEqualTo(2);
    }

    @Test
    void newAndEarlierGenerationsOpenAChannelAtTheGatewaysSite() throws Exception {
        cluster.client.createMailbox("cut/named", Target.ofSite("site-0")).join();
        gateway.getRouter()
                .getLoop()
                .execute(() -> gateway.getRouter().getTopology().declareSite("site-0"));
        String identity = "?sender=rig&mailbox=cut/named&generation=";
        long allocated = sendRequest("POST /v1/senders?sender=rig")
                .readField("/generation")
                .asLong();
        SendingEndpoints endpoints = new SendingEndpoints(gateway, new TokenSigner(cluster.file), () -> 0);

        assertThatThrownBy(endpoints.openChannel(createParameters(identity + (1L << 51)))::join)
                .hasMessageContaining("is ahead of this node's clock");
        String earlier = endpoints
                .openChannel(createParameters(identity + allocated))
                .join()
                .channel();
        assertThat(sendMessage("?firstSequence=1&channel=" + earlier)).isOne();
        long provisional =
                endpoints.openSender(createParameters("?sender=rig")).join().generation();

        assertThat(openWithRetries(endpoints, identity + provisional).lastSequence())
                .isOne();
        assertThat(sendRequest("POST /v1/messages?firstSequence=2&channel=" + earlier)
                        .readField("/error/code")
                        .asText())
                .isEqualTo("SENDER_FENCED");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void delayedOpenOfAProvisionalInstanceDoesNotFenceItsSuccessor(boolean closesConnection) throws Exception {
        assertDelayedOpenDoesNotFence(
                "cut/restarted/" + closesConnection, SenderIdentity.MIN_PROVISIONAL_GENERATION + 1, closesConnection);
    }

    @Test
    @ExpectedToFail(value = "K26", withExceptions = AssertionError.class)
    void delayedOpenOfAnAllocatedInstanceDoesNotFenceItsProvisionalSuccessor() throws Exception {
        long generation = sendRequest("POST /v1/senders?sender=rig")
                .readField("/generation")
                .asLong();
        assertDelayedOpenDoesNotFence("cut/restarted/allocated", generation, true);
    }

    @Test
    void subscriptionContinuesAtItsLocation() throws Exception {
        assertPollReturnsSavedMessage("cut/read");
    }

    @Test
    void subscriptionOpensAndEndsAtItsLocationWithoutASessionId() throws Exception {
        cluster.client.createMailbox("cut/changed").join();
        Result opened = sendRequest("POST /v1/subscriptions?name=first&mailbox=cut/changed");
        Parameters parameters = createParameters("?name=second&timeoutMs=10000&mailbox=cut/changed&mailboxId="
                + opened.readField("/mailboxId").asText() + "&location="
                + opened.readField("/location").asText());
        SubscriptionEndpoints endpoints = new SubscriptionEndpoints(gateway, new TokenSigner(cluster.file));

        endpoints.openSubscription(parameters).join();
        assertThat(sendRequest("GET /v1/subscriptions/messages?name=second&mailbox=cut/changed")
                        .status())
                .isEqualTo(200);
        endpoints.deleteSubscription(parameters).join();
        assertThat(sendRequest("GET /v1/subscriptions/messages?name=second&mailbox=cut/changed")
                        .status())
                .isEqualTo(404);
    }

    @Test
    void delayedPollDoesNotGiveAnEmptyPage() throws Exception {
        dropsWaitingPolls = true;
        assertPollReturnsSavedMessage("cut/delayed");
    }

    private void assertDelayedOpenDoesNotFence(String mailbox, long generation, boolean closesConnection)
            throws Exception {
        cluster.client.createMailbox(mailbox, Target.ofSite("site-0")).join();
        gateway.getRouter()
                .getLoop()
                .execute(() -> gateway.getRouter().getTopology().declareSite("site-0"));
        String identity = "?sender=rig&mailbox=" + mailbox + "&generation=";
        SendingEndpoints endpoints = new SendingEndpoints(gateway, new TokenSigner(cluster.file), () -> 0);
        openWithRetries(endpoints, identity + SenderIdentity.MIN_PROVISIONAL_GENERATION);
        dropsOperations = true;
        CompletableFuture<?> abandoned = endpoints.openChannel(createParameters(identity + generation));
        droppedOperation.join();
        isConnected = !closesConnection;
        Thread.sleep(closesConnection ? 0 : SendingEndpoints.MAX_PROVISIONAL_OPEN_DELAY_MS);
        String successor = sendRequest("POST /v1/channels" + identity + (SenderIdentity.MIN_PROVISIONAL_GENERATION + 2))
                .readField("/channel")
                .asText();

        dropsOperations = false;

        abandoned.handle((_, _) -> true).join();
        assertThat(sendRequest("POST /v1/messages?firstSequence=1&channel=" + successor)
                        .status())
                .isEqualTo(200);
        assertThatThrownBy(abandoned::join).cause().hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
    }

    private SendingEndpoints.OpenedChannel openWithRetries(SendingEndpoints endpoints, String query) throws Exception {
        while (true) {
            try {
                return endpoints.openChannel(createParameters(query)).join();
            } catch (CompletionException exception) {
                assertThat(exception).hasMessageContaining("was unreachable");
            }
        }
    }

    private boolean isDropped(RequestFrame frame) {
        if (dropsOperations && frame.request() instanceof DataRequest.Execute) {
            droppedOperation.complete(null);
            return true;
        }
        boolean isWaitingPoll = frame.request() instanceof DataRequest.Fetch fetch && fetch.holdMs() > 0;
        return (frame.shardId() > ShardIds.CATALOG && frame.shardId() < ShardIds.FIRST_DATA_SHARD)
                || (dropsWaitingPolls && isWaitingPoll);
    }

    private void assertPollReturnsSavedMessage(String mailbox) throws Exception {
        cluster.client.createMailbox(mailbox).join();
        cluster.client.sendMessage(mailbox, 1).join();
        String query = "?name=reader&mailbox=" + mailbox;
        Result opened = sendRequest("POST /v1/subscriptions" + query);
        Parameters parameters = createParameters(
                query + "&mailboxId=" + opened.readField("/mailboxId").asText() + "&location="
                        + opened.readField("/location").asText());
        SubscriptionEndpoints endpoints = new SubscriptionEndpoints(gateway, new TokenSigner(cluster.file));
        assertThat(endpoints.pollMessages(parameters).get().messages()).hasSize(1);
    }

    private Result sendRequest(String requestLine) throws Exception {
        return cluster.sendRequest(
                0,
                cluster.file.deriveToken(Role.DEVICE),
                requestLine,
                requestLine.startsWith("POST /v1/messages") ? BODY : "");
    }

    private long sendMessage(String query) throws Exception {
        Object saved = new SendingEndpoints(gateway, new TokenSigner(cluster.file), () -> 0)
                .sendMessages(List.of(createParameters(query)))
                .getFirst()
                .join();
        return ((AppendCall.Saved) saved).lastSequence();
    }

    private Parameters createParameters(String query) throws Exception {
        return new Parameters(
                new QueryStringDecoder(query).parameters(),
                Reply.MAPPER.readTree(BODY),
                Principal.SHARED_DEVICE,
                () -> isConnected,
                new RequestMemory(new NodeLimits(Limits.DEFAULT), 1 << 30).createLease());
    }
}
