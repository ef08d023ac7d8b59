package io.postrider.script.remote;

import io.postrider.protocol.model.Handler;
import java.util.LinkedHashMap;
import java.util.concurrent.TimeUnit;

/** Tells a handler that ends its worker process from one that was running when something else killed the process. */
final class CrashHistory {
    private static final int MIN_CRASHES_FOR_FAILURE = 3;
    private static final long RETENTION_NS = TimeUnit.HOURS.toNanos(1);

    /** In the order of the last crash. */
    private final LinkedHashMap<Suspect, Crashes> crashesBySuspect = new LinkedHashMap<>();

    private record Suspect(String mailbox, String codeHash, Handler handler) {}

    private record Crashes(int count, long lastCrashNs, WorkerProcess lastProcess) {
        /** The exit status arrives after the socket closes, so a kill is discounted only at the next crash. */
        int countOwnCrashes() {
            return count - (lastProcess.isKilledExternally() ? 1 : 0);
        }
    }

    /** Returns whether so many processes have ended during this handler of this mailbox that its run has failed. */
    boolean recordCrash(SlotTable.Entry entry, Handler handler, WorkerProcess process, long nowNs) {
        while (!crashesBySuspect.isEmpty()
                && nowNs - crashesBySuspect.firstEntry().getValue().lastCrashNs() > RETENTION_NS) {
            crashesBySuspect.pollFirstEntry();
        }
        Suspect suspect = new Suspect(entry.mailbox, entry.definition.codeHash(), handler);
        Crashes previous = crashesBySuspect.remove(suspect);
        int count = previous == null ? 1 : previous.countOwnCrashes() + 1;
        crashesBySuspect.put(suspect, new Crashes(count, nowNs, process));
        return count >= MIN_CRASHES_FOR_FAILURE;
    }
}
