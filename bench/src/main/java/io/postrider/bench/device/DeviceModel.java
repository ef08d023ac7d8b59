package io.postrider.bench.device;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Locale;

/** What simulated devices report, as pure functions of the seed, the device and the message's sequence number. */
public record DeviceModel(long seed) {
    /** A probe reading above this temperature fails the device's test. */
    public static final int MAX_CELSIUS = 85;
    /** Readings are multiples of the reciprocal of this number, so that arithmetic on them is exact. */
    public static final int STEPS_PER_DEGREE = 16;

    /** The kind of a message. */
    public enum Kind {
        PROBE,
        TEST,
        ALARM;

        public String getLabel() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** What is wrong with a device. Each defect affects 2% of the devices. */
    public enum Defect {
        NONE,
        OVERHEATING,
        FAILING_TEST,
        /** Stops sending halfway through a run of fixed length. */
        SILENT
    }

    public Defect getDefect(int device) {
        return switch (Math.floorMod(computeHash(device, 0), 50)) {
            case 0 -> Defect.OVERHEATING;
            case 1 -> Defect.FAILING_TEST;
            case 2 -> Defect.SILENT;
            default -> Defect.NONE;
        };
    }

    public Kind getKind(int device, long sequence) {
        long bits = computeHash(device, sequence) & 31;
        return bits < 25 ? Kind.PROBE : bits < 31 ? Kind.TEST : Kind.ALARM;
    }

    /** Returns degrees Celsius for a probe reading, the exit code for a test output, and 0 for an alarm. */
    public double getValue(int device, long sequence) {
        long hash = computeHash(device, sequence);
        // A defect shows in one message of 16, so a verdict needs every message.
        boolean showsDefect = ((hash >>> 8) & 15) == 0;
        return switch (getKind(device, sequence)) {
            case PROBE -> {
                double celsius = 20 + (double) ((hash >>> 16) & 1023) / STEPS_PER_DEGREE;
                yield showsDefect && getDefect(device) == Defect.OVERHEATING ? celsius + MAX_CELSIUS : celsius;
            }
            case TEST -> showsDefect && getDefect(device) == Defect.FAILING_TEST ? 1 : 0;
            case ALARM -> 0;
        };
    }

    /** Returns whether a message makes its device's verdict a failure. */
    public static boolean isViolation(Kind kind, double value) {
        return kind == Kind.PROBE ? value > MAX_CELSIUS : value != 0;
    }

    private long computeHash(int device, long sequence) {
        return HashCommon.murmurHash3(seed * 0xd1342543de82ef95L + device * 0x9e3779b97f4a7c15L + sequence);
    }
}
