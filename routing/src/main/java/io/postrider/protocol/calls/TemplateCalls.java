package io.postrider.protocol.calls;

import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.model.MailboxTemplate;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.DirectoryResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Refusals;
import io.postrider.routing.access.Router;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Changes the templates of all directory shards. One of them numbers the changes, so concurrent ones end alike in each. */
final class TemplateCalls {
    private static final int FIRST_SHARD_ID = ShardIds.FIRST_DATA_SHARD - ShardIds.DIRECTORY_COUNT;

    private TemplateCalls() {}

    static void putTemplate(Router router, Call<Void> call, String glob, @Nullable MailboxTemplate template) {
        Limits limits = router.getTopology().getSnapshot().getLimits();
        Arguments.checkName("mailbox", glob, limits);
        Runnable startChange = () -> call.setStep(router.callUntilAvailable(
                FIRST_SHARD_ID, new DirectoryRequest.AllocateGeneration(), response -> {
                    if (response instanceof DirectoryResponse.Generation(long version)) {
                        call.setAbortHandler(failure -> new PostriderException(failure, true));
                        sendChange(
                                router,
                                call,
                                new DirectoryRequest.PutTemplate(glob, template, version),
                                FIRST_SHARD_ID);
                    } else {
                        call.finish((Failure) response);
                    }
                }));
        if (template == null) {
            startChange.run();
            return;
        }
        Arguments.checkCode(template.spec().groups(), template.spec().controller(), limits);
        Arguments.throwIfFailed(Refusals.checkRetention(template.spec().retention()));
        // A misspelt site would otherwise stall the senders.
        call.setStep(router.chooseShards(template.spec().target(), 1, _ -> startChange.run(), call::finish));
    }

    static void listTemplates(Router router, Call<List<MailboxTemplate>> call) {
        call.setStep(router.callUntilAvailable(FIRST_SHARD_ID, new DirectoryRequest.ListTemplates(), response -> {
            if (response instanceof DirectoryResponse.Templates(List<MailboxTemplate> templates)) {
                call.complete(templates);
            } else {
                call.finish((Failure) response);
            }
        }));
    }

    private static void sendChange(Router router, Call<Void> call, DirectoryRequest.PutTemplate change, int shardId) {
        call.setStep(router.callUntilAvailable(shardId, change, response -> {
            if (response instanceof Failure failure) {
                call.fail(new PostriderException(failure, shardId > FIRST_SHARD_ID));
            } else if (shardId + 1 == ShardIds.FIRST_DATA_SHARD) {
                call.complete(null);
            } else {
                call.recordProgress();
                sendChange(router, call, change, shardId + 1);
            }
        }));
    }
}
