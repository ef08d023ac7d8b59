package io.postrider.protocol.model;

import org.jspecify.annotations.Nullable;

/** Why a timer expired although messages that were sent before it was due may not have arrived. A later constant hides an earlier one. */
public enum Uncertainty {
    NONE(null),
    /** Only between nodes, and never given to a handler: a lagging group of a relay may send after the end of a silence. */
    BACKLOG(null),
    /** Messages kept circulating in a cycle upstream. */
    BUSY_CYCLE("busyCycle"),
    /** A client has stopped answering without closing. It is dead, frozen or cut off. */
    CLIENT_TIMEOUT("clientTimeout"),
    /** A wait for an acknowledgement may have delayed a client's next message, and timers cannot wait for that. */
    BLOCKED_CLIENT("blockedClient"),
    /** More links lie upstream than a round may ask. */
    QUERY_LIMIT("queryLimit"),
    /** A mailbox upstream has a suspended group, has been stuck for 30 s, or its lag has reordered expirations and messages. */
    STALLED_RELAY("stalledRelay"),
    /** A shard, a mailbox upstream or a client has not delivered for 10 minutes. */
    OUTAGE("outage"),
    /** Like {@link #BACKLOG}, on a link that must not wait. It only marks silences, and is never merged. */
    ROUTE_BACKLOG(null);

    private final @Nullable String scriptName;

    Uncertainty(@Nullable String scriptName) {
        this.scriptName = scriptName;
    }

    /** Returns the value that JavaScript and JSON use. */
    public @Nullable String getScriptName() {
        return scriptName;
    }

    public Uncertainty mergeWith(Uncertainty other) {
        return compareTo(other) >= 0 ? this : other;
    }
}
