package io.postrider.core.catalog;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/** Keeps the rebalancer from moving a mailbox again soon. The period doubles while a mailbox keeps moving or failing to. */
final class MoveCooldowns {
    private static final long MIN_PERIOD_NS = TimeUnit.MINUTES.toNanos(5);
    private static final long MAX_PERIOD_NS = TimeUnit.HOURS.toNanos(24);

    private final Map<String, Cooldown> cooldownsByName = new TreeMap<>();
    /** The mailboxes that were proposed during their period. Only those are worth sending to the shards. */
    private final Set<String> excludedNames = new TreeSet<>();

    private record Cooldown(long startNs, long periodNs) {}

    void startPeriod(String name, long nowNs) {
        Cooldown previous = cooldownsByName.get(name);
        cooldownsByName.put(
                name,
                new Cooldown(
                        nowNs, previous == null ? MIN_PERIOD_NS : Math.min(MAX_PERIOD_NS, 2 * previous.periodNs())));
    }

    /** Returns whether the mailbox may move now, and otherwise excludes it from the next scans. */
    boolean admitMove(String name, long nowNs) {
        if (isActive(name, nowNs)) {
            excludedNames.add(name);
            return false;
        }
        return true;
    }

    /** Also forgets the mailboxes that have stayed for two periods. */
    List<String> listExcludedNames(long nowNs) {
        cooldownsByName.values().removeIf(cooldown -> nowNs - cooldown.startNs() > 2 * cooldown.periodNs());
        excludedNames.removeIf(name -> !isActive(name, nowNs));
        return List.copyOf(excludedNames);
    }

    private boolean isActive(String name, long nowNs) {
        Cooldown cooldown = cooldownsByName.get(name);
        return cooldown != null && nowNs - cooldown.startNs() < cooldown.periodNs();
    }
}
