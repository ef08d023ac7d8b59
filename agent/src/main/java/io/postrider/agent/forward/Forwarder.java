package io.postrider.agent.forward;

import io.postrider.agent.spool.Spool;
import io.postrider.agent.spool.SpoolTable;
import io.postrider.agent.support.AgentLog;
import io.postrider.agent.support.AgentLoop;
import io.postrider.protocol.codec.ByteWriter;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Has the channels of all devices, and schedules their work. Only the loop may use it. */
public final class Forwarder {
    private static final long TICK_INTERVAL_MS = 100;
    private static final long CHECKPOINT_INTERVAL_MS = 500;

    /** A longer time without a tick means that the agent was frozen, or its machine suspended. */
    private static final long MAX_TICK_DELAY_MS = 1000;

    /** A turn may last as long as the loop's other work before it. So neither a backlog nor new messages starve the other. */
    private static final long MIN_TURN_NS = TimeUnit.MILLISECONDS.toNanos(3);

    private static final long MAX_TURN_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long LIVE_IDLE_TIMEOUT_MS = TimeUnit.MINUTES.toMillis(10);
    private static final long SPOOLED_IDLE_TIMEOUT_MS = TimeUnit.DAYS.toMillis(1);

    /** A silent channel with supplied times costs a promise per second, and clients with random ids leave many. */
    private static final int CROWDED_CHANNEL_COUNT = 4096;

    private static final long CROWDED_IDLE_TIMEOUT_MS = TimeUnit.MINUTES.toMillis(1);

    private static final long STALL_TIMEOUT_MS = TimeUnit.SECONDS.toMillis(10);
    private static final long STALL_REPORT_INTERVAL_MS = TimeUnit.MINUTES.toMillis(1);

    final AgentLoop loop;
    final AgentLog log;
    final Spool spool;
    final ClusterLink link;
    final SenderPool senders;
    final SpoolTable<ChannelState> states;
    final ByteWriter itemWriter = new ByteWriter();

    /** Whether a message is settled once it is in the spool. Its channel then supplies times. */
    final boolean givesReceipts;

    final AgentClock clock;

    private final SpoolTable<LastSequence> lastSequences;
    private final Set<Key> permanentKeys = new HashSet<>();
    private final Map<Key, SpooledChannel> channels = new HashMap<>();
    private final Map<String, Device> devices = new HashMap<>();
    private final ArrayDeque<SpooledChannel> readyChannels = new ArrayDeque<>();
    private boolean isTurnScheduled;
    private boolean isStopping;
    private boolean hasRefusedConnection;
    private long turnEndNs = System.nanoTime();
    private long lastTickMs;
    private long lastCheckpointMs;
    private long lastStallReportMs;

    private record Key(String sender, String mailbox) {
        String formatKey() {
            return sender + "\0" + mailbox;
        }
    }

    private record LastSequence(long sequence) {}

    public Forwarder(AgentLoop loop, AgentLog log, Spool spool, ClusterLink link, String site, boolean givesReceipts) {
        this.loop = loop;
        this.log = log;
        this.spool = spool;
        this.link = link;
        this.givesReceipts = givesReceipts;
        senders = new SenderPool(link, site);
        states = spool.openTable(SpoolTable.Id.CHANNELS, ChannelState.class);
        lastSequences = spool.openTable(SpoolTable.Id.LAST_SEQUENCES, LastSequence.class);
        states.copyEntries().values().forEach(this::addChannel);
        clock = new AgentClock(
                new SystemClocks(),
                spool.openTable(SpoolTable.Id.CLOCK, AgentClock.Heartbeat.class),
                channels.values().stream()
                        .mapToLong(SpooledChannel::findLatestTimeMs)
                        .max()
                        .orElse(0));
        lastTickMs = clock.readTimeMs();
        interruptChannels(clock.getLastHeartbeatMs(), lastTickMs);
        channels.values().forEach(channel -> channel.saveProgress(lastTickMs));
        saveHeartbeat();
        if (givesReceipts) {
            new ClockMonitor(this, clock).measureError();
        }
        loop.schedulePeriodically(TICK_INTERVAL_MS, this::runTick);
    }

    /** The result is valid until it {@linkplain SpooledChannel#isRemoved is removed}. */
    public SpooledChannel getChannel(String sender, String mailbox) {
        SpooledChannel channel = findChannel(sender, mailbox);
        if (channel == null) {
            long queueId = spool.createQueue().getId();
            LastSequence last = lastSequences.get(new Key(sender, mailbox).formatKey());
            long sequence = last == null ? 0 : last.sequence();
            channel = addChannel(
                    new ChannelState(queueId, sender, mailbox, givesReceipts, false, sequence, 0, readTimeMs(), 0, 0));
            channel.saveState();
            channel.saveProgress(readTimeMs());
        }
        return channel;
    }

    /** The result is valid while it has a channel, a connection or a wait, and otherwise until the next tick. */
    public Device getDevice(String sender) {
        return devices.computeIfAbsent(sender, _ -> new Device(this, sender));
    }

    /** Any device without a connection may be the one that the agent has refused. */
    public void recordRefusedConnection() {
        hasRefusedConnection = true;
    }

    /** Records that the agent accepts nothing from now on, and tells the mailboxes so. */
    public void beginStop() {
        isStopping = true;
        runTick();
    }

    /** Returns whether the cluster has all messages, and knows of the stop. */
    public boolean isDrained() {
        return channels.values().stream().allMatch(SpooledChannel::isDrained);
    }

    /** Keeps the last sequence of the pair after its idle channel is removed, so that a restore of the mailbox is still noticed. */
    public void keepLastSequence(String sender, String mailbox) {
        permanentKeys.add(new Key(sender, mailbox));
    }

    public @Nullable SpooledChannel findChannel(String sender, String mailbox) {
        return channels.get(new Key(sender, mailbox));
    }

    /** Returns the number of items that the cluster has not saved. */
    public long countBacklog() {
        return channels.values().stream().mapToLong(SpooledChannel::getBacklog).sum();
    }

    /** Records the progress of all channels, which frees their saved items. */
    public void writeCheckpoint() {
        lastCheckpointMs = readTimeMs();
        channels.values().forEach(channel -> channel.saveProgress(lastCheckpointMs));
        saveHeartbeat();
        spool.reclaimSpace();
    }

    long readTimeMs() {
        long nowMs = clock.readTimeMs();
        if (nowMs - lastTickMs > MAX_TICK_DELAY_MS) {
            interruptChannels(lastTickMs, nowMs);
            lastTickMs = nowMs;
        }
        return nowMs;
    }

    boolean isStopping() {
        return isStopping;
    }

    /** Time that the clock skips is no silence. */
    void correctClock(long errorMs) {
        long nowMs = readTimeMs();
        long skippedMs = clock.correctError(errorMs);
        if (skippedMs > 0) {
            lastTickMs += skippedMs;
            devices.values().forEach(device -> device.waits.addInterval(nowMs, nowMs + skippedMs));
        }
        saveHeartbeat();
    }

    long getIdleTimeoutMs() {
        return channels.size() > CROWDED_CHANNEL_COUNT
                ? CROWDED_IDLE_TIMEOUT_MS
                : givesReceipts ? SPOOLED_IDLE_TIMEOUT_MS : LIVE_IDLE_TIMEOUT_MS;
    }

    void removeChannel(String sender, String mailbox, long lastSequence) {
        Key key = new Key(sender, mailbox);
        channels.remove(key);
        if (permanentKeys.contains(key)) {
            lastSequences.put(key.formatKey(), new LastSequence(lastSequence));
        }
        if (--getDevice(sender).channelCount == 0) {
            senders.closeSender(sender);
        }
    }

    void addReadyChannel(SpooledChannel channel) {
        readyChannels.add(channel);
        if (!isTurnScheduled) {
            isTurnScheduled = true;
            loop.execute(this::runTurn);
        }
    }

    private SpooledChannel addChannel(ChannelState state) {
        Device device = getDevice(state.sender());
        device.channelCount++;
        SpooledChannel channel = new SpooledChannel(this, device, state);
        channels.put(new Key(state.sender(), state.mailbox()), channel);
        return channel;
    }

    private void saveHeartbeat() {
        if (!channels.isEmpty()) {
            clock.saveHeartbeat();
        }
    }

    private void interruptChannels(long sinceMs, long untilMs) {
        channels.values().forEach(channel -> channel.recordInterruption(sinceMs, untilMs));
    }

    private void runTurn() {
        long deadlineNs = System.nanoTime() + Math.clamp(System.nanoTime() - turnEndNs, MIN_TURN_NS, MAX_TURN_NS);
        while (!readyChannels.isEmpty() && System.nanoTime() < deadlineNs) {
            readyChannels.removeFirst().sendItems();
        }
        turnEndNs = System.nanoTime();
        isTurnScheduled = !readyChannels.isEmpty();
        if (isTurnScheduled) {
            var _ = loop.schedule(1, this::runTurn);
        }
    }

    private void runTick() {
        clock.runTick();
        long nowMs = readTimeMs();
        lastTickMs = nowMs;
        if (isStopping) {
            interruptChannels(nowMs, nowMs);
        } else if (hasRefusedConnection) {
            hasRefusedConnection = false;
            channels.forEach((key, channel) -> {
                if (!permanentKeys.contains(key) && !getDevice(key.sender()).isConnected()) {
                    channel.recordInterruption(nowMs, nowMs);
                }
            });
        }
        List.copyOf(channels.values()).forEach(channel -> channel.runTick(nowMs));
        if (!givesReceipts) {
            devices.values().forEach(device -> device.updateClientWait(nowMs));
        }
        devices.values().removeIf(Device::isUnused);
        if (nowMs - lastCheckpointMs >= CHECKPOINT_INTERVAL_MS) {
            writeCheckpoint();
            reportStall(nowMs);
        }
    }

    private void reportStall(long nowMs) {
        if (nowMs - lastStallReportMs >= STALL_REPORT_INTERVAL_MS) {
            channels.values().stream()
                    .filter(channel -> channel.measureStallMs(nowMs) > STALL_TIMEOUT_MS)
                    .findAny()
                    .ifPresent(channel -> {
                        lastStallReportMs = nowMs;
                        log.printLine(countBacklog() + " messages are waiting for the cluster; '" + channel.getMailbox()
                                + "' has saved none for " + channel.measureStallMs(nowMs) / 1000 + " s");
                    });
        }
    }
}
