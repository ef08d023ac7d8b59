package io.postrider.client;

import io.postrider.protocol.calls.CallRunner;
import io.postrider.protocol.model.Limits;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** What the senders of one client share. */
record SenderServices(
        CallRunner runner,
        HandoffQueue queue,
        BodyEncoder encoder,
        Supplier<Limits> limits,
        BooleanSupplier isLoopThread,
        ClusterTimeBound clusterTime,
        OpenSenders openSenders) {}
