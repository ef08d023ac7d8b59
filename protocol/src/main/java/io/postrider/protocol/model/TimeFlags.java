package io.postrider.protocol.model;

/**
 * The attributes of an event time, packed in an {@code int} whose low byte is a mark.
 *
 * <p>A mark is an {@link Uncertainty} with the number of mailboxes that it may still pass, so that it ends in a cycle. The maximum of
 * two marks merges them.
 */
public final class TimeFlags {
    public static final int NO_MARK = 0;

    /** The event time only orders the message, whose send time is unknown. Its timers count from its run. */
    public static final int FROM_RUN = 1 << 16;

    /** A buffered device has supplied the event time, which can precede the promises of the relays on its path. */
    public static final int SUPPLIED = 1 << 17;

    private static final int MARK_MASK = 0xff;
    private static final int HOP_BITS = 5;
    private static final int HOP_MASK = (1 << HOP_BITS) - 1;
    private static final int LATE_HOP_SHIFT = 8;
    private static final Uncertainty[] UNCERTAINTIES = Uncertainty.values();

    private TimeFlags() {}

    public static int createMark(Uncertainty uncertainty) {
        return uncertainty == Uncertainty.NONE ? NO_MARK : (uncertainty.ordinal() << HOP_BITS) | HOP_MASK;
    }

    public static int getMark(int flags) {
        return flags & MARK_MASK;
    }

    /** Returns the mark of {@code flags} for the next mailbox. */
    public static int forwardMark(int flags) {
        return (flags & HOP_MASK) == 0 ? NO_MARK : getMark(flags) - 1;
    }

    /** Returns a mark that the next mailbox applies, but does not pass on. */
    public static int limitToNextMailbox(int mark) {
        return (mark & HOP_MASK) == 0 ? NO_MARK : (mark & ~HOP_MASK) | 1;
    }

    public static int addMark(int flags, int mark) {
        return (flags & ~MARK_MASK) | Math.max(getMark(flags), mark);
    }

    public static Uncertainty getUncertainty(int flags) {
        return UNCERTAINTIES[getMark(flags) >> HOP_BITS];
    }

    /** Returns the number of successive mailboxes that the message and its causes have reached late. */
    public static int getLateHopCount(int flags) {
        return (flags >> LATE_HOP_SHIFT) & 0xff;
    }

    public static int encodeLateHopCount(int count) {
        return count << LATE_HOP_SHIFT;
    }
}
