package io.postrider.core.directory;

import io.postrider.protocol.codec.Codec;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.rpc.DirectoryRequest.NamedLocation;
import io.postrider.protocol.rpc.DirectoryRequest.NewMailbox;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A log entry of a directory shard. */
public sealed interface DirectoryCommand {
    Codec<DirectoryCommand> CODEC = Codec.of(DirectoryCommand.class);

    /** Gives each unused name a mailbox id and queues its installation, unless {@code token} has been applied. */
    record ReserveNames(
            long token,
            List<NewMailbox> mailboxes,
            List<GroupSpec> groups,
            @Nullable String controller) implements DirectoryCommand {}

    /** The data shard has installed all mailboxes up to {@code lastMailboxId}. */
    record ConfirmInstall(int shardId, long lastMailboxId) implements DirectoryCommand {}

    record ChangeLocations(List<NamedLocation> moved, List<NamedLocation> deleted) implements DirectoryCommand {}

    /** Lists installed mailboxes under those of their names that are free. Release 0.3.0 cannot decode it. */
    record AddNames(List<NamedLocation> entries) implements DirectoryCommand {}

    record IncrementGeneration() implements DirectoryCommand {}
}
