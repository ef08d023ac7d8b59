package io.postrider.script.js;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.HandlerEngine;
import io.postrider.core.handler.HandlerWorker;
import io.postrider.core.handler.TaskResult;
import io.postrider.core.handler.WorkBatch;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.model.EventRecord;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.value.ObjectShape;
import io.postrider.protocol.value.ValueWriter;
import io.postrider.script.resource.TextResources;
import java.nio.charset.StandardCharsets;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a built-in group, so that a user's first handler does not pay for starting the engine and loading its classes. */
public final class WarmUp {
    private static final Logger LOGGER = LoggerFactory.getLogger(WarmUp.class);
    private static final int TIMEOUT_MS = 60_000;

    private static final int SLOT_COUNT = 256;
    /** On a node with spare cores the group is compiled, which also warms the compiler. */
    private static final int BATCH_COUNT =
            SandboxPool.HAS_SPARE_CORES ? 3 * SandboxPool.COMPILATION_THRESHOLD / SLOT_COUNT : 8;

    private final HandlerWorker worker;
    private final WorkBatch batch = new WorkBatch();
    private int completedBatchCount;

    private WarmUp(HandlerWorker worker) {
        this.worker = worker;
    }

    public static void start(HandlerEngine engine) {
        new WarmUp(engine.openWorker(false)).submitFirstBatch();
    }

    private void submitFirstBatch() {
        byte[] source =
                TextResources.readText("/io/postrider/script/js/warm-up.js").getBytes(StandardCharsets.UTF_8);
        GroupCode code = new GroupCode(GroupCode.Language.JAVASCRIPT, source, "", 0);
        GroupDefinition definition =
                new GroupDefinition("warm-up", "warm-up", code, null, GroupSpec.ErrorPolicy.SUSPEND, TIMEOUT_MS);
        writeSampleRecord(batch.records);
        for (int slot = 0; slot < SLOT_COUNT; slot++) {
            batch.loads.add(new WorkBatch.Load(slot, "warm-up", definition, null));
            WorkBatch.Task task = batch.addTask();
            task.slot = slot;
            task.handler = Handler.ATTACH;
            task.runCount = 1;
            task.mustCommit = slot % 8 == 0;
        }
        worker.submit(batch, this::submitNextBatch);
    }

    private void submitNextBatch() {
        for (TaskResult result : batch.results) {
            if (result instanceof TaskResult.Failed failure) {
                LOGGER.error("cannot start the JavaScript engine: {}", failure.message());
                worker.close();
                return;
            }
        }
        if (++completedBatchCount == BATCH_COUNT) {
            worker.close();
            return;
        }
        if (batch.results.stream().noneMatch(TaskResult.Deferred.class::isInstance)) {
            for (int slot = 0; slot < SLOT_COUNT; slot++) {
                batch.getTask(slot).handler = completedBatchCount % 16 == 0 ? Handler.ATTACH : Handler.MESSAGE;
            }
        }
        batch.loads.clear();
        batch.results.clear();
        batch.slowCodeHashes.clear();
        worker.submit(batch, this::submitNextBatch);
    }

    private static void writeSampleRecord(ByteWriter record) {
        record.reserve(EventRecord.HEADER_BYTES);
        new ValueWriter(record)
                .beginObject(ObjectShape.of("label", "level", "content"))
                .writeString("sample")
                .writeDouble(0.5)
                .writeBytes(new byte[8]);
        LittleEndian.putInt(record.getArray(), EventRecord.LENGTH, record.getSize());
        record.getArray()[EventRecord.KIND] = (byte) Handler.MESSAGE.ordinal();
    }
}
