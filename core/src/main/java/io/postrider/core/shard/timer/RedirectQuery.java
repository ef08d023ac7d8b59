package io.postrider.core.shard.timer;

import io.postrider.core.mailbox.Channel;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.PreviousShard;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.shard.term.ShardClock;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;

/** Asks the previous shards of a mailbox whether they have delayed a sender, or redirected one that has yet to arrive. */
final class RedirectQuery extends WatermarkQuery {
    private static final Operation LIST_REDIRECTS = new Operation.ListRedirects();

    private final Mailbox mailbox;
    private int unansweredCount;
    private long delayMs;

    RedirectQuery(Leadership leadership, Mailbox mailbox) {
        super(leadership);
        this.mailbox = mailbox;
    }

    @Override
    void sendRequests() {
        long startMs = leadership.clock.getNowMs();
        unansweredCount = mailbox.previousShards.size();
        for (PreviousShard shard : mailbox.previousShards) {
            MailboxLocation location = new MailboxLocation(mailbox.id, shard.shardId(), MailboxLocation.PINNED_EPOCH);
            steps.add(leadership.track(complete -> leadership
                    .context
                    .cluster()
                    .executeAt(
                            mailbox.name,
                            location,
                            LIST_REDIRECTS,
                            (_, result) -> complete.accept(() -> onResult(startMs, result)))));
        }
    }

    private void onResult(long startMs, OperationResult result) {
        if (result instanceof OperationResult.Redirects answer) {
            delayMs = Math.max(delayMs, answer.delayMs());
            for (OperationResult.Redirect redirect : answer.redirects()) {
                Channel channel = mailbox.channels.findById(redirect.channelId());
                if (channel != null && channel.getLastSequence() < redirect.sequence()) {
                    delayMs = Math.max(delayMs, redirect.ageMs());
                }
            }
        }
        if (--unansweredCount == 0) {
            publishWatermark(startMs - delayMs, delayMs >= ShardClock.TOLERATED_DELAY_MS ? RETRY_DELAY_MS : 0);
        }
    }
}
