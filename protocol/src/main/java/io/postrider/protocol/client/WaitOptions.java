package io.postrider.protocol.client;

/**
 * Options of {@code waitUntilHandled}.
 *
 * @param transitive also wait for what the resulting sends cause
 * @param reportSuspended return suspended groups instead of failing with {@code GROUP_SUSPENDED}
 */
public record WaitOptions(boolean transitive, boolean reportSuspended) {
    public static final WaitOptions DEFAULT = new WaitOptions(false, false);
}
