package io.postrider.script.js;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.HandlerEngine;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.EventRecord;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.value.ObjectShape;
import io.postrider.protocol.value.ValueWriter;
import java.nio.charset.StandardCharsets;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a built-in group, so that a user's first handler does not pay for starting the engine and loading its classes. */
public final class WarmUp {
    private static final Logger LOGGER = LoggerFactory.getLogger(WarmUp.class);
    private static final int TIMEOUT_MS = 60_000;

    private WarmUp() {}

    public static void start(HandlerEngine engine) {
        byte[] source = ScriptResources.readText("warm-up.js").getBytes(StandardCharsets.UTF_8);
        GroupCode code = new GroupCode(GroupCode.Language.JAVASCRIPT, source, "", 0);
        GroupDefinition definition =
                new GroupDefinition("warm-up", "warm-up", code, null, GroupSpec.ErrorPolicy.SUSPEND, TIMEOUT_MS);
        engine.prepare(definition, createSampleRecord(), refusal -> {
            if (refusal != null) {
                LOGGER.error("cannot start the JavaScript engine: {}", refusal);
            }
        });
    }

    private static Slice createSampleRecord() {
        ByteWriter record = new ByteWriter();
        record.reserve(EventRecord.HEADER_BYTES);
        new ValueWriter(record)
                .beginObject(ObjectShape.of("label", "level", "content"))
                .writeString("sample")
                .writeDouble(0.5)
                .writeBytes(new byte[8]);
        LittleEndian.putInt(record.getArray(), EventRecord.LENGTH, record.getSize());
        record.getArray()[EventRecord.KIND] = (byte) Handler.MESSAGE.ordinal();
        return record.toSlice();
    }
}
