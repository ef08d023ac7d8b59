package io.postrider.routing;

import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.rpc.DirectoryResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.runtime.Backoff;
import io.postrider.protocol.runtime.Cancellable;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows one mailbox through its moves, on behalf of an operation or a channel.
 *
 * <p>A hint counts only if it has a higher epoch of the same mailbox id. From the second consecutive redirect the
 * directory is asked as well, so a stale location costs a bounded number of round trips.
 *
 * <p>A forced recovery can undo a move that only callers remember. If the shard keeps refusing or is unreachable, the
 * directory's location is therefore tried whatever its epoch. If the directory merely lags, a hint leads back.
 */
public abstract class MailboxTracker {
    private static final Backoff STALE_DIRECTORY_BACKOFF = new Backoff(1, 500);
    private static final int MIN_REDIRECTS_FOR_OLDER_EPOCH = 8;

    private final Locator locator;
    private final String name;
    private long mailboxId;
    private int shardId;
    private long epoch = -1;
    private int redirectCount;
    private Cancellable pendingLookup = Cancellable.NONE;

    /** A {@code mailboxId} of 0 stands for whichever mailbox has the name. */
    protected MailboxTracker(Locator locator, String name, long mailboxId) {
        this.locator = locator;
        this.name = name;
        this.mailboxId = mailboxId;
    }

    /** The mailbox should be tried at {@link #getShardId}, in place of any attempt in progress. */
    protected abstract void onLocated();

    /**
     * The directory refused the lookup or no longer maps the name to this mailbox id.
     *
     * @param replacement the mailbox that has the name now, if any
     */
    protected abstract void onLost(Failure failure, @Nullable MailboxLocation replacement);

    /** Returns whether the call frees the name of a mailbox that a forced recovery has lost. Any other call fails. */
    protected boolean releasesLostName() {
        return false;
    }

    /** Returns the sender's site if a template may create the mailbox now, and otherwise null. */
    protected @Nullable String getCreationSite() {
        return null;
    }

    public final String getName() {
        return name;
    }

    public final long getMailboxId() {
        return mailboxId;
    }

    public final int getShardId() {
        return shardId;
    }

    public final MailboxLocation getLocation() {
        return new MailboxLocation(mailboxId, shardId, epoch);
    }

    /** Returns whether the cache maps the name to another mailbox id. */
    public final boolean isSuperseded() {
        MailboxLocation cached = locator.getCachedLocation(name);
        return mailboxId != 0 && cached != null && cached.mailboxId() != mailboxId;
    }

    /** Asks the directory whether the mailbox has left its shard, which is unreachable. */
    public final void verifyLocation() {
        lookUpLocation(listed -> {
            if (revertLocation(listed)) {
                onLocated();
            }
        });
    }

    /** Adopts the cached location if it is newer, and returns whether it was. */
    protected final boolean adoptCachedLocation() {
        return adoptLocation(locator.getCachedLocation(name));
    }

    /** Adopts {@code location} if it is newer, and returns whether it was. */
    protected final boolean adoptLocation(@Nullable MailboxLocation location) {
        if (location == null || (mailboxId != 0 && location.mailboxId() != mailboxId) || location.epoch() <= epoch) {
            return false;
        }
        replaceLocation(location);
        return true;
    }

    protected final void replaceLocation(MailboxLocation location) {
        mailboxId = location.mailboxId();
        shardId = location.shardId();
        epoch = location.epoch();
    }

    /** Finds the next shard to try after the current one said that it does not host the mailbox. */
    protected final void followRedirect(@Nullable MailboxLocation hint) {
        cancelLookup();
        redirectCount++;
        boolean cacheAdopted = adoptCachedLocation();
        if (adoptLocation(hint)) {
            locator.cacheLocation(name, getLocation());
            if (redirectCount > 1) {
                // Only the cache needs the result: the next redirect reads it from there.
                locator.lookUpName(name, _ -> {});
            }
            onLocated();
        } else if (cacheAdopted) {
            onLocated();
        } else {
            lookUpLocation();
        }
    }

    /** Asks the directory. If that knows nothing newer, the current shard is tried again after a delay. */
    protected final void lookUpLocation() {
        lookUpLocation(listed -> {
            if (redirectCount >= MIN_REDIRECTS_FOR_OLDER_EPOCH) {
                revertLocation(listed);
            }
            pendingLookup = STALE_DIRECTORY_BACKOFF.scheduleRetry(locator.getLoop(), redirectCount, this::onLocated);
        });
    }

    /** Adopts {@code listed}, whose epoch is not higher, if it names another shard. Returns whether it did. */
    private boolean revertLocation(MailboxLocation listed) {
        if (listed.shardId() == shardId) {
            return false;
        }
        replaceLocation(listed);
        locator.replaceCachedLocation(name, listed);
        return true;
    }

    private void lookUpLocation(Consumer<MailboxLocation> onNotNewer) {
        cancelLookup();
        Consumer<DirectoryResponse.NameResult> onResult = result -> {
            pendingLookup = Cancellable.NONE;
            MailboxLocation location = result.location();
            if (location == null) {
                onLost(Objects.requireNonNull(result.failure()), null);
            } else if (adoptLocation(location)) {
                onLocated();
            } else if (location.mailboxId() == mailboxId && result.isLost() && !releasesLostName()) {
                String message =
                        "mailbox '" + name + "' was lost in a forced recovery; delete it with force to free its name";
                // A call on a glob would silently skip a mailbox that is not found.
                onLost(new Failure(ErrorCode.UNAVAILABLE, message), null);
            } else if (location.mailboxId() == mailboxId) {
                onNotNewer.accept(location);
            } else {
                String message = "mailbox '" + name + "' was deleted and created again";
                onLost(new Failure(ErrorCode.MAILBOX_NOT_FOUND, message), location);
            }
        };
        String site = getCreationSite();
        pendingLookup =
                site == null ? locator.lookUpName(name, onResult) : locator.lookUpOrCreate(name, site, onResult);
    }

    /** Records that the current shard hosts the mailbox. */
    protected final void confirmLocation() {
        redirectCount = 0;
    }

    protected final void cancelLookup() {
        pendingLookup.cancel();
        pendingLookup = Cancellable.NONE;
    }
}
