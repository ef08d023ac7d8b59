package io.postrider.protocol.calls;

import io.postrider.protocol.client.CallOptions;
import io.postrider.protocol.client.DeadLetterReference;
import io.postrider.protocol.client.DetachedGroup;
import io.postrider.protocol.client.EncodedValue;
import io.postrider.protocol.client.ExclusiveSubscription;
import io.postrider.protocol.client.FailedEvent;
import io.postrider.protocol.client.MailboxDeadLetter;
import io.postrider.protocol.client.MailboxInfo;
import io.postrider.protocol.client.MailboxLog;
import io.postrider.protocol.client.MailboxMove;
import io.postrider.protocol.client.MessageHistory;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.client.Subscription;
import io.postrider.protocol.client.SuspendedGroup;
import io.postrider.protocol.client.WaitOptions;
import io.postrider.protocol.cluster.ClusterStatus;
import io.postrider.protocol.cluster.NodeStatus;
import io.postrider.protocol.cluster.RecoveryMode;
import io.postrider.protocol.history.HistoryQuery;
import io.postrider.protocol.history.ReplayOptions;
import io.postrider.protocol.history.Retention;
import io.postrider.protocol.model.GlobSubscriptionInfo;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.model.LogLine;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.MailboxTemplate;
import io.postrider.protocol.model.MoveGain;
import io.postrider.protocol.model.RebalancingPolicy;
import io.postrider.protocol.model.RecordedEffects;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.model.Webhook;
import io.postrider.protocol.rpc.ClusterResponse;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.rpc.Refusals;
import io.postrider.protocol.runtime.Backoff;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.topology.TopologySnapshot;
import io.postrider.routing.access.Router;
import io.postrider.routing.admin.ClusterAdmin;
import io.postrider.routing.sending.Producer;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The control operations of a cluster, on one event loop.
 *
 * <p>Any thread may call them. Their futures complete on the loop, so dependent stages must not block, and fail with a
 * {@link PostriderException}. Cancelling a future stops its retries but does not undo what was applied.
 */
public class ClusterClient {
    private final Router router;
    private final CallRunner runner;
    private final SessionPool sessions;
    private final CallOptions options;
    private final NameLister names;
    private final SelectionCalls selections;
    private final PlacementCalls placements;
    private final DeadLetterCalls deadLetters;
    private final LogCalls logs;

    public ClusterClient(Router router) {
        this(router, new CallRunner(router), new SessionPool(router.getLoop()), CallOptions.DEFAULT, null);
    }

    private ClusterClient(
            Router router,
            CallRunner runner,
            SessionPool sessions,
            CallOptions options,
            @Nullable DeadLetterCalls sharedDeadLetters) {
        this.router = router;
        this.runner = runner;
        this.sessions = sessions;
        this.options = options;
        names = new NameLister(router);
        selections = new SelectionCalls(router, sessions, names);
        placements = new PlacementCalls(router, sessions);
        logs = new LogCalls(router, sessions);
        deadLetters = sharedDeadLetters == null ? new DeadLetterCalls(selections) : sharedDeadLetters;
    }

    /** Returns a view of this client whose calls use {@code newOptions}. */
    public final ClusterClient withOptions(CallOptions newOptions) {
        return new ClusterClient(router, runner, sessions, newOptions, deadLetters);
    }

    /** Fetches the catalog's nodes and shards. If no node responds, it returns the cached ones or waits for the first. */
    public final CompletableFuture<TopologySnapshot> getTopology() {
        return runner.runCall("getTopology", options, call -> fetchTopology(call, 0));
    }

    public final CompletableFuture<Void> createMailbox(String name) {
        return createMailbox(name, Target.ANY);
    }

    public final CompletableFuture<Void> createMailbox(String name, Target target) {
        return createMailbox(new MailboxSpec(name, target, List.of(), null));
    }

    public final CompletableFuture<Void> createMailbox(MailboxSpec spec) {
        return createMailboxes(List.of(spec));
    }

    /** Creates the mailboxes whose names do not exist, and fails for those that exist with other groups or another controller. */
    public final CompletableFuture<Void> createMailboxes(List<MailboxSpec> specs) {
        List<MailboxSpec> copy = List.copyOf(specs);
        return runner.runCall("createMailboxes", options, call -> placements.createMailboxes(call, copy));
    }

    /** Replaces the template with the same glob. Existing mailboxes do not change. */
    public final CompletableFuture<Void> setMailboxTemplate(MailboxTemplate template) {
        return runner.runCall(
                "setMailboxTemplate",
                options,
                call -> TemplateCalls.putTemplate(router, call, template.getGlob(), template));
    }

    public final CompletableFuture<Void> removeMailboxTemplate(String glob) {
        return runner.runCall(
                "removeMailboxTemplate", options, call -> TemplateCalls.putTemplate(router, call, glob, null));
    }

    /** Returns the templates in the order of their precedence. */
    public final CompletableFuture<List<MailboxTemplate>> listMailboxTemplates() {
        return runner.runCall("listMailboxTemplates", options, call -> TemplateCalls.listTemplates(router, call));
    }

    /** Unless {@code force}, waits for accepted messages and effects, and fails instead of discarding a message or dead letter. */
    public final CompletableFuture<Void> deleteMailbox(Selector selector, boolean force) {
        Operation.Delete forcedDeletion = new Operation.Delete(true, true);
        return runner.runCall(
                "deleteMailbox",
                options,
                call -> names.expandForDeletion(call, selector, mailboxes -> {
                    if (force) {
                        new BulkRun<OperationResult>(router, sessions, call, mailboxes, _ -> call.complete(null))
                                .startItems(item -> item.executeDeletion(forcedDeletion, item::succeed));
                    } else {
                        new StagedDeletion(router, sessions, call).deleteMailboxes(mailboxes);
                    }
                }));
    }

    /** Returns the first {@code limit} names that match {@code glob}, in order. It reads only the directory. */
    public final CompletableFuture<List<String>> listNames(String glob, int limit) {
        return runner.runCall("listNames", options, call -> {
            Arguments.checkMinimum("limit", limit, 0);
            names.listMatches(
                    call,
                    glob,
                    limit,
                    matches -> call.complete(
                            matches.stream().map(SelectedMailbox::name).toList()));
        });
    }

    /** Describes the selected mailboxes that exist. */
    public final CompletableFuture<List<MailboxInfo>> listMailboxes(Selector selector) {
        return runner.runCall(
                "listMailboxes",
                options.withAllowEmpty(true),
                call -> selections.describeSelection(call, selector, false, call::complete));
    }

    public final CompletableFuture<Optional<MailboxInfo>> describeMailbox(String name) {
        return runner.runCall("describeMailbox", options.withAllowEmpty(true), call -> {
            Arguments.checkMailboxName(name, getCachedLimits());
            selections.describeSelection(
                    call,
                    Selector.of(name),
                    true,
                    infos -> call.complete(infos.stream().findFirst()));
        });
    }

    public final CompletableFuture<Map<String, Long>> attachGroup(Selector selector, GroupSpec group) {
        return attachGroup(selector, List.of(group));
    }

    /** Fails with {@code MISSED_MESSAGES} where a first group would miss messages that subscribers have acknowledged. */
    public final CompletableFuture<Map<String, Long>> attachGroup(Selector selector, List<GroupSpec> groups) {
        return attachGroup(selector, groups, false);
    }

    /** With {@code force}, it also attaches a first group that misses messages, and returns their number by mailbox. */
    public final CompletableFuture<Map<String, Long>> attachGroup(
            Selector selector, List<GroupSpec> groups, boolean force) {
        return installGroups("attachGroup", selector, new Operation.AttachGroups(List.copyOf(groups), force));
    }

    /**
     * Attaches groups that first replay the history, or that are shadows. It returns once the replay has begun, and
     * {@code waitUntilHandled} awaits its end. With {@code force}, the result has the number of skipped events by mailbox.
     */
    public final CompletableFuture<Map<String, Long>> attachGroup(
            Selector selector, List<GroupSpec> groups, ReplayOptions replay) {
        return installGroups("attachGroup", selector, new Operation.AttachGroups(List.copyOf(groups), false, replay));
    }

    private CompletableFuture<Map<String, Long>> installGroups(
            String callName, Selector selector, Operation operation) {
        return runner.runCall(
                callName,
                options,
                call -> selections.executeOperation(
                        call,
                        selector,
                        operation,
                        result -> result instanceof OperationResult.Counted missed ? missed.count() : 0L,
                        counts -> {
                            counts.values().removeIf(count -> count == 0);
                            call.complete(counts);
                        }));
    }

    /** Replaces the code of an attached group, and keeps its briefcase, cursor and timers. */
    public final CompletableFuture<Void> replaceGroup(Selector selector, GroupSpec group) {
        return replaceGroup(selector, group, false);
    }

    /** With {@code immediate}, the new code also handles the backlog, and a slow run of the old code is discarded. */
    public final CompletableFuture<Void> replaceGroup(Selector selector, GroupSpec group, boolean immediate) {
        return applyOperation("replaceGroup", selector, new Operation.ReplaceGroup(group, immediate));
    }

    /** Builds a new briefcase from the history beside the old group, and takes over once that has caught up. The result is that of {@code attachGroup}. */
    public final CompletableFuture<Map<String, Long>> replaceGroup(
            Selector selector, GroupSpec group, ReplayOptions replay) {
        return installGroups("replaceGroup", selector, new Operation.ReplaceGroup(group, false, replay));
    }

    /** Returns by mailbox the latest effects of replayed runs or of a shadow group, once the replay is finished. */
    public final CompletableFuture<Map<String, RecordedEffects>> listRecordedEffects(Selector selector, String group) {
        return runner.runCall(
                "listRecordedEffects",
                options,
                call -> selections.executeOperation(
                        call,
                        selector,
                        new Operation.ListRecordedEffects(group),
                        result -> ((OperationResult.Recorded) result).effects(),
                        call::complete));
    }

    /**
     * Like {@code replaceGroup} with the group's own code, but does not migrate the briefcase.
     *
     * @param paramsByMailbox returns the encoded params for a mailbox name; it runs on the event loop
     */
    public final CompletableFuture<Void> setParams(
            Selector selector, String group, Function<String, byte[]> paramsByMailbox, boolean immediate) {
        return runner.runCall(
                "setParams", options, call -> selections.setParams(call, selector, group, paramsByMailbox, immediate));
    }

    /** Detaches a group after it has handled all that was accepted before, or at once with {@code force}. */
    public final CompletableFuture<Map<String, DetachedGroup>> detachGroup(
            Selector selector, String group, boolean force) {
        Operation operation = new Operation.DetachGroup(group, force, true);
        return runner.runCall(
                "detachGroup",
                options,
                call -> selections.executeOperation(
                        call,
                        selector,
                        operation,
                        result -> DetachedGroup.of((OperationResult.Detached) result),
                        call::complete));
    }

    /** Retries a suspended group's message, or with {@code skip} keeps it as a dead letter. */
    public final CompletableFuture<Void> resumeGroup(Selector selector, String group, boolean skip) {
        return applyOperation("resumeGroup", selector, new Operation.ResumeGroup(group, skip));
    }

    public final CompletableFuture<EncodedValue> getBriefcase(String mailbox, String group) {
        return runner.runCall("getBriefcase", options.withAllowEmpty(false), call -> {
            Arguments.checkMailboxName(mailbox, getCachedLimits());
            selections.readBriefcases(
                    call, Selector.of(mailbox), group, briefcases -> call.complete(briefcases.get(mailbox)));
        });
    }

    public final CompletableFuture<Map<String, EncodedValue>> getBriefcases(Selector selector, String group) {
        return runner.runCall(
                "getBriefcases", options, call -> selections.readBriefcases(call, selector, group, call::complete));
    }

    /** Starts or changes the history of the selected mailboxes. A null {@code retention} discards it. */
    public final CompletableFuture<Void> setRetention(Selector selector, @Nullable Retention retention) {
        return applyOperation("setRetention", selector, new Operation.SetRetention(retention));
    }

    /** Reads the history of a mailbox with retention, up to its newest message. The result names what is missing. */
    public final CompletableFuture<MessageHistory> readMessages(String mailbox, HistoryQuery query) {
        return readMessages(mailbox, query, Long.MAX_VALUE);
    }

    /** Leaves a remainder once the messages have reached {@code maxBytes}, which they can exceed by a page of about 1 MiB, or after two waits for unreachable shards. */
    public final CompletableFuture<MessageHistory> readMessages(String mailbox, HistoryQuery query, long maxBytes) {
        return runner.runCall("readMessages", options, call -> {
            Arguments.checkMailboxName(mailbox, getCachedLimits());
            Arguments.throwIfFailed(Refusals.checkQuery(query));
            new HistoryRead(router, call, mailbox, query, maxBytes).readPage(query.mailboxId(), query.offsets());
        });
    }

    /** Completes when every selected mailbox serves at {@code target}. */
    public final CompletableFuture<Map<String, OperationResult.Located>> moveMailbox(Selector selector, Target target) {
        return runner.runCall(
                "moveMailbox",
                options,
                call -> names.expandSelector(
                        call, selector, mailboxes -> placements.moveMailboxes(call, mailboxes, _ -> target)));
    }

    public final CompletableFuture<Map<String, OperationResult.Located>> moveMailboxes(List<MailboxMove> moves) {
        List<MailboxMove> copy = List.copyOf(moves);
        return runner.runCall("moveMailboxes", options, call -> placements.moveMailboxes(call, copy));
    }

    /** Returns the moves that would put each mailbox at the live site that sends it most, largest gain first. */
    public final CompletableFuture<List<MailboxMove>> planMoves(Selector selector, int maxMoves) {
        return planMoves(selector, maxMoves, MoveGain.DEFAULT_MIN_GAIN);
    }

    /** Omits the moves whose gain is below {@code minGain}; see {@link MoveGain#findBest}. */
    public final CompletableFuture<List<MailboxMove>> planMoves(Selector selector, int maxMoves, double minGain) {
        return runner.runCall("planMoves", options, call -> {
            Arguments.checkMinimum("maxMoves", maxMoves, 0);
            Arguments.throwIfFailed(Refusals.checkMinGain(minGain));
            selections.describeSelection(
                    call,
                    selector,
                    false,
                    infos -> call.setStep(new ClusterAdmin(router, call::finish)
                            .listLiveSites(sites ->
                                    call.complete(PlacementCalls.planMoves(infos, sites, maxMoves, minGain)))));
        });
    }

    /** Replaces the cluster's rebalancing policy, or removes it if {@code policy} is null. */
    public final CompletableFuture<Void> setRebalancing(@Nullable RebalancingPolicy policy) {
        return runner.runCall("setRebalancing", options, call -> placements.setRebalancing(call, policy));
    }

    /** Reads the limits from the catalog. */
    public final CompletableFuture<Limits> readLimits() {
        return runner.runCall("readLimits", options, call -> new LimitsChange(router, call, Map.of()).start());
    }

    /** Changes the limits with these names, and returns all limits once every node has them. */
    public final CompletableFuture<Limits> setLimits(Map<String, Long> valuesByName) {
        Map<String, Long> copy = new TreeMap<>(valuesByName);
        return runner.runCall("setLimits", options, call -> new LimitsChange(router, call, copy).start());
    }

    public final CompletableFuture<ClusterResponse.Rebalancing> getRebalancing() {
        return runner.runCall("getRebalancing", options, call -> placements.readRebalancing(call, call::complete));
    }

    public final CompletableFuture<List<SuspendedGroup>> waitUntilHandled(Selector selector) {
        return waitUntilHandled(selector, WaitOptions.DEFAULT);
    }

    /**
     * Waits until all that was accepted before is handled and committed, and the resulting effects are delivered. Returns the
     * groups that have skipped an event, and those that {@code waitOptions} asks for.
     */
    public final CompletableFuture<List<SuspendedGroup>> waitUntilHandled(Selector selector, WaitOptions waitOptions) {
        Producer producer = router.getSendContext().clock.getProducer();
        return runner.runCall(
                "waitUntilHandled",
                options,
                call -> names.expandSelector(
                        call,
                        selector,
                        mailboxes -> new HandledWaiter(router, sessions, call, waitOptions)
                                .startWait(producer, selector, mailboxes)));
    }

    public final CompletableFuture<List<MailboxDeadLetter>> listDeadLetters(Selector selector) {
        return runner.runCall("listDeadLetters", options, call -> deadLetters.listLetters(call, selector));
    }

    public final CompletableFuture<Long> deleteDeadLetters(Selector selector) {
        return deleteDeadLetters(selector, false);
    }

    /**
     * Deletes the dead letters that this client has listed, or all with {@code force}, and returns their number. Fails for a
     * mailbox that has dead letters of which it has listed none.
     */
    public final CompletableFuture<Long> deleteDeadLetters(Selector selector, boolean force) {
        return runner.runCall("deleteDeadLetters", options, call -> deadLetters.deleteListed(call, selector, force));
    }

    /** Deletes those of {@code letters} that still exist, and returns their number. */
    public final CompletableFuture<Long> deleteDeadLetters(List<? extends DeadLetterReference> letters) {
        List<DeadLetterReference> copy = List.copyOf(letters);
        return runner.runCall(
                "deleteDeadLetters",
                options.withAllowEmpty(true),
                call -> deadLetters.applyToLetters(call, copy, Operation.DeleteDeadLetters::new));
    }

    /** Hands each skipped message to its own group again and repeats each failed send. Returns their number. */
    public final CompletableFuture<Long> replayDeadLetters(Selector selector, boolean force) {
        Operation operation = new Operation.ReplayDeadLetters(null, force);
        return runner.runCall(
                "replayDeadLetters", options, call -> deadLetters.sumCounts(call, selector, _ -> operation));
    }

    /** Replays those of {@code letters} that still exist. Only {@code force} repeats a send that is in doubt. */
    public final CompletableFuture<Long> replayDeadLetters(List<? extends DeadLetterReference> letters, boolean force) {
        List<DeadLetterReference> copy = List.copyOf(letters);
        return runner.runCall(
                "replayDeadLetters",
                options,
                call -> deadLetters.applyToLetters(
                        call, copy, selection -> new Operation.ReplayDeadLetters(selection, force)));
    }

    /** Returns the event at which each suspended group has stopped. */
    public final CompletableFuture<List<FailedEvent>> listSuspendedGroups(Selector selector) {
        return runner.runCall("listSuspendedGroups", options, call -> deadLetters.listFailedEvents(call, selector));
    }

    /** Returns the retained {@code ctx.log} lines after {@code afterId}, or none if there is none within {@code waitMs}. */
    public final CompletableFuture<List<LogLine>> readLog(String mailbox, long afterId, long waitMs) {
        return runner.runCall(
                "readLog",
                options,
                call -> pollLog(call, mailbox, 0, afterId, waitMs, log -> call.complete(log.lines())));
    }

    /** Fails unless {@code mailbox} has {@code mailboxId} or that is 0, because each mailbox of a name numbers its lines from 1. */
    public final CompletableFuture<MailboxLog> readLog(String mailbox, long mailboxId, long afterId, long waitMs) {
        return runner.runCall(
                "readLog", options, call -> pollLog(call, mailbox, mailboxId, afterId, waitMs, call::complete));
    }

    private void pollLog(
            Call<?> call, String mailbox, long mailboxId, long afterId, long waitMs, Consumer<MailboxLog> onRead) {
        Arguments.checkMailboxName(mailbox, getCachedLimits());
        logs.pollLog(call, mailbox, mailboxId, afterId, router.getLoop().getNanoTime(), waitMs, onRead);
    }

    /**
     * Returns the retained {@code ctx.log} lines of the mailboxes that match {@code glob}, and omits those without any.
     *
     * @param afterIds by mailbox id, the id of the last line to skip
     */
    public final CompletableFuture<List<MailboxLog>> readLogs(String glob, Map<Long, Long> afterIds) {
        Map<Long, Long> copy = new HashMap<>(afterIds);
        return runner.runCall(
                "readLogs",
                options,
                call -> names.listMatches(
                        call, glob, Integer.MAX_VALUE, matches -> logs.readLogs(call, matches, copy)));
    }

    /** Opens the durable cursor {@code name}, which is created if it does not exist. */
    public final CompletableFuture<Subscription> openSubscription(String mailbox, String name) {
        return openSubscription(mailbox, name, null);
    }

    /** Also lets the device tokens named {@code reader} open and acknowledge the subscription, which needs the operator role. */
    public final CompletableFuture<Subscription> openSubscription(
            String mailbox, String name, @Nullable String reader) {
        return runner.runCall("openSubscription", options, call -> {
            runner.replyWaits.watchSenders();
            Arguments.checkName("subscription", name, getCachedLimits());
            if (reader != null) {
                Arguments.checkName("reader", reader, getCachedLimits());
            }
            openCursor(
                    call,
                    mailbox,
                    new Operation.OpenSubscription(name, false, "", Objects.requireNonNullElse(reader, "")));
        });
    }

    /** For a gateway: opens the durable cursor {@code name}, which is then safe from the {@link #deleteHeldSubscription} of other holders. */
    public final CompletableFuture<Subscription> openHeldSubscription(String mailbox, String name, long holderId) {
        return runner.runCall("openSubscription", options, call -> {
            runner.replyWaits.watchSenders();
            Arguments.checkName("subscription", name, getCachedLimits());
            openCursor(
                    call, mailbox, new Operation.OpenSubscription(name, false, "", "", false, null, false, holderId));
        });
    }

    /** Deletes the cursor {@code name}, unless another holder than {@code holderId} has opened it last. */
    public final CompletableFuture<Void> deleteHeldSubscription(String mailbox, String name, long holderId) {
        return deleteCursor(
                new SelectedMailbox(mailbox, null, false),
                new Operation.DeleteSubscription(name, "", false, false, holderId));
    }

    /** Joins the readers of {@code name} in the mailboxes that match {@code selector}, now or later. */
    public final CompletableFuture<ExclusiveSubscription> openExclusiveSubscription(Selector selector, String name) {
        return openExclusiveSubscription(selector, name, null);
    }

    /** {@code reader} is as in {@code openSubscription}. */
    public final CompletableFuture<ExclusiveSubscription> openExclusiveSubscription(
            Selector selector, String name, @Nullable String reader) {
        return openExclusiveReader(selector, name, reader, ReaderSettings.DEFAULT, options, opened -> opened);
    }

    protected final <T> CompletableFuture<T> openExclusiveReader(
            Selector selector,
            String name,
            @Nullable String reader,
            ReaderSettings settings,
            CallOptions callOptions,
            Function<ExclusiveReader, T> wrapper) {
        String owner = settings.token() == null ? "" : settings.token().name();
        Operation.OpenSubscription opening = new Operation.OpenSubscription(
                name, false, owner, Objects.requireNonNullElse(reader, ""), false, null, true);
        return runner.runCall("openSubscription", callOptions, call -> {
            Arguments.checkName("subscription", name, getCachedLimits());
            if (reader != null) {
                Arguments.checkName("reader", reader, getCachedLimits());
            }
            ExclusiveCursors cursors =
                    new ExclusiveCursors(router, runner, sessions, callOptions, selector, opening, settings);
            cursors.openExisting(
                    call,
                    () -> call.complete(wrapper.apply(new ExclusiveReader(router, runner, callOptions, cursors))));
        });
    }

    /** Posts each message to {@code webhook}, in order and at least once. A glob covers later mailboxes too. An existing sink keeps its position. */
    public final CompletableFuture<Void> createSink(Selector selector, String name, Webhook webhook) {
        Operation.OpenSubscription opening = new Operation.OpenSubscription(name, false, "", "", false, webhook, false);
        return runner.runCall(
                "createSink",
                options,
                call -> new GlobSubscriptionCalls(router, runner, sessions, selector, opening, null)
                        .openSubscription(call, _ -> call.complete(null)));
    }

    /** Ends a sink, which discards the messages that it has yet to post. Fails with {@code NO_MATCH} if there is none, unless {@code allowEmpty}. */
    public final CompletableFuture<Void> deleteSink(Selector selector, String name) {
        return runner.runCall(
                "deleteSink",
                options,
                new GlobSubscriptionCalls(
                                router, runner, sessions, selector, new Operation.OpenSubscription(name, false), null)
                        ::deleteSubscription);
    }

    /** Returns the sinks and exclusive subscriptions that new mailboxes get. */
    public final CompletableFuture<List<GlobSubscriptionInfo>> listGlobSubscriptions() {
        return runner.runCall("listGlobSubscriptions", options, call -> GlobTableCalls.listEntries(router, call));
    }

    /** Follows the messages that {@code mailbox} accepts from now on, without consuming them. */
    public final CompletableFuture<Subscription> openTail(String mailbox) {
        return openTail(mailbox, false);
    }

    /** With {@code startsAtOldest}, the tail also gets the earlier messages that the mailbox still has. */
    public final CompletableFuture<Subscription> openTail(String mailbox, boolean startsAtOldest) {
        return runner.runCall("openTail", options, call -> {
            String name = "tail-"
                    + HexFormat.of().toHexDigits(router.getLoop().getRandom().nextLong());
            openCursor(call, mailbox, new Operation.OpenSubscription(name, true, "", "", startsAtOldest));
        });
    }

    /** Sets the controller of {@code scope} to a JavaScript object expression, or removes it if {@code source} is null. */
    public final CompletableFuture<Void> setController(ControllerScope scope, @Nullable String source) {
        CompletableFuture<Void> result = changeController(scope, source);
        var _ = result.whenComplete(
                (_, _) -> router.getSendContext().controllerChangeCount.incrementAndGet());
        return result;
    }

    private CompletableFuture<Void> changeController(ControllerScope scope, @Nullable String source) {
        String mailbox = scope.mailbox();
        if (mailbox != null) {
            return applyOperation("setController", Selector.of(mailbox), new Operation.SetController(source));
        }
        return runner.runCall("setController", options, call -> {
            Arguments.checkCode(List.of(), source, getCachedLimits());
            call.setAbortHandler(failure -> new PostriderException(failure, true));
            Consumer<String> explainTimeout = waitReason -> call.setAbortHandler(failure ->
                    new PostriderException(new Failure(failure.code(), failure.message() + ": " + waitReason), true));
            call.setStep(new ClusterAdmin(router).setController(scope.site(), source, explainTimeout, call::finish));
        });
    }

    public final CompletableFuture<List<NodeStatus>> listNodes() {
        return runner.runCall(
                "listNodes",
                options,
                call -> call.setStep(new ClusterAdmin(router, call::finish).listNodes(call::complete)));
    }

    public final CompletableFuture<ClusterStatus> getStatus() {
        return runner.runCall(
                "getStatus",
                options,
                call -> call.setStep(new ClusterAdmin(router, call::finish).getStatus(call::complete)));
    }

    /** Empties and retires the nodes that match {@code target}. Progress counts replicas. */
    public final CompletableFuture<Void> drain(Target target) {
        return runner.runCall("drain", options, call -> {
            call.setAbortHandler(failure -> new PostriderException(failure, true));
            ClusterAdmin admin = new ClusterAdmin(router);
            // One replica can copy history for longer than the timeout.
            Cancellable watch =
                    admin.watchHistoryCopies(Math.clamp(options.timeoutMs() / 4, 1000, 15_000), call::recordProgress);
            Cancellable drain = admin.drain(target, new CountdownProgress(call), call::finish);
            call.setStep(() -> {
                watch.cancel();
                drain.cancel();
            });
        });
    }

    /** Revives the shards that have lost their quorum for good, and returns their ids. */
    public final CompletableFuture<List<Integer>> recover(RecoveryMode mode) {
        return runner.runCall("recover", options, call -> {
            call.setAbortHandler(failure -> new PostriderException(failure, true));
            call.setStep(new ClusterAdmin(router, call::finish).recover(mode, call::complete));
        });
    }

    /**
     * Gives up a site that is permanently off, and deletes the mailboxes that have no replica elsewhere. Repeat it after a failure.
     *
     * @param lostNameListener receives the names of those mailboxes in batches, before they are deleted, and must not block
     * @param rolledBackNameListener likewise receives the mailboxes that this call has recovered from a minority of their replicas
     */
    public final CompletableFuture<Void> abandonSite(
            String site, Consumer<List<String>> lostNameListener, Consumer<List<String>> rolledBackNameListener) {
        return runner.runCall("abandonSite", options, call -> {
            call.setAbortHandler(failure -> new PostriderException(failure, true));
            call.setStep(new ClusterAdmin(router, call::finish)
                    .abandonSite(site, lostNameListener, rolledBackNameListener, call::finish));
        });
    }

    protected final CallRunner getRunner() {
        return runner;
    }

    private Limits getCachedLimits() {
        return router.getTopology().getSnapshot().getLimits();
    }

    private void fetchTopology(Call<TopologySnapshot> call, int retryCount) {
        router.getTopology().refresh(() -> {
            TopologySnapshot snapshot = router.getTopology().getSnapshot();
            if (snapshot.getVersion() > 0) {
                call.complete(snapshot);
            } else {
                call.setStep(Backoff.DEFAULT.scheduleRetry(
                        router.getLoop(), retryCount, () -> fetchTopology(call, retryCount + 1)));
            }
        });
    }

    private CompletableFuture<Void> applyOperation(String callName, Selector selector, Operation operation) {
        return runner.runCall(
                callName,
                options,
                call -> selections.executeOperation(
                        call, selector, operation, result -> result, _ -> call.complete(null)));
    }

    private void openCursor(Call<Subscription> call, String mailbox, Operation.OpenSubscription opening) {
        List<SelectedMailbox> selected = List.of(new SelectedMailbox(mailbox, null, false));
        BulkRun<Subscription> run =
                new BulkRun<>(router, sessions, call, selected, results -> call.complete(results.get(mailbox)));
        run.startItems(item -> item.executeOperation(
                opening,
                result -> item.succeed(new StreamingSubscription(
                        router,
                        runner,
                        options,
                        new DirectoryRequest.NamedLocation(mailbox, item.getLocation()),
                        opening,
                        ((OperationResult.Messages) result).nextOffset(),
                        location -> deleteCursor(
                                new SelectedMailbox(mailbox, location, true),
                                new Operation.DeleteSubscription(opening.name()))))));
    }

    private CompletableFuture<Void> deleteCursor(SelectedMailbox mailbox, Operation.DeleteSubscription deletion) {
        return runner.runCall(
                "deleteSubscription",
                options,
                call -> new BulkRun<OperationResult>(router, sessions, call, List.of(mailbox), _ -> call.complete(null))
                        .startItems(item -> item.executeOperation(deletion, item::succeed)));
    }
}
