package io.postrider.core.shard.operation;

import io.postrider.core.mailbox.Channel;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.operation.HeldRequest.Item;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.state.Ownership;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.SenderIdentity;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.DirectoryResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A device can claim any generation, so its generation fences an owner of higher rank only if the directory has allocated it. */
record GenerationVerifier(Leadership leadership, OperationAdmission admission) {
    /** Like {@link OperationAdmission#submitChange}, after setting the {@code forgedGenerations} of {@code open}. */
    void submitOpening(Operation.OpenChannel open, List<Item> items, Runnable onDone) {
        Consumer<List<Long>> submit = forgedGenerations -> admission.submitChange(
                new Operation.OpenChannel(open.sender(), open.client(), open.replaced(), forgedGenerations),
                items,
                onDone);
        List<Long> generations = listContestedGenerations(open.sender(), items);
        if (generations.isEmpty()) {
            submit.accept(List.of());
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

    private List<Long> listContestedGenerations(SenderIdentity sender, List<Item> items) {
        List<Long> generations = new ArrayList<>();
        for (Item item : items) {
            Mailbox mailbox = leadership.state.findMailbox(item.request.mailboxId());
            Channel channel = mailbox == null ? null : mailbox.channels.findBySender(sender);
            if (channel != null && Ownership.isContested(channel.sender.identity(), sender)) {
                generations.add(channel.sender.identity().generation());
            }
        }
        return generations;
    }
}
