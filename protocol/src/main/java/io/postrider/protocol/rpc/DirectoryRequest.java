package io.postrider.protocol.rpc;

import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.codec.Field;
import io.postrider.protocol.codec.Tag;
import io.postrider.protocol.history.Retention;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.model.MailboxParams;
import io.postrider.protocol.model.MailboxTemplate;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.runtime.DeviceToken;
import io.postrider.protocol.runtime.Role;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Requests to a directory shard. Every name must hash to the addressed shard. */
public sealed interface DirectoryRequest extends Request {
    /** Returns the least role that may make this request. */
    default Role getRequiredRole() {
        return switch (this) {
            case LookUp _, AllocateGeneration _, CreateFromTemplate _ -> Role.DEVICE;
            case ChangeGlobSubscription change -> change.opening().isExclusive() ? Role.DEVICE : Role.OPERATOR;
            case FindGlobSubscriptions find -> find.opening().isExclusive() ? Role.DEVICE : Role.OPERATOR;
            case ListNames _,
                    ListTombstones _,
                    Create _,
                    ReleaseLostName _,
                    FindLostNames _,
                    ListLostNames _,
                    ReleaseLostNames _,
                    ResumeDirectory _,
                    PutTemplate _,
                    ListTemplates _,
                    ListGlobSubscriptions _,
                    FenceNames _,
                    FenceGlob _ -> Role.OPERATOR;
            case UpdateLocations _, ReconcileLocations _, RestoreNames _, SkipMailboxIds _, CheckRepeat _ -> Role.NODE;
        };
    }

    /** A linearizable read, answered with {@code Locations}. */
    @Tag(41)
    record LookUp(List<String> names) implements DirectoryRequest {}

    /** Answered with {@code Names}: a page of the matches after {@code afterName}, in {@code String} order. */
    @Tag(42)
    record ListNames(String glob, String afterName) implements DirectoryRequest {}

    /** Precedes a deletion: no creation of {@code names} with an earlier ticket applies later. Answered with {@code Fenced}. */
    @Tag(230)
    record FenceNames(List<String> names) implements DirectoryRequest {}

    /** Like {@link FenceNames} for all names that match. Answered with the first page of {@link ListNames}, or {@code UNAVAILABLE} if it is blocked. */
    @Tag(231)
    record FenceGlob(String glob) implements DirectoryRequest {}

    /**
     * Answered with {@code Locations} once each mailbox serves or has been refused. An existing name is left unchanged.
     *
     * @param token random, and the same for each retry, so that a late duplicate does not recreate a deleted mailbox
     * @param groups attached to each new mailbox as it is created
     * @param ticket null in the first transmission, which is then answered with {@code TicketIssued} if an item needs one
     * @param leaseMs how long the issue of a ticket blocks the fences of these names; 0 unless a deletion has refused an earlier attempt
     */
    @Tag(43)
    record Create(
            long token,
            List<NewMailbox> mailboxes,
            List<GroupSpec> groups,
            @Nullable String controller,
            @Nullable CreationTicket ticket,
            long leaseMs)
            implements DirectoryRequest {
        public Create(
                long token,
                List<NewMailbox> mailboxes,
                List<GroupSpec> groups,
                @Nullable String controller,
                @Nullable CreationTicket ticket) {
            this(token, mailboxes, groups, controller, ticket, 0);
        }
    }

    /**
     * A directory's state at a time when the caller was still waiting for its creation.
     *
     * @param deletionCount the number of deletions and fences in {@code term}
     * @param lastToken that of the latest creation. While the directory has its outcome, it has all later ones.
     */
    record CreationTicket(long term, long deletionCount, long lastToken) {}

    /**
     * Like {@link Create}, for names whose lookup has returned {@code templateVersion}.
     *
     * @param site that of the sender, or empty
     */
    @Tag(235)
    record CreateFromTemplate(
            long token,
            List<String> names,
            long templateVersion,
            String site,
            @Nullable CreationTicket ticket) implements DirectoryRequest {}

    /** Sets or removes the template of {@code glob}, unless that has had a later {@code version}. Answered with {@code Done}. */
    @Tag(236)
    record PutTemplate(String glob, @Nullable MailboxTemplate template, long version) implements DirectoryRequest {}

    /** Answered with {@code Templates}. */
    @Tag(237)
    record ListTemplates() implements DirectoryRequest {}

    /**
     * Makes the later mailboxes of {@code glob} apply {@code opening}. A removal ends that for all globs that {@code glob} covers.
     * Answered with {@code GlobChanged}, or with a {@code Generation} to use as the next {@code ticket}.
     *
     * @param ticket 0 in the first transmission
     * @param token that of the device for which a node acts, or null
     */
    @Tag(238)
    record ChangeGlobSubscription(
            String glob,
            Operation.OpenSubscription opening,
            boolean isRemoval,
            long ticket,
            @Nullable DeviceToken token)
            implements DirectoryRequest {}

    /** Asks for the entries that cover each of {@code patterns}, or that its removal would remove. Answered with {@code Coverages}. */
    @Tag(243)
    record FindGlobSubscriptions(
            List<String> patterns,
            Operation.OpenSubscription opening,
            boolean isRemoval,
            @Nullable DeviceToken token) implements DirectoryRequest {}

    /** Answered with {@code GlobSubscriptions}. */
    @Tag(239)
    record ListGlobSubscriptions() implements DirectoryRequest {}

    /** Answered with a {@code Generation} above all earlier ones. */
    @Tag(44)
    record AllocateGeneration() implements DirectoryRequest {}

    /** Nodes only. Raises the epochs of moved mailboxes, and removes deleted ones, where the mailbox id matches. */
    @Tag(45)
    record UpdateLocations(List<NamedLocation> moved, List<NamedLocation> deleted, List<Tombstone> tombstones)
            implements DirectoryRequest {}

    /** Answered with the retained {@code Tombstones} whose names match one of the names or globs in {@code patterns}. */
    @Tag(49)
    record ListTombstones(List<String> patterns) implements DirectoryRequest {}

    /** Nodes only. Fails with {@code CANCELLED} if the effect {@code requestId}, or a later one of its session, may have acted on a deleted mailbox of this name. */
    @Tag(154)
    record CheckRepeat(String name, RequestId requestId, boolean isCreation) implements DirectoryRequest {}

    /** Nodes only. Raises epochs like {@link UpdateLocations}, and is then answered with {@code ReconciledLocations}. */
    @Tag(46)
    record ReconcileLocations(List<NamedLocation> entries) implements DirectoryRequest {}

    /**
     * Nodes only. Lists each served mailbox whose name is free. Answered with {@code Done}.
     *
     * @param isUnconditional whether to do so although this shard has never had a forced recovery
     */
    @Tag(47)
    record RestoreNames(List<NamedLocation> entries, boolean isUnconditional) implements DirectoryRequest {}

    /** Removes {@code name} if its shard has lost the mailbox in a forced recovery. Answered with {@code Done} either way. */
    @Tag(48)
    record ReleaseLostName(String name) implements DirectoryRequest {}

    /** Records the names whose shards lack their mailboxes, and is then answered with {@code Done}. */
    @Tag(131)
    record FindLostNames(List<Integer> skippedShardIds) implements DirectoryRequest {}

    /** Answered with {@code Names}: some of those that {@link FindLostNames} has recorded, or none if all are released. */
    @Tag(163)
    record ListLostNames() implements DirectoryRequest {}

    /** Removes those of {@code entries} that are lost. Answered with {@code Done}. */
    @Tag(164)
    record ReleaseLostNames(List<NamedLocation> entries) implements DirectoryRequest {}

    /** Nodes only. Makes later mailbox ids exceed {@code lastMailboxId}. Answered with {@code Done}. */
    @Tag(132)
    record SkipMailboxIds(long lastMailboxId) implements DirectoryRequest {}

    /** Ends the suspension that follows a forced recovery. Answered with {@code Done}. */
    @Tag(136)
    record ResumeDirectory() implements DirectoryRequest {}

    /**
     * An outbox passes its {@code requestId}, because after a failover it repeats the creation with another token.
     *
     * @param doubtMs if not 0, a history that a forced recovery has lost may have created the mailbox too, and run it for that long
     * @param isRelocatable whether the target leaves the choice of the machine to the cluster
     * @param params null if the mailbox has those of the request's groups
     */
    record NewMailbox(
            String name,
            int shardId,
            RequestId requestId,
            long doubtMs,
            @Field(4) boolean isRelocatable,
            @Field(5) @Nullable MailboxParams params,
            @Field(10) @Nullable Retention retention) {
        public NewMailbox(String name, int shardId, RequestId requestId) {
            this(name, shardId, requestId, 0, false, null, null);
        }

        public NewMailbox withParams(@Nullable MailboxParams newParams) {
            return new NewMailbox(name, shardId, requestId, doubtMs, isRelocatable, newParams, retention);
        }

        /**
         * Returns an item that waits for an existing mailbox and creates none. Format version 1 has no flag for that, so
         * it names the catalog, for which every directory refuses a new name.
         */
        public static NewMailbox createWaitOnly(String name, RequestId requestId) {
            return new NewMailbox(name, ShardIds.CATALOG, requestId);
        }

        /** An effect is never abandoned, and an item that only waits is harmless at any time. */
        public boolean needsTicket() {
            return requestId.equals(RequestId.NONE) && ShardIds.isDataShard(shardId);
        }
    }

    record NamedLocation(String name, MailboxLocation location) {}

    /**
     * What remains of the deleted mailbox {@code name}.
     *
     * @param destinations the mailboxes that its effects addressed, so that a transitive wait can reach them
     * @param effectIds the latest control effects on it, at most one of each outbox
     */
    record Tombstone(String name, List<String> destinations, List<RequestId> effectIds) {
        public static final int MAX_EFFECT_COUNT = 4;

        public Tombstone(String name, List<String> destinations) {
            this(name, destinations, List.of());
        }
    }
}
