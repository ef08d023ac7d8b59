package io.postrider.script;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.HandlerEngine;
import io.postrider.core.handler.HandlerWorker;
import io.postrider.core.handler.WorkBatch;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.model.EventRecord;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.topology.FailureDomain;
import io.postrider.protocol.value.Values;
import io.postrider.transport.ClusterFile;
import io.postrider.transport.Transport;
import io.postrider.transport.TransportLoop;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** One script runtime for all tests, and builders for its input. */
public final class Fixtures {
    public static final NodeInfo NODE = new NodeInfo(1, "127.0.0.1", 1, 1, "region-0", "site-0", "machine-0");
    public static final long ACCEPTED_AT_MS = 1_800_000_000_000L;
    public static final TransportLoop LOOP = Transport.openClient(
                    ClusterFile.generate(List.of(), Limits.DEFAULT, false, FailureDomain.MACHINE), 1)
            .getLoop(0);
    public static final ScriptRuntime RUNTIME = new ScriptRuntime(Limits.DEFAULT);
    public static final HandlerEngine ENGINE = RUNTIME.createHandlerEngine(LOOP, NODE);

    private Fixtures() {}

    public static GroupDefinition defineGroup(String source) {
        return defineGroup(source, Map.of(), 10_000);
    }

    public static GroupDefinition defineGroup(String source, Object params, int timeoutMs) {
        return defineGroup(
                new GroupCode(GroupCode.Language.JAVASCRIPT, source.getBytes(StandardCharsets.UTF_8), "", -1),
                params,
                timeoutMs);
    }

    public static GroupDefinition defineGroup(GroupCode code, Object params, int timeoutMs) {
        return new GroupDefinition(
                "check", code.computeHash(), code, Values.encode(params), GroupSpec.ErrorPolicy.SUSPEND, timeoutMs);
    }

    public static void appendRecord(ByteWriter records, String sender, long sequence, byte[] body) {
        byte[] senderBytes = sender.getBytes(StandardCharsets.UTF_8);
        records.writeInt(EventRecord.HEADER_BYTES + senderBytes.length + body.length);
        records.writeInt(Handler.MESSAGE.ordinal() | (senderBytes.length << 16));
        records.writeLong(ACCEPTED_AT_MS);
        records.writeLong(sequence);
        records.writeRaw(senderBytes, 0, senderBytes.length);
        records.writeRaw(body, 0, body.length);
    }

    public static WorkBatch.Task addTask(WorkBatch batch, int slot, Handler handler, int runCount) {
        WorkBatch.Task task = batch.addTask();
        task.slot = slot;
        task.handler = handler;
        task.runCount = runCount;
        task.recordPosition = batch.records.getSize();
        task.firstOffset = 100;
        task.nowMs = ACCEPTED_AT_MS;
        task.timerNames = List.of("heartbeat");
        task.mustCommit = handler != Handler.MESSAGE;
        return task;
    }

    public static void runBatch(HandlerWorker worker, WorkBatch batch) {
        CompletableFuture<Void> completion = new CompletableFuture<>();
        LOOP.execute(() -> worker.submit(batch, () -> completion.complete(null)));
        completion.orTimeout(2, TimeUnit.MINUTES).join();
    }

    /** Returns the refusal, or null. */
    public static String prepare(GroupDefinition definition) {
        CompletableFuture<Failure> refusal = new CompletableFuture<>();
        LOOP.execute(() -> ENGINE.prepare(definition, refusal::complete));
        return getMessage(refusal.orTimeout(2, TimeUnit.MINUTES).join());
    }

    public static String getMessage(Failure failure) {
        return failure == null ? null : failure.message();
    }
}
