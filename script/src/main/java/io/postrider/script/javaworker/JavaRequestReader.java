package io.postrider.script.javaworker;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.WorkBatch;
import io.postrider.protocol.codec.ByteReader;
import io.postrider.protocol.model.GroupCode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads the batches of one connection, in the form that {@link JavaProtocol} describes. */
final class JavaRequestReader {
    private final List<GroupDefinition> definitions = new ArrayList<>();
    private final Map<String, GroupCode> codesByHash = new HashMap<>();

    /** Reads everything except the records. */
    void readBatch(ByteReader input, WorkBatch batch) {
        batch.minTimeSliceMs = input.readVarInt();
        batch.isProbe = input.readBoolean();
        if (input.readBoolean()) {
            definitions.clear();
            codesByHash.clear();
        }
        for (int count = input.readCount(); count > 0; count--) {
            batch.unloads.add(input.readVarInt());
        }
        for (int count = input.readCount(); count > 0; count--) {
            batch.loads.add(new WorkBatch.Load(
                    input.readVarInt(), input.readString(), readDefinition(input), JavaProtocol.readBriefcase(input)));
        }
        for (int count = input.readCount(); count > 0; count--) {
            JavaProtocol.readTask(input, batch.addTask());
        }
    }

    private GroupDefinition readDefinition(ByteReader input) {
        int number = input.readVarInt();
        if (number == definitions.size()) {
            GroupDefinition definition = JavaProtocol.DEFINITION_CODEC.read(input);
            definitions.add(
                    definition.withCode(codesByHash.computeIfAbsent(definition.codeHash(), _ -> definition.code())));
        }
        return definitions.get(number);
    }
}
