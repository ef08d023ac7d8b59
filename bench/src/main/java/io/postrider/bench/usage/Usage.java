package io.postrider.bench.usage;

import java.util.List;

/** The rates of one machine's counters in one period. It is empty if the machine did not run throughout. */
public record Usage(List<Rate> rates) {
    /** CPU time, whose rate is in percent of all cores. */
    static final String USER = "user";

    static final String KERNEL = "kernel";
    static final String DISK_WAIT = "diskWait";
    static final String STEAL = "steal";
    static final String IDLE = "idle";
    static final List<String> CPU_STATES = List.of(USER, KERNEL, DISK_WAIT, STEAL, IDLE);

    static final String PACKETS = "packetsSent";
    static final String DISK_WRITES = "diskWrites";
    static final String FLUSHES = "flushes";
    static final String CONTEXT_SWITCHES = "contextSwitches";
    static final List<String> EVENTS = List.of(PACKETS, DISK_WRITES, FLUSHES, CONTEXT_SWITCHES);

    /** Precedes the name of a kind of thread, whose rate is in percent of one core. */
    static final String THREAD_PREFIX = "cpu ";

    record Rate(String name, double perSecond) {}

    boolean isEmpty() {
        return rates.isEmpty();
    }

    double getRate(String name) {
        double rate = sumRates(List.of(name));
        return CPU_STATES.contains(name) ? 100 * rate / sumRates(CPU_STATES) : rate;
    }

    /** Includes the time that the host took, because the machine cannot use it. */
    double getBusyPercent() {
        return getRate(USER) + getRate(KERNEL) + getRate(STEAL);
    }

    private double sumRates(List<String> names) {
        return rates.stream()
                .filter(rate -> names.contains(rate.name()))
                .mapToDouble(Rate::perSecond)
                .sum();
    }
}
