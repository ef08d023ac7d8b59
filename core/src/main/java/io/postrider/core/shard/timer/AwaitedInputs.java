package io.postrider.core.shard.timer;

import io.postrider.core.mailbox.Channel;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.timer.state.HandOver;
import io.postrider.protocol.rpc.OperationResult;
import org.jspecify.annotations.Nullable;

/** Names the root of a wait for the status. Each relay passes on the text of its slowest input. */
final class AwaitedInputs {
    /** A shorter wait is never reported, and costs no text. */
    static final int MIN_LAG_MS = 3000;

    private AwaitedInputs() {}

    /** {@code handOver} is null unless it is slower than {@code channel}. */
    static @Nullable String describeInput(Mailbox mailbox, @Nullable Channel channel, @Nullable HandOver handOver) {
        if (handOver != null) {
            return "sender '" + handOver.successor() + "', the successor of a hand-over in mailbox '" + mailbox.name
                    + "'";
        }
        if (channel == null) {
            return null;
        }
        String name = channel.sender.identity().name();
        if (channel.isLink()) {
            OperationResult.Promised answer = channel.progress == null ? null : channel.progress.answer;
            return answer == null || answer.awaitedInput().isEmpty()
                    ? "the messages of mailbox '" + name + "'"
                    : answer.awaitedInput();
        }
        return channel.hasSuppliedTimes()
                ? "sender '" + name + "', whose last sentAtMs or promise in mailbox '" + mailbox.name + "' is "
                        + channel.getLastStampMs()
                : "the messages of a client, sender '" + name + "', to mailbox '" + mailbox.name + "'";
    }
}
