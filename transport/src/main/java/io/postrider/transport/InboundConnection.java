package io.postrider.transport;

import io.netty.channel.Channel;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.runtime.Principal;
import io.postrider.protocol.runtime.Role;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import org.jspecify.annotations.Nullable;

/** Runs the server side of the handshake. */
final class InboundConnection extends Connection {
    private final ClusterFile cluster;
    private final NodeInfo self;
    private final Preamble preamble;
    private final boolean loopback;
    private final int localPort;
    private final byte[] nonce = Handshake.generateRandomBytes(Handshake.NONCE_BYTES);
    private Handshake.@Nullable Hello challenged;

    InboundConnection(TransportLoop loop, NodeInfo self, Channel channel, Preamble preamble) {
        super(loop);
        this.self = self;
        this.preamble = preamble;
        cluster = loop.getTransport().getCluster();
        loopback = ProtocolDetector.isLoopback(channel);
        localPort = ((InetSocketAddress) channel.localAddress()).getPort();
    }

    static String describeWrongToken(Role role) {
        return "the token is not that of role " + role;
    }

    void startHandshake(Channel channel) {
        attachChannel(
                channel,
                null,
                preamble.tls() ? loop.getTransport().getTlsContexts().getServerContext() : null);
        if (!preamble.tls()) {
            checkPreamble();
        }
    }

    @Override
    void onTlsEstablished() {
        checkPreamble();
    }

    private void checkPreamble() {
        if (preamble.version() != Preamble.VERSION) {
            rejectHandshake(
                    "wire format version " + preamble.version() + " is unknown; the node has version "
                            + Preamble.VERSION,
                    true);
        } else if (!preamble.tls() && !loopback) {
            rejectHandshake("a connection that is not on loopback must use TLS", true);
        }
    }

    @Override
    void onHandshake(Handshake message) {
        if (!isAuthenticated() && challenged == null && message instanceof Handshake.Hello hello) {
            answerHello(hello);
        } else if (!isAuthenticated() && challenged != null && message instanceof Handshake.Proof proof) {
            byte[] expected =
                    Handshake.computeProof(cluster.deriveToken(challenged.role()), "client", challenged, nonce);
            authenticatePeer(
                    challenged, MessageDigest.isEqual(expected, proof.mac()) ? Principal.of(challenged.role()) : null);
        } else {
            throw new MalformedDataException("unexpected " + message.getClass().getSimpleName());
        }
    }

    private void answerHello(Handshake.Hello hello) {
        String token = cluster.deriveToken(hello.role());
        if (!hello.clusterId().equals(cluster.clusterId())) {
            rejectHandshake("the node belongs to cluster " + cluster.clusterId(), true);
        } else if (hello.targetNodeId() != 0 && hello.targetNodeId() != self.id()) {
            rejectHandshake("the address belongs to another node", false);
        } else if (preamble.tls() && hello.role() == Role.DEVICE) {
            authenticatePeer(hello, new TokenSigner(cluster).identifyDevice(hello.token()));
        } else if (preamble.tls()) {
            authenticatePeer(hello, TokenSigner.areEqual(token, hello.token()) ? Principal.of(hello.role()) : null);
        } else if (hello.targetPort() != self.port() && hello.targetPort() != localPort) {
            rejectHandshake("the node advertises port " + self.port() + ", not " + hello.targetPort(), true);
        } else {
            challenged = hello;
            sendHandshake(new Handshake.Challenge(nonce, Handshake.computeProof(token, "server", hello, nonce)));
        }
    }

    private void authenticatePeer(Handshake.Hello hello, @Nullable Principal principal) {
        if (principal == null) {
            rejectHandshake(describeWrongToken(hello.role()), true);
            return;
        }
        RemotePeer peer = hello.role() == Role.NODE && hello.nodeId() != 0 && hello.targetNodeId() != 0
                ? loop.getNodePeer(hello.nodeId(), hello.loopIndex())
                : new RemotePeer(loop, principal, hello.role() == Role.NODE ? hello.nodeId() : 0, 0);
        sendFrame(HANDSHAKE_TYPE, Handshake.CODEC.encode(new Handshake.Accepted(self.id())));
        completeHandshake(peer);
        peer.attachConnection(this);
    }

    /** Leaves closing to the client or the handshake timeout: closing with unread input could reset the connection. */
    private void rejectHandshake(String reason, boolean permanent) {
        loop.getTransport().getStatistics().rejectedConnections().increment();
        discardInput();
        sendHandshake(new Handshake.Rejected(reason, permanent));
    }
}
