package io.postrider.script.jvm;

import io.postrider.protocol.handler.HandlerMessage;
import io.postrider.protocol.model.EventRecord;
import io.postrider.protocol.value.ObjectView;
import io.postrider.protocol.value.ValueReader;
import io.postrider.script.worker.MessageRecord;
import org.jspecify.annotations.Nullable;

/** A message that decodes only what the handler asks for. */
final class JavaMessage implements HandlerMessage {
    private final ValueReader reader;
    private final ObjectView fields;
    private final MessageRecord record;
    private boolean hasFields;

    JavaMessage(MessageRecord record, ValueReader reader, ObjectView fields) {
        this.record = record;
        this.reader = reader;
        this.fields = fields;
    }

    @Override
    public @Nullable Object getBody() {
        Object body = getBodyReader().readValue();
        reader.requireEnd();
        return body;
    }

    @Override
    public ObjectView getFields() {
        if (!hasFields) {
            fields.reset(record.array(), record.getBodyPosition(), record.getBodyLength());
            hasFields = true;
        }
        return fields;
    }

    @Override
    public ValueReader getBodyReader() {
        return reader.reset(record.array(), record.getBodyPosition(), record.getBodyLength());
    }

    @Override
    public String getSender() {
        return record.decodeSender();
    }

    @Override
    public long getSequence() {
        return record.getSequence();
    }

    @Override
    public long getOffset() {
        return record.offset();
    }

    @Override
    public long getSentAtMs() {
        return EventRecord.getSentAtMs(record.array(), record.position());
    }

    @Override
    public long getAcceptedAtMs() {
        return record.getAcceptedAtMs();
    }
}
