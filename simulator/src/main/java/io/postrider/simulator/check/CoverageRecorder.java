package io.postrider.simulator.check;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.state.Command;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.DeadLetter;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.rpc.ResponseFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.environment.Endpoint;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.environment.SimulatedNetwork;
import io.postrider.simulator.harness.Coverage;
import io.postrider.simulator.history.GroupHistory;
import io.postrider.simulator.history.HistoryListener;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SentMessage;

/** Counts the kinds of facts in a history and of refusals on the network, and traces requests and responses. */
record CoverageRecorder(Scheduler scheduler, Coverage coverage)
        implements HistoryListener, SimulatedNetwork.FrameFilter {
    @Override
    public boolean acceptFrame(Endpoint source, Endpoint destination, FrameType type, Slice frame, Runnable delivery) {
        if (type == FrameType.REQUEST) {
            scheduler.trace(() -> "from " + source + ": " + RequestFrame.CODEC.decode(frame));
        } else if (type == FrameType.RESPONSE) {
            ResponseFrame response = ResponseFrame.CODEC.decode(frame);
            scheduler.trace(() -> "from " + source + ": " + response);
            if (response.response() instanceof DataResponse.Appended appended) {
                appended.refusals().forEach(refusal -> coverage.count("refusal " + refusal.reason()));
            } else if (response.response() instanceof DataResponse.Gains found
                    && !found.gains().isEmpty()) {
                coverage.count("gain for the rebalancer");
            } else if (response.response() instanceof DataResponse.Shared shared && shared.startedCount() > 0) {
                coverage.count("mailboxes shared for a rebalancing policy");
            }
        }
        return true;
    }

    @Override
    public void onCommandCommitted(int shardId, long term, Command command) {
        coverage.count(command.getClass().getSimpleName());
        if (command instanceof Command.ApplyChunk chunk && chunk.chunk().chunkIndex() == 1) {
            coverage.count("move with several chunks");
        }
    }

    @Override
    public void onMailboxArrived(MailboxHistory mailbox, Mailbox arrived, int shardId) {
        coverage.count("completed move");
    }

    @Override
    public void onMessageAccepted(SentMessage message, SentMessage.Acceptance acceptance) {
        coverage.count(message.origin == null ? "accepted message of a client" : "accepted message of a handler");
    }

    @Override
    public void onRunCommitted(GroupHistory group, Run run) {
        coverage.count("committed run");
    }

    @Override
    public void onSendReplayed(MailboxHistory source, SentMessage message) {
        coverage.count("replayed send");
    }

    @Override
    public void onMessageReplayed(GroupHistory group, SentMessage message) {
        coverage.count("replayed message");
    }

    @Override
    public void onDeadLetter(MailboxHistory mailbox, DeadLetter letter) {
        coverage.count("dead letter");
    }
}
