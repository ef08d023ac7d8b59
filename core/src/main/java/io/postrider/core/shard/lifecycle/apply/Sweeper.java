package io.postrider.core.shard.lifecycle.apply;

import io.postrider.core.log.StateSampler;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.MailboxDigests;
import io.postrider.core.shard.outbox.state.Route;
import io.postrider.core.state.Command;
import io.postrider.core.state.ShardState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** Reclaims idle state. Idle time is counted in sweeps, so a jump of the wall clock expires no channel or request. */
public final class Sweeper {
    /** Each bucket is swept once a minute, so that no single sweep stalls the event loop. */
    public static final int BUCKET_COUNT = 16;

    private Sweeper() {}

    public static int getBucket(long mailboxId) {
        return (int) ((mailboxId * 0x9e3779b97f4a7c15L) >>> 60);
    }

    /** Returns the hash of the swept mailboxes, by which replicas compare their states. */
    public static long sweep(ShardState state, Command.Sweep command) {
        int bucket = command.bucket();
        StateSampler sampler = new StateSampler(StateSampler.combineHash(state.timeMs, bucket));
        List<Mailbox> mailboxes = new ArrayList<>();
        for (long mailboxId : Arrays.stream(state.copyMailboxIds())
                .filter(id -> getBucket(id) == bucket)
                .sorted()
                .toArray()) {
            Mailbox mailbox = Objects.requireNonNull(state.findForUpdate(mailboxId));
            // The mailbox may have come from a shard whose clock is ahead.
            if (command.period() == 0 || command.period() != mailbox.lastSweepPeriod) {
                mailbox.lastSweepPeriod = command.period();
                sweepMailbox(state, mailbox, command.keepsNumbering());
            }
            state.heap.measureMailbox(mailbox);
            sampler.addNumber(MailboxDigests.hashPositions(mailbox));
            mailboxes.add(mailbox);
        }
        sampler.addItems(mailboxes, mailbox -> MailboxDigests.sampleContent(mailbox, sampler));
        if (state.store.markSparsePages()) {
            state.getMailboxes().forEach(mailbox -> mailbox.inbox.compact());
        }
        if (bucket == 0) {
            state.interner.evictUnused();
        }
        return sampler.getHash();
    }

    /** In a recovered mailbox, a new route would take the earlier channels of this one for those of a lost history. */
    private static boolean mayHaveLeftChannel(Mailbox mailbox, Route route) {
        return mailbox.getOrCreateOutbox().isRecovered()
                && (route.destinationId == 0 || route.getKnownChannelId() != 0);
    }

    private static void sweepMailbox(ShardState state, Mailbox mailbox, boolean keepsNumbering) {
        int maxIdleMinutes = state.limits.idleChannelMinutes();
        mailbox.sweep(state.timeMs, maxIdleMinutes, keepsNumbering);
        for (Route route : List.copyOf(mailbox.getRoutes())) {
            if (route.entries.isEmpty()
                    && !mayHaveLeftChannel(mailbox, route)
                    && ++route.idleMinutes > maxIdleMinutes) {
                state.removeRoute(mailbox, route);
            }
        }
    }
}
