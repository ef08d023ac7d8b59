package io.postrider.protocol.model;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The recent messages that a mailbox got from {@code site}, and from the site at which it is. */
public record MoveGain(String mailbox, String site, long siteCount, long localCount) {
    public static final double DEFAULT_MIN_GAIN = 0.2;
    public static final Comparator<MoveGain> LARGEST_FIRST = Comparator.comparingLong(
                    (MoveGain gain) -> gain.localCount - gain.siteCount)
            .thenComparing(MoveGain::mailbox);

    private static final int MIN_STANDARD_DEVIATIONS = 4;

    /**
     * Returns the move to the busiest of {@code liveSites}, or null unless the difference of the two sites' counts is positive
     * and at least the fraction {@code minGain} of their sum.
     */
    public static @Nullable MoveGain findBest(
            String mailbox, List<SiteTraffic> traffic, String localSite, Set<String> liveSites, double minGain) {
        SiteTraffic busiest = new SiteTraffic("", 0);
        long localCount = 0;
        for (SiteTraffic source : traffic) {
            if (source.site().equals(localSite)) {
                localCount = source.messageCount();
            } else if (liveSites.contains(source.site()) && source.messageCount() > busiest.messageCount()) {
                busiest = source;
            }
        }
        long difference = busiest.messageCount() - localCount;
        return difference > 0 && (double) difference / (busiest.messageCount() + localCount) >= minGain
                ? new MoveGain(mailbox, busiest.site(), busiest.messageCount(), localCount)
                : null;
    }

    /** Returns whether two sites that send at random times and equal rates would hardly ever differ so much. */
    public boolean isSignificant() {
        return siteCount - localCount >= MIN_STANDARD_DEVIATIONS * Math.sqrt((double) siteCount + localCount);
    }
}
