package io.postrider.core.directory;

import io.postrider.core.code.CodeServer;
import io.postrider.core.context.ShardContext;
import io.postrider.core.heap.HeapCharge;
import io.postrider.core.log.DigestTimer;
import io.postrider.core.log.ShardService;
import io.postrider.core.log.StateSampler;
import io.postrider.core.shard.lifecycle.apply.Failures;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.log.ReplicatedLog;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Glob;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.model.MailboxTemplate;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.DirectoryResponse;
import io.postrider.protocol.rpc.DirectoryResponse.NameResult;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.GlobSubscription;
import io.postrider.protocol.rpc.Refusals;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.Principal;
import io.postrider.protocol.topology.TopologySource;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One replica of a partition of the directory, which maps mailbox names to locations. */
public final class DirectoryShard implements ShardService {
    /** Bounds the time for which one request occupies the event loop. */
    static final int MAX_REQUEST_NAMES = 100_000;

    private static final long MAX_PENDING_BYTES = 64 << 20;
    private static final int MAX_GENERATION_WAITERS = 100_000;
    private static final int MAX_LOSS_QUERIES = 4096;

    private final ShardContext context;
    private final HeapCharge heapCharge;
    private final TopologySource topology;
    private final CreationAdmission admission;

    private final Map<String, Cancellable> lossQueries = new LinkedHashMap<>();
    private final Set<String> namesDeletedInSuspension = new HashSet<>();
    private DirectoryState state;
    private @Nullable ReplicatedLog log;

    /** Non-null exactly while this replica leads. */
    private @Nullable CreationServer creations;

    private @Nullable NameRestorer restorer;
    private @Nullable LostNameScan lostNameScan;
    private @Nullable CodeServer codes;
    private int generationWaiterCount;
    private Cancellable digestTimer = Cancellable.NONE;
    private String lastSampledName = "";

    public DirectoryShard(ShardContext context, TopologySource topology) {
        this.context = context;
        heapCharge = new HeapCharge(context.pages().getHeapBudget());
        this.topology = topology;
        admission = new CreationAdmission(context, topology);
        state = new DirectoryState(context.shardId());
    }

    @Override
    public void start(ReplicatedLog replicatedLog) {
        log = replicatedLog;
    }

    @Override
    public void onRequest(Request request, Principal principal, Consumer<Response> responder) {
        Request resolved = Objects.requireNonNull(codes).resolveRequest(request, principal.role(), responder);
        if (resolved == null) {
            return;
        }
        if (!(resolved instanceof DirectoryRequest directoryRequest)) {
            responder.accept(Refusals.createWrongShardFailure(request, context.shardId()));
            return;
        }
        Failure refusal = Refusals.checkRole(request, principal.role(), directoryRequest.getRequiredRole());
        if (refusal != null) {
            responder.accept(refusal);
            return;
        }
        if (isSuspended() && dependsOnLostEntries(directoryRequest)) {
            responder.accept(new Response.NotLeader(0, null));
            return;
        }
        switch (directoryRequest) {
            case DirectoryRequest.ResumeDirectory _ -> finishRecovery(() -> responder.accept(Response.DONE));
            case DirectoryRequest.LookUp lookUp -> lookUpNames(lookUp.names(), responder);
            case DirectoryRequest.ListNames list ->
                getLog().confirmLeadership(() ->
                        responder.accept(state.getNames().listNames(new Glob(list.glob()), list.afterName())));
            case DirectoryRequest.FenceNames fence -> fenceNames(fence.names(), responder);
            case DirectoryRequest.FenceGlob fence ->
                Objects.requireNonNull(creations).fenceGlob(fence.glob(), responder);
            case DirectoryRequest.ListTombstones list ->
                getLog().confirmLeadership(() -> responder.accept(new DirectoryResponse.Tombstones(
                        state.getTombstones().listMatches(list.patterns()),
                        state.getTombstones().evicted.listDestinations(list.patterns()))));
            case DirectoryRequest.CheckRepeat check ->
                getLog().confirmLeadership(() -> responder.accept(
                        state.mayHaveApplied(check) ? Failures.describeRepeat(check.name()) : Response.DONE));
            case DirectoryRequest.Create create -> createMailboxes(create, responder);
            case DirectoryRequest.CreateFromTemplate create -> createFromTemplate(create, principal, responder);
            case DirectoryRequest.PutTemplate put -> putTemplate(put, responder);
            case DirectoryRequest.ChangeGlobSubscription change ->
                Objects.requireNonNull(creations)
                        .globSubscriptions
                        .changeEntry(change, principal.resolveDelegate(change.token()), responder);
            case DirectoryRequest.FindGlobSubscriptions find ->
                Objects.requireNonNull(creations)
                        .globSubscriptions
                        .findEntries(find, principal.resolveDelegate(find.token()), responder);
            case DirectoryRequest.ListGlobSubscriptions _ ->
                getLog().confirmLeadership(() -> responder.accept(
                        new DirectoryResponse.GlobSubscriptions(state.getGlobSubscriptions().subscriptions().stream()
                                .map(GlobSubscription::toInfo)
                                .toList())));
            case DirectoryRequest.ListTemplates _ ->
                getLog().confirmLeadership(() -> responder.accept(
                        new DirectoryResponse.Templates(state.getTemplates().listTemplates())));
            case DirectoryRequest.AllocateGeneration _ -> allocateGeneration(responder);
            case DirectoryRequest.ReleaseLostName release -> {
                releaseIfLost(release.name());
                responder.accept(Response.DONE);
            }
            case DirectoryRequest.FindLostNames find ->
                Objects.requireNonNull(lostNameScan).scanNames(find.skippedShardIds(), responder);
            case DirectoryRequest.ListLostNames _ ->
                getLog().confirmLeadership(() -> responder.accept(new DirectoryResponse.Names(
                        state.listLostNames().stream()
                                .limit(MAX_LOSS_QUERIES)
                                .map(name -> new DirectoryRequest.NamedLocation(
                                        name,
                                        Objects.requireNonNull(state.getNames().getLocation(name))))
                                .toList(),
                        null)));
            case DirectoryRequest.ReleaseLostNames release ->
                proposeCommand(
                        new DirectoryCommand.ChangeLocations(
                                List.of(),
                                release.entries().stream()
                                        .filter(entry -> state.isLost(entry.name()))
                                        .toList()),
                        () -> responder.accept(Response.DONE));
            case DirectoryRequest.SkipMailboxIds skip ->
                proposeCommand(
                        new DirectoryCommand.RaiseCounter(
                                skip.lastMailboxId() / ShardIds.DIRECTORY_COUNT + DirectoryState.COUNTER_GAP),
                        () -> responder.accept(Response.DONE));
            case DirectoryRequest.ReconcileLocations reconcile -> reconcileLocations(reconcile.entries(), responder);
            case DirectoryRequest.RestoreNames restore ->
                getLog().confirmLeadership(() -> restoreNames(restore, responder));
            case DirectoryRequest.UpdateLocations update -> {
                Objects.requireNonNull(restorer).withdrawCandidates(update.deleted());
                if (isSuspended()) {
                    update.deleted().forEach(entry -> namesDeletedInSuspension.add(entry.name()));
                }
                proposeCommand(
                        new DirectoryCommand.ChangeLocations(update.moved(), update.deleted(), update.tombstones()),
                        () -> responder.accept(Response.DONE));
            }
        }
    }

    /** Until the data shards have reclaimed their names, a recovered directory would deny them or give them to new mailboxes. */
    private boolean isSuspended() {
        Long finishedCount = state.getFinishedRecoveryCount();
        return finishedCount != null && finishedCount < getLog().getRecoveryCount();
    }

    private boolean dependsOnLostEntries(DirectoryRequest request) {
        return switch (request) {
            case DirectoryRequest.LookUp lookUp ->
                lookUp.names().stream()
                        .anyMatch(name ->
                                state.getNames().getLocation(name) == null && !namesDeletedInSuspension.contains(name));
            case DirectoryRequest.Create _,
                    DirectoryRequest.CreateFromTemplate _,
                    DirectoryRequest.ListNames _,
                    DirectoryRequest.FenceGlob _,
                    DirectoryRequest.AllocateGeneration _ -> true;
            default -> false;
        };
    }

    private void finishRecovery(Runnable onApplied) {
        proposeCommand(new DirectoryCommand.FinishRecovery(getLog().getRecoveryCount()), onApplied);
    }

    private void lookUpNames(List<String> names, Consumer<Response> responder) {
        Failure refusal = checkNames(names);
        if (refusal != null) {
            responder.accept(refusal);
            return;
        }
        getLog().confirmLeadership(() -> responder.accept(new DirectoryResponse.Locations(
                names.stream().map(this::lookUpName).toList())));
    }

    @Override
    public Response readHints(List<String> names) {
        Failure refusal = checkNames(names);
        return refusal != null
                ? refusal
                : new DirectoryResponse.Locations(
                        names.stream().map(this::lookUpName).toList());
    }

    private void fenceNames(List<String> names, Consumer<Response> responder) {
        Failure refusal = checkNames(names);
        if (refusal == null) {
            Objects.requireNonNull(creations).fenceNames(names, responder);
        } else {
            responder.accept(refusal);
        }
    }

    private NameResult lookUpName(String name) {
        MailboxLocation location = state.getNames().getLocation(name);
        if (location != null) {
            return new NameResult(location, null, false, state.isLost(name));
        }
        TemplateTable.Entry template = state.getTemplates().findEntry(name);
        return new NameResult(
                null,
                new Failure(ErrorCode.MAILBOX_NOT_FOUND, "mailbox '" + name + "' does not exist"),
                false,
                false,
                template == null ? 0 : template.version());
    }

    /** A directory that has lost nothing lacks only the names of deleted mailboxes. */
    private void restoreNames(DirectoryRequest.RestoreNames request, Consumer<Response> responder) {
        if (request.isUnconditional() || getLog().hasAcceptedDataLoss()) {
            Objects.requireNonNull(restorer)
                    .restoreNames(
                            request.entries().stream()
                                    .filter(entry -> request.isUnconditional() || !state.wasDeletedAt(entry.location()))
                                    .toList(),
                            responder);
        } else {
            responder.accept(Response.DONE);
        }
    }

    private void reconcileLocations(List<DirectoryRequest.NamedLocation> entries, Consumer<Response> responder) {
        Runnable respond = () -> responder.accept(new DirectoryResponse.ReconciledLocations(
                entries.stream().map(entry -> lookUpName(entry.name())).toList(),
                getLog().hasAcceptedDataLoss(),
                IntStream.range(0, entries.size())
                        .filter(index -> state.wasDeletedAt(entries.get(index).location()))
                        .boxed()
                        .toList()));
        List<DirectoryRequest.NamedLocation> moved = entries.stream()
                .filter(entry -> state.getNames().isOlderThan(entry.name(), entry.location()))
                .toList();
        if (moved.isEmpty()) {
            getLog().confirmLeadership(respond);
        } else {
            proposeCommand(new DirectoryCommand.ChangeLocations(moved, List.of()), respond);
        }
    }

    /**
     * A shard keeps a departed mailbox until the directory has its new location. An installed mailbox is therefore lost
     * or deleted if its shard lacks it, and its location is the same before and after that answer.
     */
    private void releaseIfLost(String name) {
        MailboxLocation location = state.getNames().getLocation(name);
        if (location == null
                || !state.isInstalled(location)
                || lossQueries.containsKey(name)
                || lossQueries.size() == MAX_LOSS_QUERIES) {
            return;
        }
        Request query = new DataRequest.QueryMailbox(location.mailboxId());
        lossQueries.put(name, context.cluster().callShard(location.shardId(), query, response -> {
            lossQueries.remove(name);
            if (response instanceof DataResponse.MailboxPresence(DataResponse.Presence presence, boolean _, boolean _)
                    && presence == DataResponse.Presence.ABSENT) {
                getLog().confirmLeadership(() -> removeIfUnchanged(new DirectoryRequest.NamedLocation(name, location)));
            }
        }));
    }

    private void removeIfUnchanged(DirectoryRequest.NamedLocation entry) {
        if (entry.location().equals(state.getNames().getLocation(entry.name()))) {
            proposeCommand(new DirectoryCommand.ChangeLocations(List.of(), List.of(entry)), () -> {});
        }
    }

    private void allocateGeneration(Consumer<Response> responder) {
        if (generationWaiterCount == MAX_GENERATION_WAITERS) {
            responder.accept(createOverloadFailure());
            return;
        }
        generationWaiterCount++;
        proposeCommand(new DirectoryCommand.IncrementGeneration(), () -> {
            generationWaiterCount--;
            responder.accept(new DirectoryResponse.Generation(state.getGeneration()));
        });
    }

    private void createMailboxes(DirectoryRequest.Create request, Consumer<Response> responder) {
        CreationServer server = Objects.requireNonNull(creations);
        Failure refusal = checkNames(request.mailboxes().stream()
                .map(DirectoryRequest.NewMailbox::name)
                .toList());
        if (refusal != null) {
            responder.accept(refusal);
        } else if (getLog().getPendingBytes() > MAX_PENDING_BYTES && !server.isPending(request)) {
            responder.accept(createOverloadFailure());
        } else {
            server.createMailboxes(request, responder);
        }
    }

    private void createFromTemplate(
            DirectoryRequest.CreateFromTemplate request, Principal principal, Consumer<Response> responder) {
        Failure refusal = checkNames(request.names());
        if (refusal != null) {
            responder.accept(refusal);
            return;
        }
        CreationServer termServer = creations;
        new TemplateCreator(context.cluster(), state.getTemplates(), (create, onCreated) -> {
                    if (creations == termServer) {
                        createMailboxes(create, onCreated);
                    }
                })
                .createMailboxes(request, principal, responder);
    }

    private void putTemplate(DirectoryRequest.PutTemplate request, Consumer<Response> responder) {
        MailboxTemplate template = request.template();
        CreationServer termServer = creations;
        Consumer<@Nullable Failure> onChecked = failure -> {
            Failure refusal = failure != null || template == null
                    ? failure
                    : state.getTemplates()
                            .checkAddition(template, context.pages().getHeapBudget());
            if (refusal != null) {
                responder.accept(refusal);
            } else if (creations == termServer) {
                proposeCommand(
                        new DirectoryCommand.PutTemplate(request.glob(), template, request.version()),
                        () -> responder.accept(Response.DONE));
            }
        };
        if (template == null) {
            onChecked.accept(null);
        } else {
            admission.checkCode(template.spec().groups(), template.spec().controller(), onChecked);
        }
    }

    private @Nullable Failure checkNames(List<String> names) {
        if (names.size() > MAX_REQUEST_NAMES) {
            return new Failure(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the request has " + names.size() + " names; the limit is " + MAX_REQUEST_NAMES);
        }
        for (String name : names) {
            if (ShardIds.getDirectoryShard(name) != context.shardId()) {
                return new Failure(
                        ErrorCode.INVALID_ARGUMENT,
                        "name '" + name + "' does not belong to directory shard " + context.shardId());
            }
        }
        return null;
    }

    private Failure createOverloadFailure() {
        return new Failure(ErrorCode.UNAVAILABLE, "directory shard " + context.shardId() + " is overloaded");
    }

    private void proposeCommand(DirectoryCommand command, Runnable onApplied) {
        if (command instanceof DirectoryCommand.ChangeLocations change) {
            CreationServer server = Objects.requireNonNull(creations);
            change.deleted().forEach(entry -> server.onDeletionProposed(entry.name()));
        }
        DirectoryCommand logged = command instanceof DirectoryCommand.ReserveNames reservation
                ? reservation.mapCode(Objects.requireNonNull(codes).createReferencer())
                : command;
        getLog().propose(DirectoryCommand.CODEC.encode(logged), onApplied);
    }

    private ReplicatedLog getLog() {
        return Objects.requireNonNull(log);
    }

    @Override
    public void apply(long index, long term, Slice entry, @Nullable Object attachment) {
        DirectoryCommand command = DirectoryCommand.CODEC.decode(entry);
        state.applyCommand(term, command);
        heapCharge.setBytes(state.getHeapBytes());
        if (command instanceof DirectoryCommand.CompareState comparison) {
            StateSampler sampler = new StateSampler(index);
            lastSampledName = state.sampleContent(comparison.afterName(), sampler);
            getLog().compareState(DigestTimer.BUCKET, sampler.getHash(), comparison.previousDigest());
        }
        if (attachment instanceof Runnable onApplied) {
            onApplied.run();
        }
    }

    @Override
    public void onLeadershipAcquired(long term) {
        generationWaiterCount = 0;
        proposeCommand(
                new DirectoryCommand.RaiseCounter(
                        state.computeMinCounter(context.loop().getWallClockMs())),
                () -> {});
        if (state.getFinishedRecoveryCount() == null) {
            finishRecovery(() -> {});
        }
        lostNameScan = new LostNameScan(context.cluster(), topology, state, this::proposeCommand);
        codes = new CodeServer(
                context,
                getLog(),
                state.getCodes(),
                change -> proposeCommand(new DirectoryCommand.ChangeCodes(change), () -> {}));
        creations = new CreationServer(term, context, state, getLog(), admission, this::proposeCommand);
        creations.start();
        restorer = new NameRestorer(context.cluster(), state.getNames(), this::proposeCommand);
        digestTimer = new DigestTimer(
                context.loop(),
                getLog(),
                context.settings().sweepPeriodMs(),
                digest -> proposeCommand(new DirectoryCommand.CompareState(lastSampledName, digest), () -> {}));
    }

    @Override
    public void onLeadershipLost() {
        lossQueries.values().forEach(Cancellable::cancel);
        lossQueries.clear();
        namesDeletedInSuspension.clear();
        digestTimer.cancel();
        Objects.requireNonNull(creations).stop();
        creations = null;
        Objects.requireNonNull(restorer).stop();
        restorer = null;
        Objects.requireNonNull(lostNameScan).stop();
        lostNameScan = null;
        Objects.requireNonNull(codes).stop();
        codes = null;
    }

    @Override
    public List<String> listProblems() {
        if (isSuspended()) {
            return List.of(ShardService.describeSuspension(context.shardId()));
        }
        List<String> names = state.listLostNames();
        return names.isEmpty()
                ? List.of()
                : List.of("a forced recovery has lost the mailboxes of " + names.size() + " names in directory shard "
                        + context.shardId() + ", such as '" + names.getFirst() + "': delete them with force");
    }

    @Override
    public long getStateBytes() {
        return heapCharge.getBytes();
    }

    @Override
    public SnapshotSource beginSnapshot() {
        return state.beginSnapshot(context.settings().chunkBytes());
    }

    @Override
    public SnapshotSink beginRestore() {
        state = new DirectoryState(context.shardId());
        return state.beginRestore().andThen(() -> heapCharge.setBytes(state.getHeapBytes()));
    }

    @Override
    public long getHeapBytes() {
        return heapCharge.getBytes();
    }

    @Override
    public void close() {
        heapCharge.setBytes(0);
    }
}
