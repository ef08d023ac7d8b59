package io.postrider.protocol.calls;

import io.postrider.protocol.client.BulkException;
import io.postrider.protocol.client.CallOptions;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.rpc.DeviceAccess;
import io.postrider.protocol.rpc.DirectoryResponse.Coverage;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.runtime.DeviceToken;
import io.postrider.protocol.runtime.Principal;
import io.postrider.routing.access.Router;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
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

    /** A later reader does not wait longer for a silent mailbox. */
    private static final long MAX_REOPENING_WAIT_MS = 3000;

    /**
     * The first opening of a glob needs every present mailbox, and a refusal leaves the directory unchanged. A later one leaves those that
     * fail to the leaders' offers. {@code onOpened} learns whether the controllers of all present mailboxes have allowed this caller.
     */
    void openSubscription(Call<?> call, Consumer<Boolean> onOpened) {
        Arguments.checkOperation(opening, router.getTopology().getSnapshot().getLimits());
        listGlobs()
                .forEach(glob -> Arguments.checkName(
                        "mailbox", glob, router.getTopology().getSnapshot().getLimits()));
        if (selector.patterns().isEmpty()
                && (opening.isExclusive() || !call.getOptions().allowEmpty())) {
            throw new PostriderException(ErrorCode.NO_MATCH, "selector is an empty list");
        }
        new Opening(call, onOpened).start();
    }

    /** A caller that may not list names is refused before any change. */
    void deleteSubscription(Call<Void> call) {
        if (selector.patterns().isEmpty() && !call.getOptions().allowEmpty()) {
            throw new PostriderException(ErrorCode.NO_MATCH, "selector is an empty list");
        }
        GlobTableCalls table = new GlobTableCalls(router, call, opening, token);
        List<String> patterns =
                opening.isExclusive() ? selector.patterns().stream().distinct().toList() : listGlobs();
        Runnable start = () -> table.findEntries(patterns, true, coverages -> {
            boolean hasEntry = coverages.containsValue(Coverage.FULL);
            // The removal of a glob without an entry still fences the late copies of its openings.
            List<String> removed = patterns.stream()
                    .filter(pattern -> Selector.isGlob(pattern) || coverages.get(pattern) == Coverage.FULL)
                    .toList();
            table.changeEntries(
                    removed,
                    true,
                    () -> new NameLister(router)
                            .expandSelector(
                                    call, selector, true, mailboxes -> deleteCursors(call, mailboxes, hasEntry)));
        });
        if (listGlobs().isEmpty()) {
            start.run();
        } else {
            new NameLister(router).listMatches(call, listGlobs().getFirst(), 1, _ -> start.run());
        }
    }

    private List<String> listGlobs() {
        return selector.patterns().stream().filter(Selector::isGlob).distinct().toList();
    }

    private void deleteCursors(Call<Void> call, List<SelectedMailbox> mailboxes, boolean hasRemovedEntry) {
        Operation deletion = new Operation.DeleteSubscription(
                opening.name(), opening.owner(), !opening.isExclusive(), opening.isExclusive());
        new BulkRun<OperationResult>(router, sessions, call, selectPermitted(call, mailboxes), results -> {
                    if (hasRemovedEntry
                            || call.getOptions().allowEmpty()
                            || results.containsValue(OperationResult.COMPLETED)) {
                        call.complete(null);
                    } else {
                        call.finish(new Failure(
                                ErrorCode.NO_MATCH,
                                "no mailbox or glob of the selector has a sink '" + opening.name() + "'"));
                    }
                })
                .startItems(item -> {
                    if (hasRemovedEntry) {
                        item.markChanged();
                    }
                    item.executeOperation(deletion, item::succeed);
                });
    }

    private List<SelectedMailbox> selectPermitted(Call<?> call, List<SelectedMailbox> mailboxes) {
        boolean allowsMissingNames = opening.isExclusive() || call.getOptions().allowEmpty();
        Principal principal = Principal.NODE.resolveDelegate(token);
        return mailboxes.stream()
                .filter(mailbox -> DeviceAccess.checkSubscribe(principal, mailbox.name()) == null)
                .map(mailbox -> mailbox.location() == null
                        ? new SelectedMailbox(mailbox.name(), null, allowsMissingNames)
                        : mailbox)
                .toList();
    }

    /** Opens the present mailboxes, changes the directory, and then opens those that were created in between. */
    private final class Opening {
        private final Call<?> call;
        private final Consumer<Boolean> onOpened;
        private final GlobTableCalls table;
        private final Set<Long> attemptedIds = new HashSet<>();
        private Coverage coverage = Coverage.NONE;
        private boolean isComplete = true;

        Opening(Call<?> call, Consumer<Boolean> onOpened) {
            this.call = call;
            this.onOpened = onOpened;
            table = new GlobTableCalls(router, call, opening, token);
        }

        void start() {
            List<SelectedMailbox> named = selector.patterns().stream()
                    .filter(pattern -> !Selector.isGlob(pattern))
                    .distinct()
                    .map(name -> new SelectedMailbox(name, null, true))
                    .toList();
            // A webhook or a delegate must reach every mailbox.
            boolean isPlainReader = opening.isExclusive() && opening.reader().isEmpty();
            table.findEntries(isPlainReader ? listGlobs() : List.of(), false, coverages -> {
                coverage = coverages.values().stream()
                        .min(Comparator.naturalOrder())
                        .orElse(Coverage.NONE);
                openNamed(named, missing -> openMatches(() -> addEntries(missing)));
            });
        }

        private void addEntries(List<SelectedMailbox> missing) {
            List<SelectedMailbox> awaited = opening.isExclusive() ? missing : List.of();
            table.changeEntries(
                    Stream.concat(listGlobs().stream(), awaited.stream().map(SelectedMailbox::name))
                            .toList(),
                    false,
                    () -> openNamed(awaited, _ -> openMatches(() -> onOpened.accept(isComplete))));
        }

        /** Reports those of {@code named} that do not exist. */
        private void openNamed(List<SelectedMailbox> named, Consumer<List<SelectedMailbox>> onDone) {
            List<SelectedMailbox> selected = selectPermitted(call, named);
            new BulkRun<OperationResult>(
                            router,
                            sessions,
                            call,
                            selected,
                            results -> onDone.accept(selected.stream()
                                    .filter(mailbox -> !results.containsKey(mailbox.name()))
                                    .toList()))
                    .startItems(item -> item.executeOperation(opening, result -> {
                        attemptedIds.add(item.getLocation().mailboxId());
                        item.succeed(result);
                    }));
        }

        /** Opens each mailbox at most once, so that it cannot undo a concurrent deletion. A device may not list names. */
        private void openMatches(Runnable onDone) {
            if (listGlobs().isEmpty()) {
                onDone.run();
                return;
            }
            this.<List<SelectedMailbox>>runStep(
                    call.getOptions(),
                    step -> new NameLister(router).expandSelector(step, Selector.of(listGlobs()), true, step::complete),
                    failure -> failure.getCode() == ErrorCode.UNAUTHORIZED,
                    matches -> openListed(
                            selectPermitted(call, matches.orElse(List.of())).stream()
                                    .filter(this::needsOpening)
                                    .toList(),
                            onDone));
        }

        private boolean needsOpening(SelectedMailbox mailbox) {
            MailboxLocation location = Objects.requireNonNull(mailbox.location());
            return attemptedIds.add(location.mailboxId()) && !table.wasCreatedWithEntry(mailbox.name(), location);
        }

        private void openListed(List<SelectedMailbox> mailboxes, Runnable onDone) {
            if (coverage == Coverage.NONE) {
                new BulkRun<OperationResult>(router, sessions, call, mailboxes, _ -> onDone.run())
                        .startItems(item -> item.executeOperation(opening, item::succeed));
                return;
            }
            long timeoutMs = call.getOptions().timeoutMs();
            boolean isCovered = coverage == Coverage.FULL;
            this.<Boolean>runStep(
                    call.getOptions()
                            .withTimeoutMs(isCovered ? Math.clamp(timeoutMs / 2, 1, MAX_REOPENING_WAIT_MS) : timeoutMs),
                    step -> new BulkRun<OperationResult>(router, sessions, step, mailboxes, _ -> step.complete(true))
                            .startItems(item -> item.attemptOperation(opening, result -> {
                                call.recordProgress();
                                if (result instanceof Failure failure) {
                                    item.fail(failure);
                                } else {
                                    item.succeed(result);
                                }
                            })),
                    failure -> isCovered || (failure instanceof BulkException bulk && hasOnlyRefusals(bulk)),
                    _ -> onDone.run());
        }

        private static boolean hasOnlyRefusals(BulkException failure) {
            return failure.getUnknown().isEmpty()
                    && failure.getFailed().values().stream().noneMatch(PostriderException::isRetryable);
        }

        /** Runs {@code body} as a call of its own. A tolerated failure gives an empty result, and any other fails the opening. */
        private <T> void runStep(
                CallOptions options,
                Consumer<Call<T>> body,
                Predicate<PostriderException> isTolerated,
                Consumer<Optional<T>> onDone) {
            CompletableFuture<T> step = runner.runCall(call.getName(), options, new CompletableFuture<>(), body);
            call.setStep(() -> step.cancel(false));
            var _ = step.whenComplete((result, error) -> {
                if (error != null && !(error instanceof PostriderException failure && isTolerated.test(failure))) {
                    call.fail((RuntimeException) error);
                } else if (!call.hasEnded()) {
                    isComplete &= error == null;
                    call.recordProgress();
                    onDone.accept(Optional.ofNullable(result));
                }
            });
        }
    }
}
