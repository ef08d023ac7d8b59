package io.postrider.core.directory;

import io.postrider.core.code.CodeTable;
import io.postrider.core.log.RecordSnapshots;
import io.postrider.core.log.StateSampler;
import io.postrider.core.mailbox.Interner;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.codec.Codec;
import io.postrider.protocol.codec.Tag;
import io.postrider.protocol.log.StateMachine;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.CodeMapper;
import io.postrider.protocol.rpc.DataRequest.Installation;
import io.postrider.protocol.rpc.DataRequest.NamedId;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.DirectoryRequest.NamedLocation;
import io.postrider.protocol.rpc.DirectoryRequest.NewMailbox;
import io.postrider.protocol.rpc.DirectoryResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.CounterFloors;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The replicated state of a directory shard. */
final class DirectoryState {
    static final long INITIAL_EPOCH = 1;

    /** Skipped in each new term. {@code RaiseCounter} usually skips more. */
    static final long COUNTER_GAP = 1 << 20;

    /** The floor advances by this much in about a minute. */
    private static final long MAX_VARIABLE_GAP = 1 << 26;

    private static final int CREATIONS_PER_PART = 1024;

    private static final Codec<Part> PART_CODEC = Codec.ofStored(Part.class);

    private final int shardId;
    private final NameTable names = new NameTable();
    private final TombstoneTable tombstones = new TombstoneTable();
    private final TreeMap<Integer, ArrayDeque<Installation>> unconfirmedByShard = new TreeMap<>();
    private final CreationLog creations = new CreationLog();
    private final EffectCreations effectCreations = new EffectCreations();
    private final RecentDeletions deletions = new RecentDeletions();
    private final CodeTable codes = new CodeTable();
    private final TemplateTable templates = new TemplateTable();
    /** An entry applies while the name has that location. */
    private final Map<String, MailboxLocation> lostLocations = new TreeMap<>();

    private GlobSubscriptionTable globSubscriptions = GlobSubscriptionTable.EMPTY;
    private Response lastSubscriptionResult = Response.DONE;
    private long tableBytes;
    private long term;
    private long counter;

    /** Null before format 3. */
    private @Nullable Long finishedRecoveryCount;

    sealed interface Part {}

    @Tag(1)
    record Header(
            long term,
            long counter,
            List<Long> recentTokens,
            @Nullable Long finishedRecoveryCount) implements Part {}

    @Tag(2)
    record Unconfirmed(int shardId, Installation installation) implements Part {}

    @Tag(3)
    record Name(NamedLocation entry) implements Part {}

    @Tag(4)
    record Outcome(long token, List<DirectoryCommand.Omission> omissions) implements Part {}

    @Tag(5)
    record DeletedName(DirectoryRequest.Tombstone tombstone) implements Part {}

    @Tag(6)
    record LostName(NamedLocation entry) implements Part {}

    @Tag(7)
    record Deletion(MailboxLocation location) implements Part {}

    @Tag(90)
    record EvictedNames(DirectoryRequest.Tombstone summary) implements Part {}

    @Tag(91)
    record EvictedEffect(RequestId effectId) implements Part {}

    @Tag(92)
    record CreatedByEffects(List<Long> mailboxIds, List<Long> keys) implements Part {}

    @Tag(93)
    record DeletedCreations(List<Long> keys) implements Part {}

    @Tag(60)
    record Code(GroupCode code) implements Part {}

    @Tag(235)
    record Template(DirectoryCommand.PutTemplate change) implements Part {}

    @Tag(238)
    record GlobSubscriptions(GlobSubscriptionTable table) implements Part {}

    DirectoryState(int shardId) {
        this.shardId = shardId;
    }

    TombstoneTable getTombstones() {
        return tombstones;
    }

    CreationLog getCreations() {
        return creations;
    }

    CodeTable getCodes() {
        return codes;
    }

    TemplateTable getTemplates() {
        return templates;
    }

    GlobSubscriptionTable getGlobSubscriptions() {
        return globSubscriptions;
    }

    /** Returns the result of a {@code ChangeGlobSubscription} command that has just been applied. */
    Response getLastSubscriptionResult() {
        return lastSubscriptionResult;
    }

    NameTable getNames() {
        return names;
    }

    long getNextMailboxId() {
        return counter * ShardIds.DIRECTORY_COUNT + shardId;
    }

    long getHeapBytes() {
        return names.getHeapBytes() + tableBytes;
    }

    /** Returns the result of an {@code IncrementGeneration} command that has just been applied. */
    long getGeneration() {
        return counter;
    }

    /** A clock that is far behind the counter cannot separate its values from those of a history that a restore has lost, so the gap then varies. */
    long computeMinCounter(long wallClockMs) {
        long floor = CounterFloors.computeFloor(wallClockMs);
        return counter - floor < MAX_VARIABLE_GAP
                ? floor
                : counter + COUNTER_GAP + Math.floorMod(HashCommon.murmurHash3(wallClockMs), MAX_VARIABLE_GAP);
    }

    @Nullable
    Long getFinishedRecoveryCount() {
        return finishedRecoveryCount;
    }

    boolean isLost(String name) {
        MailboxLocation location = lostLocations.get(name);
        return location != null && location.equals(names.getLocation(name));
    }

    /** Returns false for a deletion that is no longer recent. */
    boolean wasDeletedAt(MailboxLocation location) {
        return deletions.containsLocation(location);
    }

    List<String> listLostNames() {
        return lostLocations.keySet().stream().filter(this::isLost).toList();
    }

    Set<Integer> listUnconfirmedShards() {
        return unconfirmedByShard.keySet();
    }

    /** Returns the creations that {@code dataShardId} has not confirmed, in id order. */
    Collection<Installation> getUnconfirmed(int dataShardId) {
        ArrayDeque<Installation> queue = unconfirmedByShard.get(dataShardId);
        return queue == null ? List.of() : queue;
    }

    boolean isInstalled(MailboxLocation location) {
        ArrayDeque<Installation> queue = unconfirmedByShard.get(location.shardId());
        return queue == null
                || location.epoch() > INITIAL_EPOCH
                || location.mailboxId()
                        < queue.getFirst().mailboxes().getFirst().mailboxId();
    }

    void applyCommand(long entryTerm, DirectoryCommand command) {
        if (entryTerm != term) {
            counter += term == 0 ? 0 : COUNTER_GAP;
            term = entryTerm;
        }
        switch (command) {
            case DirectoryCommand.ReserveNames reservation -> reserveNames(reservation.mapCode(codes.createResolver()));
            case DirectoryCommand.ChangeCodes change -> codes.applyChange(change.change());
            case DirectoryCommand.ConfirmInstall confirmation -> confirmInstall(confirmation);
            case DirectoryCommand.PutTemplate change -> {
                templates.applyChange(change);
                measureTables();
            }
            case DirectoryCommand.ChangeGlobSubscription change -> {
                Response refusal = globSubscriptions.checkChange(change);
                globSubscriptions =
                        refusal == null ? globSubscriptions.applyChange(change, getNextMailboxId()) : globSubscriptions;
                lastSubscriptionResult = refusal == null
                        ? new DirectoryResponse.GlobChanged(globSubscriptions.findFirstMailboxId(change.subscription()))
                        : refusal;
                measureTables();
            }
            case DirectoryCommand.IncrementGeneration _ -> counter++;
            case DirectoryCommand.CompareState _ -> {}
            case DirectoryCommand.FinishRecovery finish -> {
                finishedRecoveryCount = finish.recoveryCount();
                creations.addInitialToken();
            }
            case DirectoryCommand.RaiseCounter raise -> counter = Math.max(counter, raise.minCounter());
            case DirectoryCommand.RecordLostNames lost -> {
                lostLocations.clear();
                lost.entries().forEach(entry -> lostLocations.put(entry.name(), entry.location()));
            }
            case DirectoryCommand.AddNames addition ->
                addition.entries().forEach(entry -> {
                    names.addName(entry.name(), entry.location());
                    deletions.removeMailbox(entry.location().mailboxId());
                });
            case DirectoryCommand.ChangeLocations change -> {
                change.tombstones().forEach(tombstones::addTombstone);
                change.moved().forEach(entry -> names.raiseEpoch(entry.name(), entry.location()));
                change.deleted().forEach(this::removeName);
            }
        }
    }

    private void measureTables() {
        tableBytes = templates.measureBytes() + globSubscriptions.measureBytes();
    }

    private void removeName(NamedLocation entry) {
        names.removeName(entry.name(), entry.location().mailboxId());
        if (finishedRecoveryCount != null) {
            deletions.addLocation(entry.location());
            effectCreations.recordDeletion(entry.location().mailboxId());
        }
    }

    private void reserveNames(DirectoryCommand.ReserveNames reservation) {
        if (creations.findOutcome(reservation.token()) != null) {
            return;
        }
        creations.putOutcome(reservation.token(), List.of());
        @Nullable Failure[] refusals = new Failure[reservation.mailboxes().size()];
        reservation
                .refusals()
                .forEach(refusal -> refusal.indexes().forEach(index -> refusals[index] = refusal.failure()));
        Map<Integer, List<NamedId>> createdByShard = new TreeMap<>();
        CreationLog.OutcomeBuilder outcome = new CreationLog.OutcomeBuilder();
        boolean recordsOutcome = reservation.specHash() != 0;
        for (int index = 0; index < refusals.length; index++) {
            NewMailbox mailbox = reservation.mailboxes().get(index);
            Failure refusal = refusals[index];
            RequestId requestId = mailbox.requestId();
            boolean isEffect = !requestId.equals(RequestId.NONE);
            long effectToken = computeToken(requestId);
            List<DirectoryCommand.Omission> omissions = isEffect ? findEffectOutcome(mailbox) : null;
            if (omissions == null) {
                omissions = reserveName(mailbox, refusal, createdByShard);
                // An effect is repeated after a retryable refusal.
                boolean isFinal =
                        refusal == null || !refusal.code().isRetryable() || names.getLocation(mailbox.name()) != null;
                if (isEffect && isFinal) {
                    creations.putOutcome(effectToken, recordsOutcome ? omissions : List.of());
                }
            }
            if (recordsOutcome && !omissions.isEmpty()) {
                outcome.addOmission(index, omissions.getFirst().failure());
            }
        }
        if (recordsOutcome) {
            creations.putOutcome(reservation.token(), outcome.buildOutcome());
        }
        if (reservation.subscriptions().stream()
                .anyMatch(item -> !Selector.isGlob(item.subscription().glob()))) {
            globSubscriptions = globSubscriptions.removeNames(createdByShard.values().stream()
                    .flatMap(List::stream)
                    .map(NamedId::name)
                    .collect(Collectors.toSet()));
            measureTables();
        }
        createdByShard.forEach((dataShardId, mailboxes) -> addUnconfirmed(
                dataShardId,
                new Installation(
                        mailboxes,
                        reservation.groups(),
                        reservation.controller(),
                        reservation.specHash(),
                        reservation.subscriptions())));
    }

    /** Returns null unless the effect is known to have applied. */
    private @Nullable List<DirectoryCommand.Omission> findEffectOutcome(NewMailbox mailbox) {
        List<DirectoryCommand.Omission> outcome = creations.findOutcome(computeToken(mailbox.requestId()));
        return outcome == null && effectCreations.wasDeleted(computeKey(mailbox.name(), mailbox.requestId()))
                ? List.of()
                : outcome;
    }

    private static long computeKey(String name, RequestId effectId) {
        return EffectCreations.computeKey(name, computeToken(effectId));
    }

    /** Returns the outcome of a request that has only {@code mailbox}. */
    private List<DirectoryCommand.Omission> reserveName(
            NewMailbox mailbox, @Nullable Failure refusal, Map<Integer, List<NamedId>> createdByShard) {
        long mailboxId = getNextMailboxId();
        if (refusal != null
                || !names.addName(mailbox.name(), new MailboxLocation(mailboxId, mailbox.shardId(), INITIAL_EPOCH))) {
            return List.of(new DirectoryCommand.Omission(
                    names.getLocation(mailbox.name()) == null ? refusal : null, List.of(0)));
        }
        counter++;
        if (finishedRecoveryCount != null && !mailbox.requestId().equals(RequestId.NONE)) {
            effectCreations.addCreation(mailboxId, computeKey(mailbox.name(), mailbox.requestId()));
        }
        createdByShard
                .computeIfAbsent(mailbox.shardId(), _ -> new ArrayList<>())
                .add(new NamedId(
                        mailbox.name(),
                        mailboxId,
                        mailbox.doubtMs(),
                        mailbox.isRelocatable(),
                        mailbox.params(),
                        mailbox.retention()));
        return List.of();
    }

    private static long computeToken(RequestId effectId) {
        return HashCommon.murmurHash3(effectId.sessionId()) + effectId.sequence();
    }

    /** A repeated creation is harmless while the name exists, and any other effect while it does not. */
    boolean mayHaveApplied(DirectoryRequest.CheckRepeat check) {
        if (check.isCreation() == (names.getLocation(check.name()) != null)) {
            return false;
        }
        RequestId requestId = check.requestId();
        return check.isCreation()
                ? effectCreations.wasDeleted(computeKey(check.name(), requestId))
                        || (!tombstones.listMatches(List.of(check.name())).isEmpty()
                                && creations.hasTokenFrom(computeToken(requestId)))
                : tombstones.evictedEffects.hasEffectFrom(requestId)
                        || tombstones.listEffectIds(check.name()).stream()
                                .anyMatch(id -> id.sessionId() == requestId.sessionId()
                                        && id.sequence() >= requestId.sequence());
    }

    /** Returns null unless the request with {@code token} has been applied recently. */
    @Nullable
    List<DirectoryCommand.Omission> findOutcome(long token) {
        return creations.findOutcome(token);
    }

    private void addUnconfirmed(int dataShardId, Installation installation) {
        unconfirmedByShard.computeIfAbsent(dataShardId, _ -> new ArrayDeque<>()).add(installation);
    }

    private void confirmInstall(DirectoryCommand.ConfirmInstall confirmation) {
        ArrayDeque<Installation> queue = unconfirmedByShard.get(confirmation.shardId());
        if (queue == null) {
            return;
        }
        while (!queue.isEmpty() && queue.getFirst().mailboxes().getLast().mailboxId() <= confirmation.lastMailboxId()) {
            queue.removeFirst();
        }
        if (queue.isEmpty()) {
            unconfirmedByShard.remove(confirmation.shardId());
        }
    }

    /** Returns the name after which the next sample continues. */
    String sampleContent(String afterName, StateSampler sampler) {
        sampler.addNumber(counter);
        if (globSubscriptions.getVersion() > 1) {
            sampler.addNumber(globSubscriptions.getVersion());
        }
        templates.listChanges().forEach(change -> sampler.addNumber(change.version()));
        sampler.addItems(unconfirmedByShard.values(), queue -> sampler.addNumber(queue.size()));
        sampler.addItems(tombstones.getAll(), tombstone -> sampler.addText(tombstone.name()));
        return names.sampleEntries(afterName, sampler);
    }

    StateMachine.SnapshotSource beginSnapshot(int chunkBytes) {
        ArrayDeque<Part> head = new ArrayDeque<>();
        head.add(new Header(
                term, counter, new LongArrayList(creations.getOutcomes().keySet()), finishedRecoveryCount));
        creations.getOutcomes().forEach((token, omissions) -> {
            if (!omissions.isEmpty()) {
                head.add(new Outcome(token, omissions));
            }
        });
        codes.listCodes().forEach(code -> head.add(new Code(code)));
        CodeMapper referencer = CodeMapper.createReferencer(_ -> false);
        unconfirmedByShard.forEach((dataShardId, queue) -> queue.forEach(
                installation -> head.add(new Unconfirmed(dataShardId, referencer.mapInstallation(installation)))));
        tombstones.evicted.listEntries().forEach(summary -> head.add(new EvictedNames(summary)));
        tombstones.evictedEffects.listEffectIds().forEach(effectId -> head.add(new EvictedEffect(effectId)));
        tombstones.getAll().forEach(tombstone -> head.add(new DeletedName(tombstone)));
        lostLocations.forEach((name, location) -> head.add(new LostName(new NamedLocation(name, location))));
        deletions.getLocations().forEach(location -> head.add(new Deletion(location)));
        templates.listChanges().forEach(change -> head.add(new Template(change)));
        if (globSubscriptions.getVersion() > 1) {
            head.add(new GlobSubscriptions(globSubscriptions));
        }
        addEffectCreations(head);
        Iterator<NamedLocation> entries = names.openSnapshot();
        Iterator<Part> parts = new Iterator<>() {
            @Override
            public boolean hasNext() {
                return !head.isEmpty() || entries.hasNext();
            }

            @Override
            public Part next() {
                return head.isEmpty() ? new Name(entries.next()) : head.remove();
            }
        };
        return RecordSnapshots.createSource(PART_CODEC, parts, chunkBytes, names::closeSnapshot);
    }

    private void addEffectCreations(Collection<Part> parts) {
        List<Long> mailboxIds = effectCreations.listMailboxIds();
        List<Long> keys = effectCreations.listKeys();
        for (int start = 0; start < keys.size(); start += CREATIONS_PER_PART) {
            int end = Math.min(keys.size(), start + CREATIONS_PER_PART);
            parts.add(new CreatedByEffects(mailboxIds.subList(start, end), keys.subList(start, end)));
        }
        List<Long> deletedKeys = effectCreations.listDeletedKeys();
        if (!deletedKeys.isEmpty()) {
            parts.add(new DeletedCreations(deletedKeys));
        }
    }

    /** Call it on an empty state. */
    StateMachine.SnapshotSink beginRestore() {
        CodeMapper resolver = codes.createResolver();
        Interner interner = new Interner();
        return RecordSnapshots.createSink(PART_CODEC, part -> {
                    switch (part) {
                        case Name name ->
                            names.addName(name.entry().name(), name.entry().location());
                        case Unconfirmed(int dataShardId, Installation item) ->
                            addUnconfirmed(
                                    dataShardId,
                                    new Installation(
                                            item.mailboxes(),
                                            interner.internSpecs(resolver.mapGroups(item.groups())),
                                            interner.internController(item.controller()),
                                            item.specHash(),
                                            item.subscriptions()));
                        case LostName(NamedLocation entry) -> lostLocations.put(entry.name(), entry.location());
                        case Deletion deletion -> deletions.addLocation(deletion.location());
                        case CreatedByEffects(List<Long> mailboxIds, List<Long> keys) -> {
                            for (int index = 0; index < keys.size(); index++) {
                                effectCreations.addCreation(mailboxIds.get(index), keys.get(index));
                            }
                        }
                        case DeletedCreations deleted -> deleted.keys().forEach(effectCreations::addDeletedKey);
                        case Template template -> templates.applyChange(template.change());
                        case GlobSubscriptions saved -> globSubscriptions = saved.table();
                        case Code code -> codes.addCode(code.code());
                        case Header header -> {
                            term = header.term();
                            counter = header.counter();
                            finishedRecoveryCount = header.finishedRecoveryCount();
                            header.recentTokens().forEach(token -> creations.restoreOutcome(token, List.of()));
                        }
                        case EvictedNames evicted -> tombstones.evicted.addTombstone(evicted.summary());
                        case EvictedEffect effect -> tombstones.evictedEffects.addEffect(effect.effectId());
                        case DeletedName name -> tombstones.addTombstone(name.tombstone());
                        case Outcome outcome -> creations.restoreOutcome(outcome.token(), outcome.omissions());
                    }
                })
                .andThen(this::measureTables);
    }
}
