package io.postrider.agent.forward;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The clocks of the machine. Tests override them. */
class SystemClocks {
    private static final Path UPTIME_FILE = Path.of("/proc/uptime");
    private static final long MIN_SUSPENSION_MS = 1000;

    private long wallOffsetMs = System.currentTimeMillis() - System.nanoTime() / 1_000_000;
    private long uptimeOffsetMs = readUptimeOffsetMs();
    private long suspendedMs;

    /** Any thread may call this. */
    long readMonotonicMs() {
        return System.nanoTime() / 1_000_000;
    }

    long readWallClockMs() {
        return System.currentTimeMillis();
    }

    /** Returns the total time for which the machine was suspended, which the monotonic clock omits. It looks like a step of the wall clock. */
    long measureSuspendedMs() {
        long previousWallOffsetMs = wallOffsetMs;
        wallOffsetMs = readWallClockMs() - readMonotonicMs();
        if (wallOffsetMs - previousWallOffsetMs > MIN_SUSPENSION_MS) {
            long previousUptimeOffsetMs = uptimeOffsetMs;
            uptimeOffsetMs = readUptimeOffsetMs();
            long elapsedMs = uptimeOffsetMs - previousUptimeOffsetMs;
            suspendedMs += elapsedMs > MIN_SUSPENSION_MS ? elapsedMs : 0;
        }
        return suspendedMs;
    }

    /** Linux's uptime includes suspensions. Elsewhere, each forward step of the wall clock may be one. */
    private static long readUptimeOffsetMs() {
        long timeMs;
        try {
            String text = Files.readString(UPTIME_FILE);
            timeMs = Math.round(1000 * Double.parseDouble(text.substring(0, text.indexOf(' '))));
        } catch (IOException _) {
            timeMs = System.currentTimeMillis();
        }
        return timeMs - System.nanoTime() / 1_000_000;
    }
}
