package io.postrider.client;

import io.postrider.protocol.calls.CallRunner;
import io.postrider.protocol.model.Limits;
import java.util.function.BooleanSupplier;

/** What the senders of one client share. */
record SenderServices(
        CallRunner runner,
        HandoffQueue queue,
        BodyEncoder encoder,
        Limits limits,
        BooleanSupplier isLoopThread,
        OpenSenders openSenders) {}
