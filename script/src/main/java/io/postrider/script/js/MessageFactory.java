package io.postrider.script.js;

import com.oracle.truffle.js.runtime.JSRealm;
import com.oracle.truffle.js.runtime.JSRuntime;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.objects.JSObject;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.value.ObjectShape;
import io.postrider.script.worker.MessageRecord;

/** Creates the first argument of {@code onMessage}. */
final class MessageFactory {
    private static final ObjectShape MESSAGE_SHAPE =
            ObjectShape.of("body", "sender", "sequence", "offset", "acceptedAtMs");

    private final JsDecoder decoder;
    private final ObjectFactory objects;

    MessageFactory(JSRealm realm, JsDecoder decoder) {
        this.decoder = decoder;
        objects = new ObjectFactory(realm, MESSAGE_SHAPE);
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
