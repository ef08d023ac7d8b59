package io.postrider.protocol.rpc;

import io.postrider.protocol.codec.Tag;
import io.postrider.protocol.model.GlobSubscriptionInfo;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.model.MailboxTemplate;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers to {@link DirectoryRequest}. */
public sealed interface DirectoryResponse extends Response {
    /** One result for each requested name, in order. */
    @Tag(41)
    record Locations(List<NameResult> results) implements DirectoryResponse {}

    /**
     * The current result for each entry's name, in order.
     *
     * @param mayLackNames whether a forced recovery of this directory shard may have lost creations
     * @param deletedIndexes the entries whose mailboxes are known to have been deleted at their location, in ascending order
     */
    @Tag(42)
    record ReconciledLocations(List<NameResult> results, boolean mayLackNames, List<Integer> deletedIndexes)
            implements DirectoryResponse {
        public boolean mayLackName(int index) {
            return mayLackNames && !wasDeleted(index);
        }

        public boolean wasDeleted(int index) {
            return Collections.binarySearch(deletedIndexes, index) >= 0;
        }
    }

    /** A page, possibly empty, and the {@code afterName} of the next one, or null after the last. */
    @Tag(43)
    record Names(
            List<DirectoryRequest.NamedLocation> entries,
            @Nullable String nextAfterName) implements DirectoryResponse {}

    @Tag(44)
    record Generation(long generation) implements DirectoryResponse {}

    /**
     * No copy of the creation request can apply from now on. The caller repeats it with {@code ticket} and a new token.
     *
     * @param mayHaveApplied whether an earlier copy may have applied, and its outcome has been evicted
     */
    @Tag(46)
    record TicketIssued(DirectoryRequest.CreationTicket ticket, boolean mayHaveApplied) implements DirectoryResponse {}

    /** The names at {@code blockedIndexes}, which ascend, are not fenced, because a repeated creation has a lease on them. */
    @Tag(230)
    record Fenced(List<Integer> blockedIndexes) implements DirectoryResponse {}

    /** {@code evictedDestinations} are names and globs that cover the destinations of matches that are no longer retained. */
    @Tag(45)
    record Tombstones(List<DirectoryRequest.Tombstone> tombstones, List<String> evictedDestinations)
            implements DirectoryResponse {}

    /** In the order of their precedence. */
    @Tag(235)
    record Templates(List<MailboxTemplate> templates) implements DirectoryResponse {}

    /** The shard's mailboxes from {@code firstMailboxId} are created with the change, and a listing has all earlier ones. */
    @Tag(238)
    record GlobChanged(long firstMailboxId) implements DirectoryResponse {}

    @Tag(243)
    record Coverages(List<Coverage> coverages) implements DirectoryResponse {}

    /** For how many of a pattern's mailboxes an earlier call has opened a subscription. */
    enum Coverage {
        NONE,
        /** Those within the patterns of another token. */
        PARTIAL,
        FULL
    }

    @Tag(239)
    record GlobSubscriptions(List<GlobSubscriptionInfo> subscriptions) implements DirectoryResponse {}

    /**
     * Usually one component is non-null. Both are if the name is reserved and its shard has not responded. Neither is if an
     * earlier attempt created the mailbox and it has been deleted.
     *
     * @param existed in the answer to a creation, whether the name was in use, so that the request created nothing
     * @param isLost whether a forced recovery has lost the mailbox at {@code location}
     * @param templateVersion in the answer to a lookup of a missing name, that of its template, or 0
     */
    record NameResult(
            @Nullable MailboxLocation location,
            @Nullable Failure failure,
            boolean existed,
            boolean isLost,
            long templateVersion) {
        public NameResult(
                @Nullable MailboxLocation location, @Nullable Failure failure, boolean existed, boolean isLost) {
            this(location, failure, existed, isLost, 0);
        }

        public NameResult(@Nullable MailboxLocation location, @Nullable Failure failure, boolean existed) {
            this(location, failure, existed, false);
        }

        public NameResult(@Nullable MailboxLocation location, @Nullable Failure failure) {
            this(location, failure, false);
        }
    }
}
