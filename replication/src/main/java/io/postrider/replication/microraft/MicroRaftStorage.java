package io.postrider.replication.microraft;

import io.microraft.RaftEndpoint;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.statemachine.StateMachine;
import io.postrider.protocol.codec.Slice;
import io.postrider.replication.microraft.MicroRaftModel.Command;
import io.postrider.replication.store.LogRecord;
import io.postrider.replication.store.RecordType;
import io.postrider.replication.store.ShardLog;
import java.util.List;
import java.util.function.Consumer;

/**
 * Passes MicroRaft's writes to the shard's log without blocking; the transport holds responses until they are durable.
 * Entries are applied and snapshots are taken outside MicroRaft, so its state machine is empty.
 */
record MicroRaftStorage(ShardLog log) implements RaftStore, StateMachine {
    @Override
    public void persistAndFlushTerm(RaftTermPersistentState state) {
        RaftEndpoint votedFor = state.getVotedFor();
        log.setTermAndVote(state.getTerm(), votedFor == null ? 0 : (Long) votedFor.getId());
    }

    @Override
    public void persistLogEntries(List<LogEntry> entries) {
        for (LogEntry entry : entries) {
            Command command = (Command) entry.getOperation();
            log.appendEntry(
                    new LogRecord(command.type, log.getShardId(), entry.getIndex(), entry.getTerm(), command.payload));
            command.payload = Slice.EMPTY;
        }
    }

    @Override
    public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

    @Override
    public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

    @Override
    public void persistSnapshotChunk(SnapshotChunk chunk) {}

    @Override
    public void truncateLogEntriesFrom(long index) {}

    @Override
    public void truncateLogEntriesUntil(long index) {}

    @Override
    public void deleteSnapshotChunks(long index, int chunkCount) {}

    @Override
    public void flush() {}

    @Override
    public Object runOperation(long index, Object operation) {
        return operation;
    }

    @Override
    public void takeSnapshot(long index, Consumer<Object> chunkConsumer) {
        chunkConsumer.accept(index);
    }

    @Override
    public void installSnapshot(long index, List<Object> chunks) {}

    @Override
    public Object getNewTermOperation() {
        return new Command(RecordType.TERM_START, Slice.EMPTY);
    }
}
