package io.postrider.protocol.client;

/**
 * Options of {@code waitUntilHandled}.
 *
 * @param transitive also wait for what the resulting effects cause
 * @param reportSuspended return suspended groups instead of failing with {@code GROUP_SUSPENDED}
 * @param reportUndelivered return groups with undelivered effects instead of failing with {@code DEAD_LETTERS}
 */
public record WaitOptions(boolean transitive, boolean reportSuspended, boolean reportUndelivered) {
    public static final WaitOptions DEFAULT = new WaitOptions(false, false);

    public WaitOptions(boolean transitive, boolean reportSuspended) {
        this(transitive, reportSuspended, false);
    }
}
