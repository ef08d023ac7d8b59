package io.postrider.replication.raft;

import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.runtime.Peer;
import io.postrider.replication.store.LogRecord;
import io.postrider.replication.store.RecordType;
import io.postrider.replication.wire.Message;
import java.util.List;

/** Elects a leader, and replicates and commits the entries of a {@link ShardLog}. */
public interface Consensus {
    void onMessage(Peer sender, Message.RaftMessage message, List<LogRecord> entries);

    /** Called once per heartbeat period. */
    void onTick(long tickNumber);

    void onDisconnect(long nodeId);

    void onEntriesDurable();

    /** Returns the presumed leader's node id, or 0. */
    long getLeaderId();

    /** Returns the last index that all members are known to have. */
    long getReplicatedIndex();

    /** Appends an entry to the log before it returns. This and the following methods require leadership. */
    void appendEntry(RecordType type, Slice payload);

    /** Runs {@code callback} once a quorum has confirmed the leadership. */
    void confirmLeadership(Runnable callback);

    /** Returns the other members, or none if this replica does not lead. */
    List<FollowerHealth> listFollowers();

    void close();
}
