package io.postrider.routing.sending;

import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.model.SenderIdentity;
import io.postrider.protocol.rpc.ClientId;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.CancellableSlot;
import io.postrider.routing.ClusterAccess;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One instance of a sender and its channels.
 *
 * <p>A named instance is fenced as a whole: at once when this event loop opens a newer one, and otherwise when any
 * mailbox reports a newer generation.
 */
public final class SenderSession {
    private static final int MAX_QUERIED_CHANNEL_COUNT = 1 << 18;

    private final SendContext context;
    private final SenderIdentity identity;
    /** Its channels share the instance, which a batch then encodes once. */
    private Operation.OpenChannel openOperation;

    private final Set<SendChannel> channels = new LinkedHashSet<>();

    /** The channels that {@link #getLastSequence} has opened, by mailbox. One that is dropped here expires when idle. */
    private final LinkedHashMap<String, ChannelRelease.ClosableChannel> queriedChannels = new LinkedHashMap<>();

    /** The waits of {@link #getLastSequence} by mailbox, which the first message of its channel reports. */
    private final Map<String, OpeningBlock> openingBlocks = new HashMap<>(0);

    private volatile boolean fenced;

    private record OpeningBlock(long startMs, long endMs) {
        OpeningBlock append(OpeningBlock later) {
            return new OpeningBlock(
                    later.startMs - (Math.min(endMs, later.startMs) - Math.min(startMs, later.startMs)), later.endMs);
        }
    }

    private SenderSession(SendContext context, SenderIdentity identity) {
        this.context = context;
        this.identity = identity;
        openOperation = new Operation.OpenChannel(identity);
    }

    /** Creates an unnamed sender, which needs no request. */
    public static SenderSession createUnnamed(SendContext context, String site) {
        context.topology.declareSite(site);
        long generation = context.loop.getRandom().nextLong(1, Long.MAX_VALUE);
        String name = "sender-" + HexFormat.of().toHexDigits(generation);
        return new SenderSession(context, new SenderIdentity(SenderIdentity.Kind.UNNAMED, name, generation, site));
    }

    /** Opens a sender. A named one first gets its generation. */
    public static Cancellable open(
            SendContext context,
            @Nullable String name,
            String site,
            Consumer<SenderSession> callback,
            Consumer<Failure> onRefused) {
        if (name == null) {
            return context.loop.schedule(0, TimeUnit.MILLISECONDS, () -> callback.accept(createUnnamed(context, site)));
        }
        context.topology.declareSite(site);
        return context.locator
                .getDirectory()
                .allocateGeneration(
                        name,
                        generation -> {
                            SenderSession session = new SenderSession(
                                    context, new SenderIdentity(SenderIdentity.Kind.NAMED, name, generation, site));
                            session.fenceOlderInstance();
                            callback.accept(session);
                        },
                        onRefused);
    }

    public SenderIdentity getIdentity() {
        return identity;
    }

    /** Any thread may call this. */
    public boolean isFenced() {
        return fenced;
    }

    public Failure createFencedFailure() {
        return new Failure(
                ErrorCode.SENDER_FENCED, "sender '" + getIdentity().name() + "' was fenced by a newer instance");
    }

    /**
     * Opens the channel to {@code mailbox}, which takes messages at once. A session must have at most one live channel
     * per mailbox, since they would share their sequence numbers.
     */
    public SendChannel openChannel(String mailbox, ClusterAccess.ChannelListener listener) {
        SendChannel channel = SendChannel.open(context, this, mailbox, listener);
        channels.add(channel);
        OpeningBlock block = openingBlocks.remove(mailbox);
        if (block != null) {
            channel.clock.addOpeningBlock(block.startMs(), block.endMs());
        }
        if (fenced) {
            channel.cancel();
            context.loop.execute(() -> listener.onFailed(createFencedFailure(), false));
        }
        return channel;
    }

    /**
     * Reports the {@code ChannelState} that {@code mailbox} has for this sender. For a named sender this fences earlier
     * instances there, so that none of their messages can be saved after the result.
     */
    public Cancellable getLastSequence(String mailbox, ClusterAccess.OperationCallback callback) {
        if (fenced) {
            return context.loop.schedule(0, TimeUnit.MILLISECONDS, () -> callback.onResult(0, createFencedFailure()));
        }
        if (!isNamed()) {
            return queryChannel(mailbox, new Operation.GetChannel(getIdentity()), callback);
        }
        long blockStartMs = context.loop.getMonotonicMs() + context.clock.getThresholdMs();
        return openQueriedChannel(mailbox, (mailboxId, result) -> {
            if (context.loop.getMonotonicMs() > blockStartMs && openingBlocks.size() < MAX_QUERIED_CHANNEL_COUNT) {
                openingBlocks.merge(
                        mailbox, new OpeningBlock(blockStartMs, context.loop.getMonotonicMs()), OpeningBlock::append);
            }
            callback.onResult(mailboxId, result);
        });
    }

    /** The channel is open from now on, so timers must be able to ask its client. */
    private Cancellable openQueriedChannel(String mailbox, ClusterAccess.OperationCallback callback) {
        ClientId client = findClientId(mailbox);
        if (client != null) {
            return queryChannel(mailbox, getOpenOperation(client), callback);
        }
        CancellableSlot step = new CancellableSlot();
        step.setStep(context.locator.lookUpOrCreate(mailbox, identity.site(), result -> {
            MailboxLocation location = result.location();
            Operation operation = location == null
                    ? openOperation
                    : getOpenOperation(context.reporter.getOrCreateId(location.shardId(), identity.site()));
            step.setStep(queryChannel(mailbox, operation, callback));
        }));
        return step;
    }

    /** Returns null if the client has no id yet, and the shard of {@code mailbox}, which would determine it, is not cached. */
    @Nullable
    ClientId findClientId(String mailbox) {
        MailboxLocation cached = context.locator.getCachedLocation(mailbox);
        return cached == null
                ? context.reporter.getId()
                : context.reporter.getOrCreateId(cached.shardId(), identity.site());
    }

    private Cancellable queryChannel(String mailbox, Operation operation, ClusterAccess.OperationCallback callback) {
        return context.operations.executeByName(mailbox, 0, RequestId.NONE, operation, (mailboxId, result) -> {
            if (isNamed() && result instanceof OperationResult.ChannelState state) {
                addQueriedChannel(mailbox, mailboxId, state.channelId());
            }
            callback.onResult(mailboxId, result);
        });
    }

    /** Reports the {@code SavedDigest} that {@code mailbox} has for this sender. */
    public Cancellable getSavedDigest(String mailbox, ClusterAccess.OperationCallback callback) {
        Operation operation = new Operation.GetChannel(getIdentity(), true);
        return context.operations.executeByName(mailbox, 0, RequestId.NONE, operation, callback);
    }

    private void addQueriedChannel(String mailbox, long mailboxId, int channelId) {
        queriedChannels.putLast(
                mailbox,
                onClosed -> context.operations.executeByName(
                        mailbox,
                        mailboxId,
                        RequestId.NONE,
                        new Operation.CloseChannel(channelId),
                        (_, _) -> onClosed.run()));
        if (queriedChannels.size() > MAX_QUERIED_CHANNEL_COUNT) {
            queriedChannels.pollFirstEntry();
        }
    }

    /** Discards unacknowledged messages, and releases the channels of an unnamed sender or the name of an operator's. */
    public Cancellable close(Runnable onClosed) {
        context.namedSessions.remove(getIdentity().name(), this);
        List<ChannelRelease.ClosableChannel> openChannels = new ArrayList<>(channels);
        openChannels.addAll(queriedChannels.values());
        queriedChannels.clear();
        return new ChannelRelease(context.loop, openChannels, onClosed);
    }

    Operation.OpenChannel getOpenOperation(ClientId client) {
        if (openOperation.client() == null) {
            openOperation = new Operation.OpenChannel(identity, client);
        }
        return openOperation;
    }

    void removeChannel(SendChannel channel) {
        channels.remove(channel);
    }

    void fenceChannels() {
        if (!fenced) {
            fenced = true;
            context.namedSessions.remove(getIdentity().name(), this);
            Failure failure = createFencedFailure();
            List.copyOf(channels).forEach(channel -> channel.failChannel(failure));
        }
    }

    private boolean isNamed() {
        return getIdentity().kind() == SenderIdentity.Kind.NAMED;
    }

    private void fenceOlderInstance() {
        SenderSession other = context.namedSessions.get(getIdentity().name());
        if (other != null && other.getIdentity().fencesInstance(getIdentity())) {
            fenceChannels();
            return;
        }
        context.namedSessions.put(getIdentity().name(), this);
        if (other != null) {
            other.fenceChannels();
        }
    }
}
