package io.postrider.core.state;

import io.postrider.core.handler.Effect;
import io.postrider.core.heap.HeapBudget;
import io.postrider.core.log.PageAllocator;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.apply.CommandApplier;
import io.postrider.core.shard.inbox.state.MessageStore;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.model.SenderIdentity;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.rpc.Response;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.function.Consumer;

/** A shard state with its applier, driven without a log. */
final class ShardFixture implements PageAllocator {
    static final int CHUNK_BYTES = 200;

    final HeapBudget budget = HeapBudget.createUnlimited();
    final ShardState state;
    int pageCount;
    int formatVersion;

    private final CommandApplier applier;
    private long requestSequence;

    ShardFixture(int shardId) {
        this(shardId, LogEntry.FORMAT_VERSION);
    }

    ShardFixture(int shardId, int formatVersion) {
        this.formatVersion = formatVersion;
        state = CommandApplier.createState(shardId, new MessageStore(this));
        applier = new CommandApplier(state);
        apply(new Command.TakeOwnership(
                new NodeInfo(shardId, "localhost", 1, 1, "region", "site", "machine"), Limits.DEFAULT, false, false));
    }

    static GroupSpec createGroup(String name) {
        return new GroupSpec(
                name, new GroupCode(GroupCode.Language.JAVASCRIPT, new byte[] {'{', '}'}, "", 0), null, null, 0);
    }

    Response apply(Command command) {
        Response[] response = {Response.DONE};
        applier.applyEntry(
                new LogEntry(1, 1000, List.of(command), false, formatVersion == 1 ? 0 : 1000, formatVersion),
                1,
                List.of(value -> response[0] = value));
        return response[0];
    }

    OperationResult execute(long mailboxId, Operation operation) {
        return execute(mailboxId, new RequestId(1, ++requestSequence), operation);
    }

    OperationResult execute(long mailboxId, RequestId requestId, Operation operation) {
        var group = new DataRequest.OperationGroup(operation, List.of(new DataRequest.Item(mailboxId, requestId, 0)));
        return ((DataResponse.Executed) apply(new Command.ApplyOperation(group)))
                .results()
                .getFirst();
    }

    /** Creates a mailbox with channel 1. */
    Mailbox createMailbox(long mailboxId, GroupSpec... groups) {
        var installation = new DataRequest.Installation(
                List.of(new DataRequest.NamedId("mailbox-" + mailboxId, mailboxId)), List.of(groups), null);
        apply(new Command.InstallMailboxes(new DataRequest.Install(1, List.of(installation))));
        execute(mailboxId, new Operation.OpenChannel(new SenderIdentity(SenderIdentity.Kind.NAMED, "device", 1, "")));
        return state.findMailbox(mailboxId);
    }

    List<DataResponse.RunRefusal> append(long mailboxId, long firstSequence, int count) {
        ByteWriter run = new ByteWriter();
        run.writeLong(mailboxId);
        run.writeLong(firstSequence);
        run.writeInt(1);
        run.writeInt(count);
        for (int index = 0; index < count; index++) {
            run.writeInt(Long.BYTES);
            run.writeLong(firstSequence + index);
        }
        return ((DataResponse.Appended) apply(new Command.AppendRuns(run.toSlice()))).refusals();
    }

    void commit(Group group, long version, long nextOffset, Effect... effects) {
        apply(new Command.Commit(
                new Command.RunId(group.mailbox.id, group.mailbox.epoch, group.id, version),
                group.briefcase == null ? Handler.ATTACH : Handler.MESSAGE,
                nextOffset,
                new BriefcaseChange.Whole(new byte[] {(byte) nextOffset}),
                List.of(effects),
                List.of(),
                false));
    }

    byte[] encodeSnapshot() {
        ByteWriter bytes = new ByteWriter();
        drainSnapshot(new SnapshotWriter(state, CHUNK_BYTES), bytes::writeSlice);
        return bytes.toByteArray();
    }

    static void drainSnapshot(SnapshotWriter writer, Consumer<Slice> consumer) {
        for (Slice chunk = writer.readChunk(); chunk != null; chunk = writer.readChunk()) {
            consumer.accept(chunk);
        }
        writer.close();
    }

    @Override
    public HeapBudget getHeapBudget() {
        return budget;
    }

    @Override
    public int getPageBytes() {
        return 1024;
    }

    @Override
    public ByteBuffer allocatePage(int byteCount) {
        pageCount++;
        return ByteBuffer.allocate(byteCount).order(ByteOrder.LITTLE_ENDIAN);
    }

    @Override
    public void releasePage(ByteBuffer page) {
        pageCount--;
        page.put(0, new byte[page.capacity()]);
    }
}
