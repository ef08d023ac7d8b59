package io.postrider.core.shard.operation;

import io.postrider.core.mailbox.Channel;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.operation.HeldRequest.Item;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.state.Ownership;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.SenderIdentity;
import io.postrider.protocol.rpc.ChannelKey;
import io.postrider.protocol.rpc.ClientId;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.DirectoryResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.CancellableSlot;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Finds the generations of other owners that do not protect a sender name. A device can claim any generation, so its generation
 * fences an owner of higher rank only if the directory has allocated it. An operator's counts against the shared token while it is in use.
 */
record GenerationVerifier(Leadership leadership, OperationAdmission admission) {
    /** An operator's channel that no client answers for, such as one of plain HTTP, is in use for this long after a message. */
    private static final int MAX_IDLE_MINUTES = 2;

    /** The client's shard may have no leader. One that has reports a client that is gone well before this. */
    private static final int USAGE_TIMEOUT_MS = 15_000;

    /** Like {@link OperationAdmission#submitChange}, after setting the {@code forgedGenerations} of {@code open}. */
    void submitOpening(Operation.OpenChannel open, List<Item> items, Runnable onDone) {
        Consumer<List<Long>> submit = forgedGenerations -> admission.submitChange(
                new Operation.OpenChannel(open.sender(), open.client(), open.replaced(), forgedGenerations),
                items,
                onDone);
        List<Long> generations = listContestedGenerations(open.sender(), items);
        if (generations.isEmpty()) {
            findAbandonedGenerations(open.sender(), items, submit);
            return;
        }
        int shardId = ShardIds.getDirectoryShard(open.sender().name());
        leadership.callShard(shardId, new DirectoryRequest.AllocateGeneration(), response -> {
            if (response instanceof DirectoryResponse.Generation next) {
                submit.accept(generations.stream()
                        .filter(generation -> generation >= next.generation())
                        .distinct()
                        .toList());
            } else {
                items.forEach(item -> item.finish((Failure) response));
                onDone.run();
            }
        });
    }

    private void findAbandonedGenerations(SenderIdentity sender, List<Item> items, Consumer<List<Long>> callback) {
        Map<Long, Boolean> usageByGeneration = new LinkedHashMap<>();
        int[] pendingCount = {1};
        Runnable onAnswered = () -> {
            if (--pendingCount[0] == 0) {
                usageByGeneration.values().removeIf(Boolean::booleanValue);
                callback.accept(List.copyOf(usageByGeneration.keySet()));
            }
        };
        for (Item item : items) {
            Mailbox mailbox = leadership.state.findMailbox(item.request.mailboxId());
            Channel channel = mailbox == null ? null : mailbox.channels.findBySender(sender);
            if (channel != null && Ownership.needsAbandonment(channel, sender)) {
                pendingCount[0]++;
                checkUsage(item.request.mailboxId(), channel, isInUse -> {
                    usageByGeneration.merge(channel.sender.identity().generation(), isInUse, Boolean::logicalOr);
                    onAnswered.run();
                });
            }
        }
        onAnswered.run();
    }

    /** A client that is gone gives no promise. */
    private void checkUsage(long mailboxId, Channel channel, Consumer<Boolean> callback) {
        boolean isRecent = channel.getIdleMinutes() < MAX_IDLE_MINUTES;
        ClientId client = channel.client;
        if (client == null || client.isGateway()) {
            callback.accept(isRecent);
            return;
        }
        CancellableSlot query = new CancellableSlot();
        Cancellable timeout = leadership.schedule(USAGE_TIMEOUT_MS, () -> {
            query.cancel();
            callback.accept(isRecent);
        });
        query.setStep(leadership.callShard(
                client.shardId(),
                new DataRequest.QueryClient(
                        client.key(),
                        leadership.context.shardId(),
                        List.of(new ChannelKey(mailboxId, channel.id)),
                        false),
                response -> {
                    timeout.cancel();
                    callback.accept(
                            response instanceof DataResponse.ClientAnswer answer
                                    ? !answer.promises().isEmpty()
                                            && (isRecent
                                                    || answer.promises()
                                                            .getFirst()
                                                            .hasChannel())
                                    : isRecent);
                }));
    }

    private List<Long> listContestedGenerations(SenderIdentity sender, List<Item> items) {
        List<Long> generations = new ArrayList<>();
        for (Item item : items) {
            Mailbox mailbox = leadership.state.findMailbox(item.request.mailboxId());
            Channel channel = mailbox == null ? null : mailbox.channels.findBySender(sender);
            if (channel != null
                    && !SenderIdentity.isProvisional(sender.generation())
                    && Ownership.isContested(channel.sender.identity(), sender)) {
                generations.add(channel.sender.identity().getOrderedGeneration());
            }
        }
        return generations;
    }
}
