package io.postrider.core.directory;

import io.postrider.core.code.CodeTable;
import io.postrider.protocol.cluster.StateDigest;
import io.postrider.protocol.codec.Codec;
import io.postrider.protocol.codec.Field;
import io.postrider.protocol.codec.Tag;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.MailboxTemplate;
import io.postrider.protocol.rpc.CodeMapper;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.DirectoryRequest.NamedLocation;
import io.postrider.protocol.rpc.DirectoryRequest.NewMailbox;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.GlobSubscription;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A log entry of a directory shard. */
public sealed interface DirectoryCommand {
    Codec<DirectoryCommand> CODEC = Codec.ofStored(DirectoryCommand.class);

    /**
     * Gives each unused name a mailbox id and queues its installation, unless {@code token} has been applied.
     *
     * @param refusals the {@code mailboxes} that must not be created
     * @param specHash 0 in format 1, whose entries record no outcome
     */
    @Tag(1)
    record ReserveNames(
            long token,
            List<NewMailbox> mailboxes,
            List<GroupSpec> groups,
            @Nullable String controller,
            List<Omission> refusals,
            long specHash,
            @Field(6) List<GlobSubscription.Admitted> subscriptions)
            implements DirectoryCommand {
        ReserveNames mapCode(CodeMapper mapper) {
            return new ReserveNames(
                    token, mailboxes, mapper.mapGroups(groups), controller, refusals, specHash, subscriptions);
        }
    }

    /** The items of a request that created nothing: because of {@code failure}, or if that is null because their names exist. */
    record Omission(@Nullable Failure failure, List<Integer> indexes) {}

    /** The data shard has installed all mailboxes up to {@code lastMailboxId}. */
    @Tag(2)
    record ConfirmInstall(int shardId, long lastMailboxId) implements DirectoryCommand {}

    @Tag(3)
    record ChangeLocations(
            List<NamedLocation> moved, List<NamedLocation> deleted, List<DirectoryRequest.Tombstone> tombstones)
            implements DirectoryCommand {
        ChangeLocations(List<NamedLocation> moved, List<NamedLocation> deleted) {
            this(moved, deleted, List.of());
        }
    }

    /** Lists installed mailboxes under those of their names that are free. */
    @Tag(4)
    record AddNames(List<NamedLocation> entries) implements DirectoryCommand {}

    @Tag(5)
    record IncrementGeneration() implements DirectoryCommand {}

    /** Makes each replica hash its state, of the names only those that follow {@code afterName}. */
    @Tag(6)
    record CompareState(String afterName, @Nullable StateDigest previousDigest) implements DirectoryCommand {}

    /** The first command of each leader. */
    @Tag(7)
    record RaiseCounter(long minCounter) implements DirectoryCommand {}

    /** Replaces the names whose mailboxes a forced recovery has lost. */
    @Tag(8)
    record RecordLostNames(List<NamedLocation> entries) implements DirectoryCommand {}

    /** Ends the suspension after the forced recovery with the number {@code recoveryCount}. */
    @Tag(9)
    record FinishRecovery(long recoveryCount) implements DirectoryCommand {}

    /** A null {@code template} removes that of {@code glob}. */
    @Tag(235)
    record PutTemplate(String glob, @Nullable MailboxTemplate template, long version) implements DirectoryCommand {}

    /**
     * A removal uses the glob, name, kind, owner and token of {@code subscription}.
     *
     * @param formatVersion 0 before format 5
     */
    @Tag(238)
    record ChangeGlobSubscription(
            GlobSubscription subscription,
            boolean isRemoval,
            long ticket,
            @Field(3) int formatVersion) implements DirectoryCommand {}

    @Tag(60)
    record ChangeCodes(CodeTable.Change change) implements DirectoryCommand {}
}
