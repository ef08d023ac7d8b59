package io.postrider.script.remote;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.WorkBatch;
import io.postrider.protocol.codec.ByteReader;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.model.Handler;
import io.postrider.script.v8.RequestMemory;
import io.postrider.transport.LocalSocket;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The requests and results of one connection to a worker process, in the form that its language needs. */
interface BatchCodec {
    /** Sends the loads and tasks of {@code batch} whose slots satisfy {@code isOwnSlot}. */
    void sendBatch(
            LocalSocket socket, WorkBatch batch, IntPredicate isOwnSlot, boolean isPreemptive, boolean announcesTasks);

    /** Closes the previous memory, and sends the requests that fit in {@code memory} through it. Only V8 workers offer one. */
    default void replaceMemory(@Nullable RequestMemory memory) {}

    /** Adds all results to {@code batch}, or none if it throws {@link MalformedDataException}. */
    void readResults(ByteReader input, WorkBatch batch);

    /** Returns the stack of a run that ended its process. {@code frame} is the last one that the worker reported. */
    String formatStack(String frame, GroupDefinition definition, Handler handler);
}
