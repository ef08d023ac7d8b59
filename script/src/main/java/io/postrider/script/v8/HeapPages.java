package io.postrider.script.v8;

import static io.postrider.protocol.memory.MemoryAdvice.HUGE_PAGE_BYTES;

import io.postrider.protocol.memory.MemoryAdvice;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Moves the heaps of a busy worker into huge pages, because nearly each briefcase otherwise misses the TLB. V8 maps its heap in steps
 * that are too small to get them at a page fault. See journal/design/message-cost.md.
 */
final class HeapPages {
    /** V8's compressed heap takes 4 GiB of addresses, and the buffers follow it. */
    private static final long MAX_DISTANCE_BYTES = 8L << 30;

    private static final long MIN_GROWTH_MIB = 8;
    private static final long MAX_INTERVAL_NS = TimeUnit.MINUTES.toNanos(1);

    private @Nullable Thread thread;
    private long lastResidentMib;
    private long lastStartNs;

    record Range(long address, long byteCount) {}

    /** Returns whether to call {@link #startCollapsing}. With one core, the copying would delay the handlers. */
    boolean isCollapseDue(long residentMib) {
        return residentMib > 0
                && Runtime.getRuntime().availableProcessors() > 1
                && (thread == null || !thread.isAlive())
                && (residentMib - lastResidentMib >= MIN_GROWTH_MIB
                        || System.nanoTime() - lastStartNs > MAX_INTERVAL_NS);
    }

    /** {@code bufferAddresses} has that of one buffer of each isolate. */
    void startCollapsing(long residentMib, List<Long> bufferAddresses) {
        lastResidentMib = residentMib;
        lastStartNs = System.nanoTime();
        thread = Thread.ofPlatform().name("heap-pages").start(() -> collapseHeaps(bufferAddresses));
    }

    /** Returns the whole huge pages of the anonymous writable mappings near one of {@code bufferAddresses}. */
    static List<Range> listHeapRanges(String mappings, List<Long> bufferAddresses) {
        return Pattern.compile("(?m)^(\\p{XDigit}{1,15})-(\\p{XDigit}+) rw-p \\S+ \\S+ 0 *(\\[anon:.*)?$")
                .matcher(mappings)
                .results()
                .map(match -> {
                    long start = (Long.parseLong(match.group(1), 16) + HUGE_PAGE_BYTES - 1) & -HUGE_PAGE_BYTES;
                    return new Range(start, (Long.parseLong(match.group(2), 16) & -HUGE_PAGE_BYTES) - start);
                })
                .filter(range -> range.byteCount > 0
                        && bufferAddresses.stream()
                                .anyMatch(address -> Math.abs(address - range.address) < MAX_DISTANCE_BYTES))
                .toList();
    }

    private static void collapseHeaps(List<Long> bufferAddresses) {
        try {
            String mappings = Files.readString(Path.of("/proc/self/maps"), StandardCharsets.ISO_8859_1);
            for (Range range : listHeapRanges(mappings, bufferAddresses)) {
                // One call would end at the first page that V8 has freed meanwhile.
                for (long offset = 0; offset < range.byteCount; offset += HUGE_PAGE_BYTES) {
                    MemoryAdvice.COLLAPSE.adviseKernel(range.address + offset, HUGE_PAGE_BYTES);
                }
            }
        } catch (IOException _) {
            // The heap keeps its small pages.
        }
    }
}
