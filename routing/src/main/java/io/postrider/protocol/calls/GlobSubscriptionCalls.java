package io.postrider.protocol.calls;

import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.GlobSubscriptionInfo;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.rpc.DeviceAccess;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.DirectoryRequest.ChangeGlobSubscription;
import io.postrider.protocol.rpc.DirectoryResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.DeviceToken;
import io.postrider.protocol.runtime.Principal;
import io.postrider.routing.access.Router;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Opens or deletes a sink or an exclusive subscription in the present and the later mailboxes of {@code selector}.
 *
 * @param token that of the device for which a node acts, or null
 */
record GlobSubscriptionCalls(
        Router router,
        CallRunner runner,
        SessionPool sessions,
        Selector selector,
        Operation.OpenSubscription opening,
        @Nullable DeviceToken token) {

    /** A refusal by a present mailbox leaves the directory unchanged. The second listing has those that were created meanwhile. */
    void openSubscription(Call<?> call, Runnable onOpened) {
        Arguments.checkOperation(opening, router.getTopology().getSnapshot().getLimits());
        listGlobs()
                .forEach(glob -> Arguments.checkName(
                        "mailbox", glob, router.getTopology().getSnapshot().getLimits()));
        if (selector.patterns().isEmpty()
                && (opening.isExclusive() || !call.getOptions().allowEmpty())) {
            throw new PostriderException(ErrorCode.NO_MATCH, "selector is an empty list");
        }
        listReadable(
                call,
                present -> executeOperation(
                        call,
                        present,
                        opening,
                        () -> changeDirectory(call, listGlobs(), false, () -> openRemaining(call, present, onOpened))));
    }

    void deleteSubscription(Call<Void> call) {
        Operation deletion = new Operation.DeleteSubscription(
                opening.name(), opening.owner(), !opening.isExclusive(), opening.isExclusive());
        if (selector.patterns().isEmpty() && !call.getOptions().allowEmpty()) {
            throw new PostriderException(ErrorCode.NO_MATCH, "selector is an empty list");
        }
        changeDirectory(
                call,
                listGlobs(),
                true,
                () -> new NameLister(router)
                        .expandSelector(
                                call,
                                selector,
                                true,
                                mailboxes -> executeOperation(call, mailboxes, deletion, () -> call.complete(null))));
    }

    static void listSubscriptions(Router router, Call<List<GlobSubscriptionInfo>> call) {
        call.setStep(router.callUntilAvailable(
                ShardIds.CATALOG + 1, new DirectoryRequest.ListGlobSubscriptions(), response -> {
                    if (response
                            instanceof DirectoryResponse.GlobSubscriptions(List<GlobSubscriptionInfo> subscriptions)) {
                        call.complete(subscriptions);
                    } else {
                        call.finish((Failure) response);
                    }
                }));
    }

    private List<String> listGlobs() {
        return selector.patterns().stream().filter(Selector::isGlob).distinct().toList();
    }

    private void openRemaining(Call<?> call, List<SelectedMailbox> opened, Runnable onOpened) {
        Set<Long> openedIds = opened.stream()
                .map(SelectedMailbox::location)
                .filter(Objects::nonNull)
                .map(MailboxLocation::mailboxId)
                .collect(Collectors.toSet());
        listReadable(
                call,
                mailboxes -> executeOperation(
                        call,
                        mailboxes.stream()
                                .filter(mailbox -> mailbox.location() != null
                                        && !openedIds.contains(
                                                mailbox.location().mailboxId()))
                                .toList(),
                        opening,
                        onOpened));
    }

    /** A device may not list names, so only the leaders' offers resolve its globs. */
    private void listReadable(Call<?> call, Consumer<List<SelectedMailbox>> callback) {
        CompletableFuture<List<SelectedMailbox>> listing = runner.runCall(
                call.getName(),
                call.getOptions(),
                new CompletableFuture<>(),
                listCall -> new NameLister(router).expandSelector(listCall, selector, true, listCall::complete));
        call.setStep(() -> listing.cancel(false));
        var _ = listing.whenComplete((matches, error) -> {
            if (error != null
                    && !(error instanceof PostriderException refusal && refusal.getCode() == ErrorCode.UNAUTHORIZED)) {
                call.fail((RuntimeException) error);
            } else if (!call.hasEnded()) {
                callback.accept(
                        error == null
                                ? matches
                                : selector.patterns().stream()
                                        .filter(pattern -> !Selector.isGlob(pattern))
                                        .distinct()
                                        .map(pattern -> new SelectedMailbox(pattern, null, true))
                                        .toList());
            }
        });
    }

    private void executeOperation(Call<?> call, List<SelectedMailbox> mailboxes, Operation operation, Runnable onDone) {
        boolean allowsMissingNames = opening.isExclusive() || call.getOptions().allowEmpty();
        Principal principal = Principal.NODE.resolveDelegate(token);
        List<SelectedMailbox> selected = mailboxes.stream()
                .filter(mailbox -> DeviceAccess.checkSubscribe(principal, mailbox.name()) == null)
                .map(mailbox -> mailbox.location() == null
                        ? new SelectedMailbox(mailbox.name(), null, allowsMissingNames)
                        : mailbox)
                .toList();
        new BulkRun<OperationResult>(router, sessions, call, selected, _ -> onDone.run())
                .startItems(item -> item.executeOperation(operation, item::succeed));
    }

    private void changeDirectory(Call<?> call, List<String> globs, boolean isRemoval, Runnable onChanged) {
        if (globs.isEmpty()) {
            onChanged.run();
            return;
        }
        Map<Integer, Cancellable> requests = new TreeMap<>();
        call.setAbortHandler(failure -> new PostriderException(failure, true));
        for (int shardId = ShardIds.CATALOG + 1; shardId < ShardIds.FIRST_DATA_SHARD; shardId++) {
            sendChange(
                    call,
                    shardId,
                    new ChangeGlobSubscription(globs.getFirst(), opening, isRemoval, 0, token),
                    requests,
                    () -> changeDirectory(call, globs.subList(1, globs.size()), isRemoval, onChanged));
        }
        call.setStep(() -> requests.values().forEach(Cancellable::cancel));
    }

    private void sendChange(
            Call<?> call,
            int shardId,
            ChangeGlobSubscription change,
            Map<Integer, Cancellable> requests,
            Runnable onChanged) {
        requests.put(shardId, router.callUntilAvailable(shardId, change, response -> {
            switch (response) {
                case Failure failure -> call.finish(failure);
                case DirectoryResponse.Generation(long ticket) ->
                    sendChange(
                            call,
                            shardId,
                            new ChangeGlobSubscription(change.glob(), opening, change.isRemoval(), ticket, token),
                            requests,
                            onChanged);
                default -> {
                    call.recordProgress();
                    requests.remove(shardId);
                    if (requests.isEmpty()) {
                        onChanged.run();
                    }
                }
            }
        }));
    }
}
