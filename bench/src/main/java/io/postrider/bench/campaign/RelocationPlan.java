package io.postrider.bench.campaign;

import io.postrider.bench.device.SiteRange;
import io.postrider.bench.load.RunClock;
import io.postrider.bench.load.WeightedSampler;
import io.postrider.bench.load.ZipfTraffic;
import io.postrider.bench.mailbox.Layout;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/**
 * When each rig's devices change sites, and when its mailbox moves. It is a function of the campaign's parameters, so
 * all device processes compute the same plan and need no hand-over.
 *
 * <p>A mailbox is remote from its devices' relocation until it follows them. A tenth start remote, and each of those that
 * follows is replaced by a new relocation. Every other move is that of a mailbox picked by traffic, which follows after
 * two seconds. The hot mailboxes and a few others instead hop from site to site.
 */
final class RelocationPlan {
    private static final int MAILBOXES_PER_REMOTE_MAILBOX = 10;
    private static final int MAILBOXES_PER_HOPPING_MAILBOX = 10_000;
    private static final int HOPS_PER_MINUTE = 30;
    private static final long FOLLOW_DELAY_MICROS = 2 * RunClock.SECOND;
    private static final int MAX_PICK_ATTEMPTS = 16;

    private final CampaignPlan plan;
    private final Layout layout;
    private final SplittableRandom random;
    private final long runMicros;
    private final int firstHoppingIndex;
    private final List<Move> moves = new ArrayList<>();
    private final Map<Integer, List<Relocation>> relocations = new HashMap<>();
    private final Int2IntOpenHashMap initialSites = new Int2IntOpenHashMap();
    /** In the order in which they became remote. */
    private final IntLinkedOpenHashSet remoteIndexes = new IntLinkedOpenHashSet();
    /** The earliest offset of each rig's next relocation. */
    private final long[] availableOffsets;

    /** From {@code offset} microseconds into the run, a rig's devices are at {@code siteIndex}. */
    record Relocation(long offset, int siteIndex) {}

    /** The process of {@code siteIndex} moves a mailbox to the location that is {@code distance} after that site's own. */
    record Move(long offset, int mailboxIndex, int siteIndex, int distance) {}

    RelocationPlan(CampaignPlan plan) {
        this.plan = plan;
        layout = plan.layout();
        random = new SplittableRandom(plan.seed()).split();
        runMicros = plan.lab().runSeconds() * RunClock.SECOND;
        firstHoppingIndex = layout.mailboxCount() - Math.ceilDiv(layout.mailboxCount(), MAILBOXES_PER_HOPPING_MAILBOX);
        availableOffsets = new long[layout.mailboxCount()];
        if (plan.lab().relocation()
                && plan.movesPerMinute() > 0
                && layout.locations().size() > 1) {
            // With one simulated site, devices cannot relocate.
            double hopsPerMinute = planHops(plan.movesPerMinute() / (layout.siteCount() > 1 ? 2.0 : 1.0));
            if (layout.siteCount() > 1) {
                planRelocations(plan.movesPerMinute() - hopsPerMinute);
            }
        } else if (!plan.lab().relocation()
                && plan.lab().watchdogMs() > 0
                && layout.siteCount() > 1
                && layout.locations().size() > 1) {
            // A fault between sites must separate some watchdogs from their devices.
            planRemoteMailboxes();
        }
    }

    int getInitialSite(int mailboxIndex) {
        return initialSites.getOrDefault(mailboxIndex, layout.getSiteIndex(mailboxIndex));
    }

    int getLastDeviceSite(int mailboxIndex) {
        List<Relocation> history = listRelocations(mailboxIndex);
        return history.isEmpty()
                ? layout.getSiteIndex(mailboxIndex)
                : history.getLast().siteIndex();
    }

    List<Relocation> listRelocations(int mailboxIndex) {
        return relocations.getOrDefault(mailboxIndex, List.of());
    }

    /** Returns the moves that the process of {@code sites} makes, in the order of their offsets. */
    List<Move> listMoves(SiteRange sites) {
        return moves.stream()
                .filter(move -> sites.containsSite(move.siteIndex()))
                .sorted(Comparator.comparingLong(Move::offset))
                .toList();
    }

    /** Returns the planned hops per minute of all mailboxes. */
    private double planHops(double maxHopsPerMinute) {
        int[] indexes = IntStream.range(0, layout.mailboxCount())
                .filter(this::isHopping)
                .toArray();
        double hopsPerMinute = Math.min(maxHopsPerMinute, (double) HOPS_PER_MINUTE * indexes.length);
        double periodMicros = 60e6 * indexes.length / hopsPerMinute;
        int locationCount = layout.locations().size();
        for (int index : indexes) {
            int distance = 0;
            for (double offset = random.nextDouble(periodMicros); offset < runMicros; offset += periodMicros) {
                distance = (distance + random.nextInt(1, locationCount)) % locationCount;
                moves.add(new Move((long) offset, index, layout.getSiteIndex(index), distance));
            }
        }
        return hopsPerMinute;
    }

    /** Returns their number. */
    private int planRemoteMailboxes() {
        int remoteCount = (firstHoppingIndex - plan.lab().hotCount()) / MAILBOXES_PER_REMOTE_MAILBOX;
        while (remoteIndexes.size() < remoteCount) {
            int index = random.nextInt(plan.lab().hotCount(), firstHoppingIndex);
            remoteIndexes.add(index);
            initialSites.put(index, pickOtherSite(layout.getSiteIndex(index)));
        }
        return remoteCount;
    }

    private void planRelocations(double movesPerMinute) {
        int remoteCount = planRemoteMailboxes();
        ZipfTraffic traffic = plan.createTraffic();
        WeightedSampler ranks = traffic.createRankSampler();
        double intervalMicros = 60e6 / movesPerMinute;
        for (long count = 0; (count + 0.5) * intervalMicros < runMicros; count++) {
            long offset = (long) ((count + 0.5) * intervalMicros);
            boolean moved = count % 2 == 0
                    && planBusyMove(
                            offset, () -> traffic.getMailboxIndex(ranks.drawIndex(random), traffic.getEpoch(offset)));
            if (!moved && !remoteIndexes.isEmpty()) {
                addFollowingMove(remoteIndexes.firstInt(), offset);
            }
            for (int attempt = 0; attempt < MAX_PICK_ATTEMPTS && remoteIndexes.size() < remoteCount; attempt++) {
                tryRelocate(random.nextInt(layout.mailboxCount()), offset);
            }
        }
    }

    private boolean planBusyMove(long offset, IntSupplier pickByTraffic) {
        for (int attempt = 0; attempt < MAX_PICK_ATTEMPTS; attempt++) {
            int index = pickByTraffic.getAsInt();
            if (remoteIndexes.contains(index)
                    || tryRelocate(index, Math.max(offset / 2, offset - FOLLOW_DELAY_MICROS))) {
                addFollowingMove(index, offset);
                return true;
            }
        }
        return false;
    }

    private boolean tryRelocate(int index, long offset) {
        if (isHopping(index) || plan.isSilent(index) || offset < availableOffsets[index] || !remoteIndexes.add(index)) {
            return false;
        }
        Relocation relocation = new Relocation(offset, pickOtherSite(getLastDeviceSite(index)));
        relocations.computeIfAbsent(index, _ -> new ArrayList<>(1)).add(relocation);
        return true;
    }

    private void addFollowingMove(int index, long offset) {
        moves.add(new Move(offset, index, getLastDeviceSite(index), 0));
        remoteIndexes.remove(index);
        // The devices stay long enough to send their first message after the move.
        availableOffsets[index] =
                offset + Math.max(FOLLOW_DELAY_MICROS, 2 * plan.lab().getHeartbeatMicros());
    }

    /** Returns a simulated site at another location of the cluster. */
    private int pickOtherSite(int siteIndex) {
        int other;
        do {
            other = random.nextInt(layout.siteCount());
        } while ((other - siteIndex) % layout.locations().size() == 0);
        return other;
    }

    private boolean isHopping(int index) {
        return index < plan.lab().hotCount() || index >= firstHoppingIndex;
    }
}
