package io.postrider.server.node.serving;

import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Peer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/** The idle callers that wait for one kind of change. Each connection has at most one, so they need no timeout. */
public final class HeldWatches {
    private Map<Peer, Consumer<Response>> responders = new LinkedHashMap<>();

    public void addWatch(Peer caller, Consumer<Response> responder) {
        responders.put(caller, responder);
    }

    public void removeWatch(Peer caller) {
        responders.remove(caller);
    }

    public void releaseWatches(Response response) {
        Map<Peer, Consumer<Response>> released = responders;
        responders = new LinkedHashMap<>();
        released.values().forEach(responder -> responder.accept(response));
    }
}
