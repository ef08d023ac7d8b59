package io.postrider.client;

import io.postrider.protocol.calls.Arguments;
import io.postrider.protocol.client.CallOptions;
import org.jspecify.annotations.Nullable;

/**
 * Options of a {@link Sender}.
 *
 * @param name fences the earlier instance of this name and continues its numbering; null for an unnamed sender
 * @param site the site to which {@code planMoves} attributes this sender's traffic, or empty
 * @param timeoutMs the longest time for which a send, flush or close waits without progress
 */
public record SenderOptions(@Nullable String name, String site, long timeoutMs) {
    public static final SenderOptions DEFAULT = new SenderOptions(null, "", CallOptions.DEFAULT.timeoutMs());

    public SenderOptions {
        Arguments.checkMinimum("timeoutMs", timeoutMs, 1);
    }

    public SenderOptions withName(@Nullable String newName) {
        return new SenderOptions(newName, site, timeoutMs);
    }

    public SenderOptions withSite(String newSite) {
        return new SenderOptions(name, newSite, timeoutMs);
    }

    public SenderOptions withTimeoutMs(long newTimeoutMs) {
        return new SenderOptions(name, site, newTimeoutMs);
    }

    CallOptions toCallOptions() {
        return CallOptions.DEFAULT.withTimeoutMs(timeoutMs);
    }
}
