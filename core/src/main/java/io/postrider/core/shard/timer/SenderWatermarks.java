package io.postrider.core.shard.timer;

import io.postrider.core.mailbox.Channel;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.shard.term.ShardClock;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.protocol.rpc.ChannelKey;
import io.postrider.protocol.rpc.ClientId;
import io.postrider.protocol.rpc.DataRequest;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Asks the clients of a mailbox for the last sequences that they have sent, and waits until it has accepted those. */
final class SenderWatermarks extends WatermarkSource {
    // These bound the cost of a mailbox with many senders and frequent timers.
    private static final int CHANNELS_PER_MS = 50;
    private static final int CLIENTS_PER_MS = 2;

    private static final int MIN_CHECK_INTERVAL_MS = 4;

    private final ClientQueryBatcher queries;
    private final boolean servesDownstream;

    SenderWatermarks(
            Leadership leadership,
            SilenceGate gate,
            Consumer<Mailbox> listener,
            boolean servesDownstream,
            ClientQueryBatcher queries) {
        super(leadership, gate, listener, servesDownstream ? ShardClock.TOLERATED_DELAY_MS : 0);
        this.servesDownstream = servesDownstream;
        this.queries = queries;
    }

    @Override
    boolean startQueries(Mailbox mailbox, Round round) {
        int lastChannelId = mailbox.lastChannelId;
        int clientCount = queryChannels(round, 0, () -> {
            // A channel that has opened during a slow round can have older messages than the round.
            if (!round.isOpen()
                    || mailbox.lastChannelId == lastChannelId
                    || queryChannels(round, lastChannelId, round::finishRound) == 0) {
                round.finishRound();
            }
        });
        round.intervalMs = mailbox.channels.asList().size() / CHANNELS_PER_MS + clientCount / CLIENTS_PER_MS;
        return clientCount > 0;
    }

    /** Awaits the channels with ids above {@code afterChannelId}, and returns the number of their clients. */
    private int queryChannels(Round round, int afterChannelId, Runnable onComplete) {
        Set<ClientId> clients = new HashSet<>();
        for (Channel channel : round.mailbox.channels.asList()) {
            ClientId client = channel.getLiveClient();
            round.addUncertainty(channel.getUncertainty());
            if (client != null && channel.id > afterChannelId && round.needsQuery(channel)) {
                clients.add(client);
                round.openQueryCount++;
                new ChannelWait(round, new ChannelKey(round.mailbox.id, channel.id), client, onComplete)
                        .querySequence(true);
            }
        }
        return clients.size();
    }

    private final class ChannelWait {
        private final Round round;
        private final ChannelKey key;
        private final ClientId client;
        /** Runs when the round has no open query left. */
        private final Runnable onComplete;

        private long targetSequence = Long.MAX_VALUE;

        /** The time for which the client has answered but not delivered, although this shard was not delayed. */
        private long stalledMs;

        private boolean awaitsAnswer;

        ChannelWait(Round round, ChannelKey key, ClientId client, Runnable onComplete) {
            this.onComplete = onComplete;
            this.round = round;
            this.key = key;
            this.client = client;
        }

        void querySequence(boolean isFirst) {
            awaitsAnswer = true;
            queries.querySequence(client, key, (uncertainty, sequence) -> {
                awaitsAnswer = false;
                Channel channel = findChannel();
                // The uncertainty of a gateway ends by itself, so later rounds ask again.
                boolean isTemporary = client.isGateway() && uncertainty == Uncertainty.CLIENT_TIMEOUT;
                if (channel != null
                        && sequence == ClientQueryBatcher.CLIENT_GONE
                        && client.equals(channel.client)
                        && !isTemporary) {
                    channel.ignoreClient(uncertainty);
                }
                // A channel that has closed meanwhile has nothing more to deliver.
                if (channel != null && !channel.closed) {
                    round.addUncertainty(uncertainty);
                }
                if (sequence == DataRequest.SequenceAnswer.BLOCKED) {
                    onClientBlocked();
                } else if (sequence >= DataRequest.SequenceAnswer.DEFERRED
                        && sequence < DataRequest.SequenceAnswer.OPEN) {
                    onClientDeferred(sequence);
                } else {
                    targetSequence = Math.min(targetSequence, sequence);
                }
                if (isFirst) {
                    checkSequence(MIN_CHECK_INTERVAL_MS);
                }
            });
        }

        private void onClientDeferred(long answer) {
            // An earlier answer with a sequence already covers this round.
            if (targetSequence < DataRequest.SequenceAnswer.OPEN) {
                return;
            }
            boolean isUncertain = answer >= DataRequest.SequenceAnswer.UNCERTAIN;
            long waitMs =
                    answer - (isUncertain ? DataRequest.SequenceAnswer.UNCERTAIN : DataRequest.SequenceAnswer.DEFERRED);
            if (round.tryLimitWatermark(leadership.clock.getNowMs() - waitMs + ShardClock.TOLERATED_DELAY_MS)) {
                targetSequence = 0;
                round.addUncertainty(isUncertain ? Uncertainty.BLOCKED_CLIENT : Uncertainty.NONE);
            } else {
                targetSequence = DataRequest.SequenceAnswer.OPEN;
            }
        }

        /** A longer wait could hide the silences of other senders, which a relay cannot rule out for the mailboxes downstream. */
        private void onClientBlocked() {
            boolean isOnlyClient = !servesDownstream
                    && round.mailbox.channels.asList().stream()
                            .allMatch(channel -> channel.closed || client.equals(channel.client));
            if (isOnlyClient) {
                targetSequence = Math.min(targetSequence, DataRequest.SequenceAnswer.OPEN);
            } else if (targetSequence >= DataRequest.SequenceAnswer.OPEN) {
                targetSequence = 0;
                round.addUncertainty(Uncertainty.BLOCKED_CLIENT);
            }
        }

        /** The client may be gone or have discarded the messages, so it is asked again. That can be slow, and the checks go on. */
        private void checkSequence(long intervalMs) {
            Channel channel = findChannel();
            if (channel != null && stalledMs > TimerDriver.MAX_OUTAGE_MS) {
                round.addUncertainty(Uncertainty.OUTAGE);
                if (client.equals(channel.client)) {
                    channel.ignoreClient(Uncertainty.OUTAGE);
                }
            }
            if (channel == null
                    || channel.getLastSequence() >= targetSequence
                    || stalledMs > TimerDriver.MAX_OUTAGE_MS
                    || !round.isOpen()
                    || !round.needsQuery(channel)) {
                if (--round.openQueryCount == 0) {
                    onComplete.run();
                }
            } else {
                if ((intervalMs == TimerDriver.RETRY_DELAY_MS || targetSequence >= DataRequest.SequenceAnswer.OPEN)
                        && !awaitsAnswer) {
                    querySequence(false);
                }
                stalledMs = leadership.clock.isDelayed() ? 0 : stalledMs + intervalMs;
                leadership.schedule(
                        intervalMs, () -> checkSequence(Math.min(2 * intervalMs, TimerDriver.RETRY_DELAY_MS)));
            }
        }

        private @Nullable Channel findChannel() {
            return round.mailbox.channels.findById(key.channelId());
        }
    }
}
