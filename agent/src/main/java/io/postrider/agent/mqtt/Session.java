package io.postrider.agent.mqtt;

import io.postrider.agent.forward.SpooledChannel;
import io.postrider.protocol.rpc.DeviceAccess;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.runtime.DeviceToken;
import io.postrider.protocol.runtime.Principal;
import io.postrider.protocol.runtime.Role;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What MQTT remembers of a client id. A session with an expiry interval is in the spool. */
final class Session {
    static final long NEVER_EXPIRES = 0xFFFF_FFFFL;
    private static final int MAX_PACKET_ID = 65_535;

    private final MqttServer server;
    private final String clientId;
    private final Map<Integer, Reception> receptions = new HashMap<>();
    private final Map<String, Feed> feedsByTopic = new LinkedHashMap<>();
    private State state;
    private @Nullable Connection connection;
    private @Nullable Will will;
    private long disconnectedAtNs = System.nanoTime();
    private int lastPacketId = ThreadLocalRandom.current().nextInt(MAX_PACKET_ID);

    /** {@code owner} is the name of the token that has used the session last. */
    record State(String sender, String owner, long expirySeconds) {}

    /** A QoS 2 publication that its client has not released. It is stored in the same frame as its message. */
    record ReceivedPacket(String clientId, int packetId, int contentHash, String mailbox, long channelId, long index) {}

    /** It is in the spool while its delay runs. */
    record Will(DeviceToken token, String topic, byte[] payload, String contentType, long delaySeconds) {}

    private record Reception(int contentHash, CompletableFuture<@Nullable Failure> settlement) {}

    Session(MqttServer server, String clientId, State state) {
        this.server = server;
        this.clientId = clientId;
        this.state = state;
    }

    String getClientId() {
        return clientId;
    }

    String getSender() {
        return state.sender();
    }

    String getOwner() {
        return state.owner();
    }

    boolean isPersistent() {
        return state.expirySeconds() > 0;
    }

    @Nullable
    Connection getConnection() {
        return connection;
    }

    /** A replacement token may lack the scope of the session's subscriptions. */
    boolean mayResume(Principal principal) {
        return feedsByTopic.values().stream()
                .allMatch(feed -> DeviceAccess.checkSubscribe(principal, feed.getMailbox()) == null);
    }

    void updateState(String owner, long expirySeconds) {
        State newState = new State(state.sender(), owner, expirySeconds);
        if (!newState.equals(state)) {
            state = newState;
            if (isPersistent()) {
                server.sessions.sessionStates.put(clientId, state);
            } else {
                server.sessions.sessionStates.remove(clientId);
            }
        }
    }

    /** Replaces the will of an earlier connection, whose delay has not passed. */
    void attachConnection(Connection newConnection, @Nullable Will newWill) {
        connection = newConnection;
        will = newWill;
        server.sessions.pendingWills.remove(clientId);
    }

    void detachConnection(boolean publishesWill) {
        connection = null;
        disconnectedAtNs = System.nanoTime();
        will = publishesWill ? will : null;
        feedsByTopic.values().forEach(Feed::detachConnection);
        runTick();
        if (will != null) {
            server.sessions.pendingWills.put(clientId, will);
        }
    }

    void restoreWill(Will pendingWill) {
        will = pendingWill;
    }

    void discardWill(DeviceToken revokedToken) {
        if (will != null && will.token().equals(revokedToken)) {
            will = null;
            server.sessions.pendingWills.remove(clientId);
        }
    }

    void runTick() {
        if (connection == null) {
            long absentSeconds = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - disconnectedAtNs);
            if (absentSeconds >= state.expirySeconds()) {
                endSession();
            } else if (will != null && absentSeconds >= will.delaySeconds()) {
                publishWill();
            }
        }
    }

    void endSession() {
        publishWill();
        List.copyOf(receptions.keySet()).forEach(this::releasePacket);
        List.copyOf(feedsByTopic.keySet()).forEach(this::removeFeed);
        updateState(state.owner(), 0);
        server.sessions.removeSession(this);
    }

    /** Returns the outcome of the publication that a QoS 2 packet repeats, or null. Other content means that the client has lost its state. */
    @Nullable
    CompletableFuture<@Nullable Failure> findSettlement(int packetId, int contentHash) {
        Reception reception = receptions.get(packetId);
        return reception != null && reception.contentHash() == contentHash ? reception.settlement() : null;
    }

    CompletableFuture<@Nullable Failure> holdPacket(int packetId, int contentHash, Publisher.Appended message) {
        SpooledChannel channel = message.channel();
        ReceivedPacket packet = new ReceivedPacket(
                clientId, packetId, contentHash, channel.getMailbox(), channel.getId(), message.index());
        if (isPersistent()) {
            server.sessions.receivedPackets.put(getPacketKey(packetId), packet);
        }
        return restorePacket(packet, channel);
    }

    /** A channel that no longer exists has delivered the message, since a refusal would have released the packet. */
    CompletableFuture<@Nullable Failure> restorePacket(ReceivedPacket packet, @Nullable SpooledChannel channel) {
        Reception reception = new Reception(packet.contentHash(), new CompletableFuture<>());
        receptions.put(packet.packetId(), reception);
        if (channel == null || channel.getId() != packet.channelId()) {
            reception.settlement().complete(null);
        } else {
            channel.awaitSettlement(packet.index(), refusal -> {
                if (refusal != null && receptions.get(packet.packetId()) == reception) {
                    releasePacket(packet.packetId());
                }
                reception.settlement().complete(refusal);
            });
        }
        return reception.settlement();
    }

    /** Returns whether the packet was held. */
    boolean releasePacket(int packetId) {
        server.sessions.receivedPackets.remove(getPacketKey(packetId));
        return receptions.remove(packetId) != null;
    }

    /** Calls {@code onOpened} once, with null or the reason for which the subscription has ended. */
    void addFeed(
            String topic, String mailbox, int qos, boolean skipsOwnMessages, Consumer<@Nullable Failure> onOpened) {
        Feed.State initial = Feed.State.create(clientId, topic, mailbox);
        Feed feed = server.sessions.feeds.computeIfAbsent(initial.getKey(), _ -> new Feed(server, initial));
        Feed previous = feedsByTopic.put(topic, feed);
        if (previous != null && previous != feed) {
            previous.endFeed();
        }
        feed.startFeed(this, qos, skipsOwnMessages, onOpened);
    }

    void restoreFeed(Feed feed) {
        feedsByTopic.put(feed.getTopic(), feed);
        feed.setSession(this);
    }

    /** Returns whether the session had subscribed to {@code topic}. */
    boolean removeFeed(String topic) {
        Feed feed = feedsByTopic.remove(topic);
        if (feed != null) {
            feed.endFeed();
        }
        return feed != null;
    }

    void advanceFeeds() {
        if (!feedsByTopic.isEmpty()) {
            listFeeds().forEach(Feed::advance);
        }
    }

    Collection<Feed> listFeeds() {
        return List.copyOf(feedsByTopic.values());
    }

    @Nullable
    Feed findFeed(int packetId) {
        return feedsByTopic.values().stream()
                .filter(feed -> feed.getPacketId() == packetId)
                .findFirst()
                .orElse(null);
    }

    int allocatePacketId() {
        do {
            lastPacketId = lastPacketId % MAX_PACKET_ID + 1;
        } while (findFeed(lastPacketId) != null);
        return lastPacketId;
    }

    private String getPacketKey(int packetId) {
        return packetId + " " + clientId;
    }

    private void publishWill() {
        Will published = will;
        will = null;
        if (published != null) {
            server.sessions.pendingWills.remove(clientId);
            Publisher.Origin origin = new Publisher.Origin(getSender(), new Principal(Role.DEVICE, published.token()));
            SpooledChannel.SettlementListener listener = refusal -> {
                if (refusal != null) {
                    server.log.printLine("refused the will of client '" + clientId + "' to topic '" + published.topic()
                            + "': " + refusal.code() + ": " + refusal.message());
                }
            };
            switch (server.publisher.appendPublication(
                    origin, published.topic(), published.payload(), published.contentType())) {
                case Publisher.Appended message -> message.channel().awaitSettlement(message.index(), listener);
                case Publisher.Refused refused -> listener.onSettled(refused.failure());
            }
        }
    }
}
