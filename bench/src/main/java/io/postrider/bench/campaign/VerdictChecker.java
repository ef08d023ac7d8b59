package io.postrider.bench.campaign;

import io.postrider.bench.load.RunClock;
import io.postrider.bench.mailbox.BriefcaseReader;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** Compares the briefcases and silence alarms of rigs with what their devices sent. Each instance checks once. */
final class VerdictChecker {
    /** A fault may delay a timer without delaying any sampled message. */
    private static final int MIN_TIMER_TOLERANCE_MS = 10_000;

    private static final List<String> TIMING_KEYS = List.of(
            "tickCount", "startedAtMs", "acceptedAtMs", "lastDueMs", "lastTickMs", "maxTickGapMs", "durationMs");

    private final CampaignPlan plan;
    private final long timerToleranceMs;
    private long failedRigCount;
    private long silentRigCount;
    private long lateDeviceAlarmCount;
    private long tickCount;

    VerdictChecker(CampaignPlan plan, long maxLatencyMicros) {
        this.plan = plan;
        timerToleranceMs = MIN_TIMER_TOLERANCE_MS + 2 * maxLatencyMicros / RunClock.MILLISECOND;
    }

    /** {@code tallies} must have all devices of each of its rigs. {@code lastVerdictMs} counts from {@code startMicros}. */
    Verdicts checkRigs(BriefcaseReader reader, List<DeviceTally> tallies, long startMicros) {
        Map<Integer, List<DeviceTally>> rigs = groupByRig(tallies);
        reader.checkBriefcases(
                listIndexes(rigs),
                "verdict",
                (index, briefcase) -> findMismatch(Objects.requireNonNull(rigs.get(index)), briefcase));
        double lastVerdictMs = RunClock.toMillis(RunClock.getMicros() - startMicros);
        plan.listAuditGroupNames().forEach(group -> checkDigests(reader, tallies, group));
        return new Verdicts(
                rigs.size(), failedRigCount, silentRigCount, lateDeviceAlarmCount, tickCount, lastVerdictMs);
    }

    /** The wall clock of a replay says nothing about the periods, but their number must match the due time of the last. */
    void checkReplayedRigs(BriefcaseReader reader, List<DeviceTally> tallies, String group) {
        Map<Integer, List<DeviceTally>> rigs = groupByRig(tallies);
        reader.checkBriefcases(listIndexes(rigs), group, (index, briefcase) -> {
            Optional<String> mismatch = findVerdictMismatch(Objects.requireNonNull(rigs.get(index)), briefcase);
            if (mismatch.isPresent() || plan.lab().watchdogMs() == 0) {
                return mismatch;
            }
            long count = Math.round((double) readNumber(briefcase, "lastDueMs") / computePeriodMs(index));
            return readNumber(briefcase, "tickCount") == count ? Optional.empty() : Optional.of("tickCount " + count);
        });
    }

    void checkDigests(BriefcaseReader reader, List<DeviceTally> tallies, String group) {
        Map<Integer, List<DeviceTally>> rigs = groupByRig(tallies);
        reader.compareBriefcases(
                listIndexes(rigs), group, index -> computeAuditBriefcase(Objects.requireNonNull(rigs.get(index))));
    }

    /** Returns what was expected instead, unless {@code briefcase} of {@code verdict.js} is right for {@code devices}. */
    Optional<String> findMismatch(List<DeviceTally> devices, Map<?, ?> briefcase) {
        Optional<String> mismatch = findVerdictMismatch(devices, briefcase);
        int silenceCount = countSilences(devices);
        if (mismatch.isPresent()
                || plan.lab().watchdogMs() == 0
                || readNumber(briefcase, "silenceCount") > silenceCount) {
            return mismatch;
        }
        long receivedCount = sumField(devices, DeviceTally::silenceAlarmCount);
        return receivedCount == silenceCount
                ? findTickMismatch(devices.getFirst().mailboxIndex(), briefcase)
                : Optional.of(silenceCount + " silence alarms at the subscriber, which received " + receivedCount);
    }

    private int countSilences(List<DeviceTally> devices) {
        return plan.isSilent(devices.getFirst().mailboxIndex()) && sumField(devices, DeviceTally::messageCount) > 0
                ? 1
                : 0;
    }

    private long computePeriodMs(int mailboxIndex) {
        return plan.lab().watchdogMs() + mailboxIndex * 7919L % plan.lab().watchdogMs();
    }

    private Optional<String> findVerdictMismatch(List<DeviceTally> devices, Map<?, ?> briefcase) {
        int mailboxIndex = devices.getFirst().mailboxIndex();
        long messageCount = sumField(devices, DeviceTally::messageCount);
        long violationCount = sumField(devices, DeviceTally::violationCount);
        int silenceCount = countSilences(devices);
        // The alarm of a device that the generator delayed is correct. It makes the run unsustained instead.
        long lateCount = devices.stream().anyMatch(DeviceTally::late)
                ? Math.max(0, readNumber(briefcase, "silenceCount") - silenceCount)
                : 0;
        boolean failed = violationCount + silenceCount + lateCount > 0;
        failedRigCount += failed ? 1 : 0;
        silentRigCount += silenceCount;
        lateDeviceAlarmCount += lateCount;
        tickCount += readNumber(briefcase, "tickCount");

        Map<String, Object> expected = new LinkedHashMap<>();
        expected.put("verdict", failed ? "fail" : "pass");
        expected.put("messageCount", messageCount);
        expected.put("alarmCount", sumField(devices, DeviceTally::alarmCount));
        expected.put("violationCount", violationCount);
        if (plan.lab().watchdogMs() == 0) {
            return BriefcaseReader.compareBriefcase(briefcase, expected);
        }
        expected.put("done", !plan.isSilent(mailboxIndex));
        expected.put("silenceCount", silenceCount + lateCount);
        TIMING_KEYS.forEach(key -> expected.put(key, readNumber(briefcase, key)));
        return BriefcaseReader.compareBriefcase(briefcase, expected);
    }

    /** Periods merge while a timer is delayed, so the number of expirations has a range. */
    private Optional<String> findTickMismatch(int mailboxIndex, Map<?, ?> briefcase) {
        long periodMs = computePeriodMs(mailboxIndex);
        long maxGapMs = periodMs + timerToleranceMs;
        long lastTickMs = readNumber(briefcase, "lastTickMs");
        long minLastTickMs = readNumber(briefcase, "durationMs") - maxGapMs;
        long minCount = lastTickMs / maxGapMs;
        long maxCount = Math.round((double) readNumber(briefcase, "lastDueMs") / periodMs);
        long count = readNumber(briefcase, "tickCount");
        if (readNumber(briefcase, "maxTickGapMs") > maxGapMs) {
            return Optional.of("maxTickGapMs <= %d for a period of %d ms".formatted(maxGapMs, periodMs));
        }
        return count >= minCount && count <= maxCount && lastTickMs >= minLastTickMs
                ? Optional.empty()
                : Optional.of("tickCount in %d..%d and lastTickMs >= %d for a period of %d ms"
                        .formatted(minCount, maxCount, minLastTickMs, periodMs));
    }

    private Map<String, ?> computeAuditBriefcase(List<DeviceTally> devices) {
        IntArrayList digests = new IntArrayList(new int[plan.layout().devicesPerMailbox()]);
        for (DeviceTally device : devices) {
            if (device.messageCount() > 0) {
                digests.size(Math.max(digests.size(), device.slot() + 1));
                digests.set(device.slot(), device.digest());
            }
        }
        return Map.of("digests", digests);
    }

    private static Map<Integer, List<DeviceTally>> groupByRig(List<DeviceTally> tallies) {
        return tallies.stream().collect(Collectors.groupingBy(DeviceTally::mailboxIndex));
    }

    private static int[] listIndexes(Map<Integer, ?> rigs) {
        return rigs.keySet().stream().mapToInt(Integer::intValue).sorted().toArray();
    }

    private static long sumField(List<DeviceTally> devices, ToLongFunction<DeviceTally> getField) {
        return devices.stream().mapToLong(getField).sum();
    }

    private static long readNumber(Map<?, ?> briefcase, String key) {
        return briefcase.get(key) instanceof Number number ? number.longValue() : 0;
    }
}
