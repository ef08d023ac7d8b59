package io.postrider.protocol.calls;

import io.postrider.protocol.client.BulkException;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.client.SuspendedGroup;
import io.postrider.protocol.client.WaitOptions;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.HandlerError;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.model.MailboxDescription;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.rpc.Refusals;
import io.postrider.routing.access.Router;
import io.postrider.routing.sending.Producer;
import io.postrider.routing.sending.SendContext;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@code waitUntilHandled}.
 *
 * <p>A transitive wait proceeds in rounds: each waits for the destinations of the mailboxes that handled something new
 * in the round before, or were deleted. A cycle that never becomes idle ends in a timeout, since repeated rounds are not
 * progress.
 */
final class HandledWaiter {
    /** More consecutive rounds than this without a new mailbox are taken as a cycle, however many mailboxes there are. */
    private static final int MAX_CHAIN_LENGTH = 256;

    private final Router router;
    private final SessionPool sessions;
    private final Call<List<SuspendedGroup>> call;
    private final WaitOptions options;
    private final Map<String, OperationResult.Handled> lastResults = new LinkedHashMap<>();

    private final Set<String> visitedNames = new LinkedHashSet<>();

    /** The destinations from summaries of tombstones. They can form cycles that no message takes, so each is followed once, last. */
    private final Set<String> summaryPatterns = new HashSet<>();

    private final List<String> deferredPatterns = new ArrayList<>();
    private long lastDiscoveryAtNs;
    private int roundsSinceDiscovery;

    /** The deleted mailboxes through which the wait has reached a name, last first. It ends cycles among them. */
    private record DeletedPath(String name, @Nullable DeletedPath previous) {
        static final DeletedPath EMPTY = new DeletedPath("", null);

        boolean containsName(String other) {
            return Stream.iterate(this, Objects::nonNull, DeletedPath::previous)
                    .anyMatch(path -> path.name.equals(other));
        }
    }

    HandledWaiter(Router router, SessionPool sessions, Call<List<SuspendedGroup>> call, WaitOptions options) {
        this.router = router;
        this.sessions = sessions;
        this.call = call;
        this.options = options;
    }

    void startWait(Producer producer, Selector selector, List<SelectedMailbox> mailboxes) {
        SendContext context = router.getSendContext();
        long startMs = call.getLoop().getMonotonicMs();
        call.getLoop().schedule(context.clock.getThresholdMs(), TimeUnit.MILLISECONDS, () -> {
            if (!call.hasEnded()) {
                Set<String> names =
                        mailboxes.stream().map(SelectedMailbox::name).collect(Collectors.toSet());
                call.setWait(
                        context.clock.startHandlerWait(context.reporter.listBlockedChannels(producer, names, startMs)));
            }
        });
        awaitSelection(selector, mailboxes);
    }

    private void awaitSelection(Selector selector, List<SelectedMailbox> mailboxes) {
        runRound(
                mailboxes,
                results -> listTombstones(
                        selector.patterns().stream()
                                .filter(pattern -> !results.containsKey(pattern))
                                .toList(),
                        // The caller does not wait for an earlier mailbox of a selected name.
                        tombstones -> finishRound(
                                results,
                                tombstones.stream()
                                        .filter(tombstone -> !results.containsKey(tombstone.name()))
                                        .toList(),
                                Map.of())));
    }

    private void runRound(List<SelectedMailbox> mailboxes, Consumer<Map<String, OperationResult.Handled>> onHandled) {
        Operation operation = new Operation.WaitUntilHandled(options.reportUndelivered());
        BulkRun<OperationResult.Handled> run = new BulkRun<>(router, sessions, call, mailboxes, results -> {
            visitedNames.addAll(results.keySet());
            call.setAbortHandler(failure -> addVisitedMailboxes(
                    new BulkException(failure.code(), failure.message(), Map.of(), Map.of(), Map.of())));
            onHandled.accept(results);
        });
        run.setExceptionMapper(this::addVisitedMailboxes);
        run.startItems(item -> item.executeOperation(operation, result -> {
            OperationResult.Handled handled = (OperationResult.Handled) result;
            Failure failure = findFailure(item.getName(), handled);
            if (failure == null) {
                item.succeed(handled);
            } else {
                item.fail(failure);
            }
        }));
    }

    /** What the visited mailboxes have caused is not known to be handled, so the wait has failed for them too. */
    private BulkException addVisitedMailboxes(BulkException exception) {
        Map<String, PostriderException> failed = new LinkedHashMap<>(exception.getFailed());
        PostriderException incomplete = new PostriderException(
                new Failure(exception.getCode(), "the wait for its effects has failed: " + exception.getMessage()),
                false);
        Map<String, Object> succeeded = new LinkedHashMap<>();
        exception.getPartialResults().forEach((name, result) -> {
            if (options.transitive()
                    && !listAffectedNames(name, null, (OperationResult.Handled) result)
                            .isEmpty()) {
                failed.put(name, incomplete);
            } else {
                succeeded.put(name, result);
            }
        });
        visitedNames.stream()
                .filter(name ->
                        !succeeded.containsKey(name) && !exception.getUnknown().containsKey(name))
                .forEach(name -> failed.putIfAbsent(name, incomplete));
        return new BulkException(
                exception.getCode(), exception.getMessage(), succeeded, failed, exception.getUnknown());
    }

    private @Nullable Failure findFailure(String mailbox, OperationResult.Handled handled) {
        if (!handled.suspended().isEmpty() && !options.reportSuspended()) {
            return describeSuspension(mailbox, handled.suspended().getFirst());
        }
        for (OperationResult.DeadLetterSummary letters : handled.deadLetters()) {
            if (letters.isEffect() && !options.reportUndelivered()) {
                return new Failure(
                        ErrorCode.DEAD_LETTERS,
                        "the effect '" + letters.subject() + "' of group '"
                                + letters.group().name() + "' of mailbox '" + mailbox + "' is a dead letter: "
                                + letters.error().message());
            }
        }
        return null;
    }

    private void listTombstones(Collection<String> patterns, Consumer<List<DirectoryRequest.Tombstone>> callback) {
        new TombstoneLister(router, call, this::deferPattern, callback)
                .listMatches(options.transitive() ? patterns : List.of());
    }

    private void deferPattern(String pattern) {
        Limits limits = router.getTopology().getSnapshot().getLimits();
        if (Refusals.checkName("mailbox", pattern, limits) == null && summaryPatterns.add(pattern)) {
            deferredPatterns.add(pattern);
        }
    }

    private void finishRound(
            Map<String, OperationResult.Handled> results,
            List<DirectoryRequest.Tombstone> tombstones,
            Map<String, DeletedPath> paths) {
        long nowNs = call.getLoop().getNanoTime();
        if (paths.isEmpty()) {
            lastDiscoveryAtNs = nowNs;
        }
        Map<String, DeletedPath> nextPaths = new LinkedHashMap<>();
        results.forEach((name, handled) -> {
            OperationResult.Handled previous = lastResults.put(name, handled);
            if (previous == null) {
                lastDiscoveryAtNs = nowNs;
                roundsSinceDiscovery = 0;
            }
            if (options.transitive()) {
                listAffectedNames(name, previous, handled)
                        .forEach(destination -> nextPaths.put(destination, DeletedPath.EMPTY));
            }
        });
        for (DirectoryRequest.Tombstone tombstone : tombstones) {
            DeletedPath path = new DeletedPath(tombstone.name(), paths.get(tombstone.name()));
            tombstone.destinations().stream()
                    .filter(destination -> !path.containsName(destination))
                    .forEach(destination -> nextPaths.putIfAbsent(destination, path));
        }
        Set<String> destinations = nextPaths.keySet();
        destinations.stream().filter(Selector::isGlob).forEach(this::deferPattern);
        // The route of a failed send can have a name that no mailbox can have.
        Limits limits = router.getTopology().getSnapshot().getLimits();
        destinations.removeIf(name -> Selector.isGlob(name) || Refusals.checkName("mailbox", name, limits) != null);
        long timeoutMs = call.getOptions().timeoutMs();
        if (destinations.isEmpty() && !deferredPatterns.isEmpty()) {
            Selector selector = Selector.of(deferredPatterns);
            deferredPatterns.clear();
            new NameLister(router)
                    .expandSelector(call, selector, true, mailboxes -> awaitSelection(selector, mailboxes));
        } else if (destinations.isEmpty()) {
            call.complete(listIncompleteGroups());
        } else if (roundsSinceDiscovery++ > Math.min(lastResults.size(), MAX_CHAIN_LENGTH)
                && TimeUnit.NANOSECONDS.toMillis(nowNs - lastDiscoveryAtNs) > timeoutMs) {
            String message = "mailbox '" + destinations.iterator().next()
                    + "' still receives messages from handlers after timeoutMs " + timeoutMs;
            call.abort(new Failure(ErrorCode.TIMEOUT, message));
        } else {
            runRound(
                    destinations.stream()
                            .map(name -> new SelectedMailbox(name, null, true))
                            .toList(),
                    nextResults -> listTombstones(
                            destinations, nextTombstones -> finishRound(nextResults, nextTombstones, nextPaths)));
        }
    }

    /** Returns the mailboxes on which the mailbox {@code name} may have completed an effect between the two waits. */
    static List<String> listAffectedNames(
            String name, OperationResult.@Nullable Handled previous, OperationResult.Handled current) {
        List<String> names = new ArrayList<>();
        if (previous == null || previous.effectCount() != current.effectCount()) {
            names.addAll(current.destinations());
        }
        if (current.ownControlCount() != (previous == null ? 0 : previous.ownControlCount())) {
            names.add(name);
        }
        return names;
    }

    private List<SuspendedGroup> listIncompleteGroups() {
        List<SuspendedGroup> groups = new ArrayList<>();
        lastResults.forEach((mailbox, handled) -> {
            Map<String, SuspendedGroup> groupsByName = new LinkedHashMap<>();
            handled.suspended()
                    .forEach(group -> groupsByName.put(
                            group.name(),
                            new SuspendedGroup(mailbox, group, 0, Objects.requireNonNull(group.error()))));
            for (OperationResult.DeadLetterSummary letters : handled.deadLetters()) {
                MailboxDescription.Group group = letters.group();
                groupsByName.put(
                        group.name(),
                        new SuspendedGroup(
                                mailbox,
                                group,
                                letters.count(),
                                Objects.requireNonNullElse(group.error(), letters.error())));
            }
            groups.addAll(groupsByName.values());
        });
        return groups;
    }

    private static Failure describeSuspension(String mailbox, MailboxDescription.Group group) {
        HandlerError error = group.error();
        return new Failure(
                ErrorCode.GROUP_SUSPENDED,
                "group '" + group.name() + "' of mailbox '" + mailbox + "' is suspended"
                        + (error == null ? "" : " at offset " + error.offset() + ": " + error.message()));
    }
}
