package io.postrider.simulator.check;

/** Counts the kinds of facts in a history. */
record CoverageRecorder(Coverage coverage) implements HistoryListener {
    @Override
    public void onCommandCommitted(int shardId, long term, Command command) {
        coverage.count(command.getClass().getSimpleName());
        if (command instanceof Command.ApplyChunk chunk && chunk.chunk().chunkIndex() == 1) { coverage.count("move with several chunks"); }
    }

    @Override
    public void onMailboxArrived(MailboxHistory mailbox, Mailbox arrived, int shardId) { coverage.count("completed move"); }

    @Override
    public void onMessageAccepted(SentMessage message, SentMessage.Acceptance acceptance) {
        coverage.count(message.origin == null ? "accepted message of a client" : "accepted message of a handler");
    }

    @Override
    public void onRunCommitted(GroupHistory group, Run run) { coverage.count("committed run"); }

    @Override
    public void onDeadLetter(MailboxHistory mailbox, DeadLetter letter) { coverage.count("dead letter"); }
}
