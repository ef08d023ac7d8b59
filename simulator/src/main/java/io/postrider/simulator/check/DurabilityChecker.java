package io.postrider.simulator.check;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.codec.Slice;
import io.postrider.replication.store.LogRecord;
import io.postrider.replication.store.RecordType;
import io.postrider.simulator.environment.Host;
import io.postrider.simulator.environment.Property;
import io.postrider.simulator.harness.ObservedReplica;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.history.History;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SentMessage;
import io.postrider.simulator.history.ShadowShard;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;

/** The first half of P1: an acknowledged message was synced on two machines, and no later state lacks it. */
final class DurabilityChecker extends Checker {

    private static final int TYPE_POSITION = 2 * Integer.BYTES;
    private static final int BLOCK_POSITION = LogRecord.HEADER_BYTES + 2 * Integer.BYTES;

    private final Int2ObjectOpenHashMap<BitSet> syncedHostsByMessage = new Int2ObjectOpenHashMap<>();

    DurabilityChecker(SimulatedCluster cluster, History history) {
        super(Property.P1, cluster, history);
    }

    /** Finds message bodies in the raw bytes, so that the check relies on nothing that the store says. */
    @Override
    public void onDiskSynced(Host host, Slice content) {
        recordMessages(host, content);
        int end = content.offset() + content.length();
        for (int position = content.offset(); position + BLOCK_POSITION < end; position++) {
            if (content.array()[position + TYPE_POSITION] == RecordType.COMPRESSED_DATA.ordinal()) {
                recordMessages(host, decompressRecord(content.array(), position, end));
            }
        }
    }

    /** Returns an empty slice unless a complete compressed record starts at {@code position}. */
    private static Slice decompressRecord(byte[] array, int position, int end) {
        long payloadBytes = LittleEndian.getInt(array, position + Integer.BYTES);
        int entryBytes = LittleEndian.getInt(array, position + LogRecord.HEADER_BYTES);
        int blockBytes = LittleEndian.getInt(array, position + LogRecord.HEADER_BYTES + Integer.BYTES);
        if (payloadBytes > end - position - LogRecord.HEADER_BYTES
                || blockBytes <= 0
                || blockBytes > payloadBytes - 2 * Integer.BYTES
                || entryBytes <= 0
                || entryBytes > 4 * payloadBytes) {
            return Slice.EMPTY;
        }
        try {
            return Slice.of(LZ4Factory.safeInstance()
                    .safeDecompressor()
                    .decompress(array, position + BLOCK_POSITION, blockBytes, entryBytes));
        } catch (LZ4Exception _) {
            return Slice.EMPTY;
        }
    }

    private void recordMessages(Host host, Slice content) {
        SentMessage.findIds(
                content,
                messageId -> syncedHostsByMessage
                        .computeIfAbsent(messageId, _ -> new BitSet())
                        .set(host.getIndex()));
    }

    @Override
    public void onSendAnswered(SentMessage message) {
        if (message.outcome == SentMessage.Outcome.ACKNOWLEDGED) {
            BitSet hosts = syncedHostsByMessage.getOrDefault(message.id, new BitSet());
            require(hosts.cardinality() >= 2, () -> message + " was acknowledged after fsync on the machines " + hosts);
        }
    }

    @Override
    public void onLeadershipAcquired(ObservedReplica replica, long term) {
        if (ShardIds.isDataShard(replica.getShardId())) {
            ShadowShard shadow = history.getShadow(replica.getShardId());
            require(
                    term < shadow.getAppliedTerm()
                            || replica.getReplica().getStatus().lastLogIndex() >= shadow.getAppliedIndex(),
                    () -> replica + " leads term " + term + " without the committed entry " + shadow.getAppliedIndex());
        }
    }

    @Override
    public void onMailboxArrived(MailboxHistory mailbox, Mailbox arrived, int shardId) {
        require(
                arrived.inbox.getNextOffset() >= mailbox.events.size(),
                () -> mailbox + " arrived without the events from offset " + arrived.inbox.getNextOffset());
    }
}
