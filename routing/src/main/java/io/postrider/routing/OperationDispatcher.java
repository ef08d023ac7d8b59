package io.postrider.routing;

import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.history.ReplayOptions;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Runs operations wherever their mailboxes are, batched per shard and kind of operation. */
public final class OperationDispatcher {
    private static final int MAX_BATCHED_ID_COUNT = 256;
    private static final int MAX_BATCHED_PARAMS_BYTES = 2048;

    /** Keeps the leader's queue of moves filled. Larger batches would only delay its messages. */
    private static final int MAX_BATCHED_MOVE_COUNT = 250;

    /** A replay is background work, so its start must not occupy the event loops of the replicas for long. */
    private static final int MAX_BATCHED_REPLAY_COUNT = 50;

    private final Locator locator;
    private final OperationBatcher batcher;
    private final ShardCaller shards;

    public OperationDispatcher(EventLoop loop, ShardCaller shards, Locator locator) {
        this.locator = locator;
        this.shards = shards;
        batcher = new OperationBatcher(loop, shards);
        shards.addOutageListener(shardId -> batcher.listItems(shardId).forEach(OperationCall::verifyLocation));
    }

    /** Implements {@link ClusterAccess#execute}. */
    public OperationCall executeByName(
            String mailbox,
            long mailboxId,
            RequestId requestId,
            Operation operation,
            ClusterAccess.OperationCallback callback) {
        OperationCall call = new OperationCall(this, mailbox, mailboxId, requestId, operation, callback);
        call.startByName();
        return call;
    }

    /** Runs {@code operation} on the mailbox id of {@code location}, and tries that shard first. */
    public OperationCall executeAt(
            String mailbox,
            MailboxLocation location,
            RequestId requestId,
            Operation operation,
            ClusterAccess.OperationCallback callback) {
        OperationCall call = new OperationCall(this, mailbox, location.mailboxId(), requestId, operation, callback);
        call.startAt(location);
        return call;
    }

    Locator getLocator() {
        return locator;
    }

    /** The caller learns the outcome from its next lookup. */
    void releaseLostName(String name) {
        shards.callShard(ShardIds.getDirectoryShard(name), new DirectoryRequest.ReleaseLostName(name), _ -> {});
    }

    Batcher<?, ?>.Entry enqueueCall(OperationCall call) {
        Operation operation = call.getOperation();
        // The leader holds a response while any of its items waits, so each long poll gets a request of its own.
        boolean longPoll = operation instanceof Operation.Locate;
        Object kind = longPoll ? call : startsReplay(operation) ? ReplayOptions.class : operation.getClass();
        return batcher.addItem(new LaneKey(call.getShardId(), kind, call.isResumed()), call);
    }

    private static boolean startsReplay(Operation operation) {
        return (operation instanceof Operation.AttachGroups attach && attach.replay() != null)
                || (operation instanceof Operation.ReplaceGroup replace && replace.replay() != null);
    }

    private static boolean isLarge(Operation operation) {
        return switch (operation) {
            case Operation.SetParams set -> set.params().length > MAX_BATCHED_PARAMS_BYTES;
            case Operation.ClaimSequences claim -> claim.hashes().length > MAX_BATCHED_PARAMS_BYTES;
            case Operation.DeleteDeadLetters delete -> hasManyIds(delete.selection());
            case Operation.ReplayDeadLetters replay -> hasManyIds(replay.selection());
            default -> false;
        };
    }

    private static boolean hasManyIds(Operation.@Nullable DeadLetterSelection selection) {
        return selection != null && selection.ids().size() > MAX_BATCHED_ID_COUNT;
    }

    private record LaneKey(int shardId, Object kind, boolean resumed) {}

    private final class OperationBatcher extends Batcher<LaneKey, OperationCall> {
        OperationBatcher(EventLoop loop, ShardCaller shards) {
            super(loop, shards::callUntilAvailable);
        }

        @Override
        int getShardId(LaneKey key) {
            return key.shardId();
        }

        @Override
        int getMaxBatchItems(LaneKey key) {
            if (key.kind() == ReplayOptions.class) {
                return MAX_BATCHED_REPLAY_COUNT;
            }
            return key.kind() == Operation.Move.class ? MAX_BATCHED_MOVE_COUNT : super.getMaxBatchItems(key);
        }

        /** A request carries at most one operation that contains code, which bounds its size. */
        @Override
        Predicate<OperationCall> createJoinCondition(OperationCall first) {
            return item -> switch (first.getOperation()) {
                case Operation.AttachGroups _,
                        Operation.ReplaceGroup _,
                        Operation.SetController _,
                        Operation.VerifyCreation _ -> first.getOperation().equals(item.getOperation());
                default ->
                    first.getOperation().equals(item.getOperation())
                            || !(isLarge(first.getOperation()) || isLarge(item.getOperation()));
            };
        }

        @Override
        Request buildRequest(List<Entry> entries) {
            IdentityHashMap<Operation, List<Entry>> entriesByOperation = new IdentityHashMap<>();
            List<List<Entry>> partitions = new ArrayList<>();
            for (Entry entry : entries) {
                List<Entry> partition =
                        entriesByOperation.computeIfAbsent(entry.item.getOperation(), _ -> new ArrayList<>());
                if (partition.isEmpty()) {
                    partitions.add(partition);
                }
                partition.add(entry);
            }
            entries.clear();
            List<DataRequest.OperationGroup> groups = new ArrayList<>();
            for (List<Entry> partition : partitions) {
                entries.addAll(partition);
                groups.add(new DataRequest.OperationGroup(
                        partition.getFirst().item.getOperation(),
                        partition.stream().map(entry -> entry.item.toItem()).toList()));
            }
            return new DataRequest.Execute(groups);
        }

        @Override
        void deliverResult(OperationCall item, int index, Response response) {
            OperationResult result = response instanceof DataResponse.Executed executed
                    ? executed.results().get(index)
                    : (Failure) response;
            if (result instanceof OperationResult.Located located) {
                locator.cacheLocation(item.getName(), located.location());
            }
            item.onResult(result);
        }
    }
}
