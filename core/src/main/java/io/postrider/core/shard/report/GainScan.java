package io.postrider.core.shard.report;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.term.Leadership;
import io.postrider.protocol.model.Glob;
import io.postrider.protocol.model.MoveGain;
import io.postrider.protocol.rpc.DataRequest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Consumer;

/** Finds the mailboxes that a rebalancing policy should move, in steps that are too short to delay messages. */
public final class GainScan {
    private static final int MAILBOXES_PER_STEP = 256;

    private final Leadership leadership;
    private final DataRequest.FindGains request;
    private final Consumer<List<MoveGain>> onDone;
    private final List<Glob> globs;
    private final Set<String> liveSites;
    private final Set<String> excludedNames;
    private final Iterator<Mailbox> mailboxes;
    /** The best gains so far, smallest first. */
    private final PriorityQueue<MoveGain> gains = new PriorityQueue<>(MoveGain.LARGEST_FIRST.reversed());

    public GainScan(Leadership leadership, DataRequest.FindGains request, Consumer<List<MoveGain>> onDone) {
        this.leadership = leadership;
        this.request = request;
        this.onDone = onDone;
        globs = request.policy().patterns().stream().map(Glob::new).toList();
        liveSites = new HashSet<>(request.liveSites());
        excludedNames = new HashSet<>(request.excludedNames());
        mailboxes = new ArrayList<>(leadership.state.getMailboxes()).iterator();
    }

    public void scanMailboxes() {
        for (int count = 0; count < MAILBOXES_PER_STEP && mailboxes.hasNext(); count++) {
            addGain(mailboxes.next());
        }
        if (mailboxes.hasNext()) {
            leadership.schedule(1, this::scanMailboxes);
        } else {
            onDone.accept(List.copyOf(gains));
        }
    }

    private void addGain(Mailbox mailbox) {
        // Handlers' sends do not count, because two mailboxes that send to each other would exchange their sites.
        MoveGain gain = MoveGain.findBest(
                mailbox.name,
                Descriptions.sumTraffic(mailbox, false),
                leadership.context.node().site(),
                liveSites,
                request.policy().minGain());
        if (gain != null
                && gain.isSignificant()
                && !mailbox.deleting
                && mailbox.moves.isEmpty()
                && !excludedNames.contains(mailbox.name)
                && globs.stream().anyMatch(glob -> glob.matchesName(mailbox.name))) {
            gains.add(gain);
            if (gains.size() > request.maxCount()) {
                gains.remove();
            }
        }
    }
}
