package io.postrider.agent.mqtt;

import io.postrider.agent.forward.Forwarder;
import io.postrider.agent.spool.SpoolTable;
import io.postrider.protocol.runtime.DeviceToken;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The MQTT sessions, and their tables in the spool. */
final class SessionTable {
    final SpoolTable<Session.State> sessionStates;
    final SpoolTable<Session.ReceivedPacket> receivedPackets;
    final SpoolTable<Feed.State> feedStates;
    final SpoolTable<Session.Will> pendingWills;

    /** Includes the feeds of ended sessions, until their subscriptions are deleted. */
    final Map<String, Feed> feeds = new HashMap<>();

    private final MqttServer server;
    private final String anonymousSender;
    private final Map<String, Session> sessions = new HashMap<>();

    SessionTable(MqttServer server, String anonymousSender) {
        this.server = server;
        this.anonymousSender = anonymousSender;
        sessionStates = server.spool.openTable(SpoolTable.Id.SESSIONS, Session.State.class);
        receivedPackets = server.spool.openTable(SpoolTable.Id.RECEIVED_PACKETS, Session.ReceivedPacket.class);
        feedStates = server.spool.openTable(SpoolTable.Id.SUBSCRIPTIONS, Feed.State.class);
        pendingWills = server.spool.openTable(SpoolTable.Id.WILLS, Session.Will.class);
    }

    /** The expiry interval of each session, and the delay of its will, start again. */
    void restoreSessions(Forwarder forwarder) {
        sessionStates
                .copyEntries()
                .forEach((clientId, state) -> sessions.put(clientId, new Session(server, clientId, state)));
        pendingWills
                .copyEntries()
                .forEach((clientId, will) ->
                        Objects.requireNonNull(sessions.get(clientId)).restoreWill(will));
        receivedPackets.copyEntries().forEach((key, packet) -> {
            Session session = sessions.get(packet.clientId());
            if (session == null) {
                receivedPackets.remove(key);
            } else {
                var _ = session.restorePacket(packet, forwarder.findChannel(session.getSender(), packet.mailbox()));
            }
        });
        feedStates.copyEntries().forEach((key, state) -> {
            Feed feed = new Feed(server, state);
            feeds.put(key, feed);
            Session session = state.isActive() ? sessions.get(state.clientId()) : null;
            if (session == null) {
                feed.endFeed();
            } else {
                session.restoreFeed(feed);
            }
        });
    }

    @Nullable
    Session findSession(String clientId) {
        return sessions.get(clientId);
    }

    /** Clients without an id of their own share one sender, since a mailbox keeps each sender's name until it is deleted. */
    Session createSession(String clientId, boolean isAnonymous) {
        Session session =
                new Session(server, clientId, new Session.State(isAnonymous ? anonymousSender : clientId, "", 0));
        sessions.put(clientId, session);
        return session;
    }

    void removeSession(Session session) {
        sessions.remove(session.getClientId(), session);
    }

    void discardWills(DeviceToken revokedToken) {
        sessions.values().forEach(session -> session.discardWill(revokedToken));
    }

    void runTick() {
        List.copyOf(sessions.values()).forEach(Session::runTick);
        List.copyOf(feeds.values()).forEach(Feed::retryCalls);
    }
}
