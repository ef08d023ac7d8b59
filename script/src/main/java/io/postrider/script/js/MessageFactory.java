package io.postrider.script.js;

import com.oracle.truffle.js.runtime.JSRealm;
import com.oracle.truffle.js.runtime.JSRuntime;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.objects.JSObject;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.value.ObjectShape;
import io.postrider.script.worker.MessageRecord;
import org.jspecify.annotations.Nullable;

/** Creates the first argument of {@code onMessage}. */
final class MessageFactory {
    static final int SEQUENCE_INDEX = 2;
    static final int OFFSET_INDEX = 3;

    /** Sampling makes frequent bodies more likely than rare ones to get one of a dispatcher's few nodes. */
    private static final int MESSAGES_PER_SAMPLE = 127;

    private static final ObjectShape MESSAGE_SHAPE =
            ObjectShape.of("body", "sender", "sequence", "offset", "acceptedAtMs");

    private final JsDecoder decoder;
    private final ObjectFactory objects;
    private int unsampledCount;

    MessageFactory(JSRealm realm, JsDecoder decoder) {
        this.decoder = decoder;
        objects = new ObjectFactory(realm, MESSAGE_SHAPE);
    }

    @Nullable
    ObjectTemplate getTemplate() {
        return objects.getTemplate();
    }

    /** Returns whether the latest message should be offered to {@link MessageDispatcher#specialize}. */
    boolean takeSample() {
        unsampledCount = (unsampledCount + 1) % MESSAGES_PER_SAMPLE;
        return unsampledCount == 0;
    }

    JSObject createMessage(MessageRecord record) {
        Object body;
        try {
            body = decoder.decode(record.array(), record.getBodyPosition(), record.getBodyLength());
        } catch (MalformedDataException exception) {
            throw new MalformedDataException("message body is malformed: " + exception.getMessage(), exception);
        }
        return objects.createObject(
                body,
                Strings.fromJavaString(record.decodeSender()),
                JSRuntime.longToIntOrDouble(record.getSequence()),
                JSRuntime.longToIntOrDouble(record.offset()),
                (double) record.getAcceptedAtMs());
    }
}
