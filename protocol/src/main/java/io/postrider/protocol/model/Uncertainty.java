package io.postrider.protocol.model;

import org.jspecify.annotations.Nullable;

/** Why a timer expired although messages that were sent before it was due may not have arrived. A later constant hides an earlier one. */
public enum Uncertainty {
    NONE(null),
    /** Unused. Stored data of format 3 has it. */
    BACKLOG(null),
    /** A cycle of mailboxes, here or upstream, could not keep up with the present. */
    BUSY_CYCLE("busyCycle"),
    /** A client has stopped answering without closing. It is dead, frozen or cut off. */
    CLIENT_TIMEOUT("clientTimeout"),
    /** A wait for an acknowledgement may have delayed a client's next message, and timers cannot wait for that. */
    BLOCKED_CLIENT("blockedClient"),
    /** Occurs only in ticks of earlier formats. */
    QUERY_LIMIT("queryLimit"),
    /** A mailbox upstream has a group that is suspended, or 30 s behind. */
    STALLED_RELAY("stalledRelay"),
    /** A shard, a mailbox upstream or a client has not delivered for 10 minutes. */
    OUTAGE("outage"),
    /** Unused. Stored data of format 3 has it. */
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
