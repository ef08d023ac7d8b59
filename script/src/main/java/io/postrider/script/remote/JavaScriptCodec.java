package io.postrider.script.remote;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.WorkBatch;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.ByteReader;
import io.postrider.protocol.model.Handler;
import io.postrider.script.v8.RequestMemory;
import io.postrider.transport.LocalSocket;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The node's end of a connection to a V8 isolate. */
final class JavaScriptCodec implements BatchCodec {
    private final RequestWriter requests;
    private final ResultReader results;

    JavaScriptCodec(SlotTable slots, NodeInfo location, boolean tracesLines) {
        requests = new RequestWriter(slots, location, tracesLines);
        results = new ResultReader(slots, requests::unloadSlot);
    }

    @Override
    public void sendBatch(
            LocalSocket socket, WorkBatch batch, IntPredicate isOwnSlot, boolean isPreemptive, boolean announcesTasks) {
        requests.sendBatch(socket, batch, isOwnSlot, isPreemptive, announcesTasks);
    }

    @Override
    public void replaceMemory(@Nullable RequestMemory memory) {
        requests.replaceMemory(memory);
    }

    @Override
    public void readResults(ByteReader input, WorkBatch batch) {
        results.readResults(input, batch);
    }

    @Override
    public String formatStack(String frame, GroupDefinition definition, Handler handler) {
        return StackTraces.formatStack(frame, definition, handler);
    }
}
