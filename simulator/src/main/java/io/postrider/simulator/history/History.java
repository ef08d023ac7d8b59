package io.postrider.simulator.history;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.client.EncodedValue;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.codec.ByteReader;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.DeadLetter;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.engine.ReceivedMessage;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.environment.Property;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.environment.SimulatedProcess;
import io.postrider.simulator.environment.Violation;
import io.postrider.simulator.harness.ClusterObserver;
import io.postrider.simulator.harness.ObservedReplica;
import io.postrider.simulator.harness.SimulatedClient;
import io.postrider.simulator.harness.SimulatedCluster;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What clients and handlers sent, and what the cluster committed. */
public final class History {
    public final List<SentMessage> messages = new ArrayList<>();
    private final Map<SimulatedProcess, ClientWaits> waitsByClient = new HashMap<>();
    private final List<Long> sendTimesMs = new ArrayList<>();
    public final List<SenderHistory> senders = new ArrayList<>();
    public final Map<Long, MailboxHistory> mailboxes = new LinkedHashMap<>();

    /** The names that may have had a template. */
    public final Set<String> templateNames = new HashSet<>();

    /** The group names for which a call or a committed effect has requested a forced detach. */
    public final Set<String> forcedDetachNames = new HashSet<>();

    final Scheduler scheduler;
    final HandlerRuntime handlers;

    private final Map<Integer, ShadowShard> shadows = new TreeMap<>();
    private final Int2ObjectOpenHashMap<GroupHistory> groupsByCommittedRun = new Int2ObjectOpenHashMap<>();
    private final List<HistoryListener> listeners = new ArrayList<>();

    public History(SimulatedCluster cluster) {
        scheduler = cluster.getScheduler();
        handlers = cluster.getHandlers();
        cluster.addObserver(new ClusterObserver() {
            @Override
            public void onEntryCommitted(ObservedReplica replica, long index, long term, Slice entry) {
                if (ShardIds.isDataShard(replica.getShardId())) {
                    getShadow(replica.getShardId()).applyEntry(index, term, entry);
                }
            }
        });
    }

    public void addListener(HistoryListener listener) {
        listeners.add(listener);
    }

    void publish(Consumer<HistoryListener> fact) {
        for (int index = 0; index < listeners.size(); index++) {
            fact.accept(listeners.get(index));
        }
    }

    public long getNowMs() {
        return scheduler.getNowMs();
    }

    public ShadowShard getShadow(int shardId) {
        return shadows.computeIfAbsent(shardId, _ -> new ShadowShard(this, shardId));
    }

    public Collection<ShadowShard> getShadows() {
        return shadows.values();
    }

    /** Begins to open a sender, named unless {@code name} is null. */
    public SenderHistory openSender(SimulatedClient client, @Nullable String name) {
        senders.add(new SenderHistory(this, client, name));
        return senders.getLast();
    }

    /** Makes {@code run} send a new message. */
    public SentMessage emitMessage(Run run, String mailbox, int paddingBytes) {
        SentMessage message = createMessage(mailbox, paddingBytes, null, run);
        run.emitEffect(new Effect.Send(mailbox, message.body.clone()));
        return message;
    }

    SentMessage createMessage(String mailbox, int paddingBytes, @Nullable SendStream stream, @Nullable Run origin) {
        sendTimesMs.add(getNowMs());
        messages.add(new SentMessage(messages.size(), mailbox, paddingBytes, stream, origin));
        return messages.getLast();
    }

    void setSendTimeMs(SentMessage message, long timeMs) {
        sendTimesMs.set(message.id, timeMs);
    }

    ClientWaits getWaits(SimulatedClient client) {
        return waitsByClient.computeIfAbsent(client.process(), _ -> new ClientWaits(scheduler, client));
    }

    public long getSendTimeMs(SentMessage message) {
        return sendTimesMs.get(message.id);
    }

    /** Returns the message that has exactly this body. */
    public SentMessage identifyMessage(byte[] body) {
        int id = SentMessage.readId(body);
        if (id < 0 || id >= messages.size() || !Arrays.equals(messages.get(id).body, body)) {
            throw new Violation(
                    Property.P1, "nobody sent the body " + HexFormat.of().formatHex(body));
        }
        return messages.get(id);
    }

    /** Returns the message of a dead letter that has one. */
    public SentMessage identifyMessage(DeadLetter letter) {
        ByteReader record = new ByteReader(Objects.requireNonNull(letter.record()));
        return identifyMessage(
                ReceivedMessage.readMessage(record, letter.error().offset()).body());
    }

    /** Returns the mailbox that has {@code name} now. */
    public @Nullable MailboxHistory findMailbox(String name) {
        for (MailboxHistory mailbox : mailboxes.values()) {
            if (mailbox.phase != MailboxHistory.Phase.DELETED && mailbox.name.equals(name)) {
                return mailbox;
            }
        }
        return null;
    }

    /** Returns the mailbox that a call which starts now must find under {@code name}, unless it is deleted meanwhile. */
    public @Nullable MailboxHistory findConfirmedMailbox(String name) {
        MailboxHistory mailbox = findMailbox(name);
        return mailbox != null && mailbox.confirmed ? mailbox : null;
    }

    public Run findProducer(EncodedValue briefcase) {
        return handlers.findProducer(briefcase.bytes().copyBytes());
    }

    /** Returns null if {@code run} is not committed. */
    public @Nullable GroupHistory findCommittingGroup(Run run) {
        return groupsByCommittedRun.get(run.getId());
    }

    void recordCommit(GroupHistory group, Run run) {
        groupsByCommittedRun.put(run.getId(), group);
        for (Effect effect : run.getEffects()) {
            if (effect instanceof Effect.DetachGroup detach && detach.force()) {
                forcedDetachNames.add(detach.group());
            }
        }
        publish(listener -> listener.onRunCommitted(group, run));
        group.runs.add(run);
    }
}
