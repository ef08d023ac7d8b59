package io.postrider.script.js;

import com.oracle.truffle.api.CompilerDirectives.CompilationFinal;
import com.oracle.truffle.api.nodes.DirectCallNode;
import com.oracle.truffle.api.nodes.ExplodeLoop;
import com.oracle.truffle.api.nodes.Node;
import com.oracle.truffle.js.runtime.JSContext;
import com.oracle.truffle.js.runtime.builtins.JSArray;
import com.oracle.truffle.js.runtime.builtins.JSFunctionData;
import com.oracle.truffle.js.runtime.builtins.JSFunctionObject;
import com.oracle.truffle.js.runtime.objects.JSDynamicObject;
import com.oracle.truffle.js.runtime.objects.Null;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.value.ValueReader;
import io.postrider.protocol.value.ValueTag;
import io.postrider.script.worker.MessageRecord;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@code onMessage} for bodies with one list of keys, or arrays of one length, and one scalar type per field. Graal compiles this code together
 * with the handler, so a message or body that the handler does not retain is never allocated. Anything unexpected,
 * malformed input included, is left to {@link JsDecoder}.
 */
final class FlatMessageNode extends Node {
    private static final int MAX_FIELD_COUNT = 16;
    private static final int MAX_HEADER_BYTES = 256;
    private static final int MISMATCH = -1;

    private final JSContext language;
    private final JSFunctionData functionData;
    private final ObjectTemplate messageTemplate;
    /** Null if the body is an array. */
    private final @Nullable ObjectTemplate bodyTemplate;

    /** The tag and the key block. */
    @CompilationFinal(dimensions = 1)
    private final byte[] header;

    @CompilationFinal(dimensions = 1)
    private final FieldType[] fieldTypes;

    @Node.Child
    @SuppressWarnings("FieldCanBeFinal") // Truffle requires a child field to be replaceable.
    private DirectCallNode handlerCall;

    private enum FieldType {
        INTEGER,
        NUMBER,
        BOOLEAN,
        NULL,
        STRING,
        BYTES
    }

    private FlatMessageNode(
            JSFunctionData functionData,
            ObjectTemplate messageTemplate,
            @Nullable ObjectTemplate bodyTemplate,
            byte[] header,
            FieldType[] fieldTypes) {
        this.functionData = functionData;
        this.messageTemplate = messageTemplate;
        this.bodyTemplate = bodyTemplate;
        this.header = header;
        this.fieldTypes = fieldTypes;
        language = functionData.getContext();
        handlerCall = DirectCallNode.create(functionData.getCallTarget());
    }

    /** Returns a node for messages like {@code sample}, which {@code sandbox} has just decoded, or null if it is not flat. */
    static @Nullable FlatMessageNode create(Sandbox sandbox, JSFunctionObject handler, MessageRecord sample) {
        ValueReader reader = new ValueReader().reset(sample.array(), sample.getBodyPosition(), sample.getBodyLength());
        ObjectTemplate bodyTemplate = null;
        int fieldCount = Integer.MAX_VALUE;
        if (reader.peekTag() == ValueTag.ARRAY) {
            fieldCount = reader.beginArray();
        } else if (reader.peekTag() == ValueTag.OBJECT) {
            ObjectFactory bodies = reader.beginObject(sandbox.decoder.getFactories());
            bodyTemplate = bodies.getTemplate();
            fieldCount = bodyTemplate == null ? fieldCount : bodies.getKeyCount();
        }
        ObjectTemplate messageTemplate = sandbox.messages.getTemplate();
        if (messageTemplate == null
                || fieldCount == 0
                || fieldCount > MAX_FIELD_COUNT
                || reader.getPosition() - sample.getBodyPosition() > MAX_HEADER_BYTES) {
            return null;
        }
        byte[] header = Arrays.copyOfRange(sample.array(), sample.getBodyPosition(), reader.getPosition());
        FieldType[] fieldTypes = new FieldType[fieldCount];
        for (int index = 0; index < fieldCount; index++) {
            FieldType type = selectType(reader.peekTag(), bodyTemplate != null && bodyTemplate.canStore(index, 0.5));
            if (type == null) {
                return null;
            }
            fieldTypes[index] = type;
            reader.skipValue();
        }
        FlatMessageNode node =
                new FlatMessageNode(handler.getFunctionData(), messageTemplate, bodyTemplate, header, fieldTypes);
        return node.matchesMessage(sample) ? node : null;
    }

    private static @Nullable FieldType selectType(int tag, boolean isStoredAsDouble) {
        return switch (tag >= ValueTag.SMALL_INTEGER ? ValueTag.INT32 : tag) {
            case ValueTag.INT32 -> isStoredAsDouble ? FieldType.NUMBER : FieldType.INTEGER;
            case ValueTag.FLOAT64 -> FieldType.NUMBER;
            case ValueTag.FALSE, ValueTag.TRUE -> FieldType.BOOLEAN;
            case ValueTag.NULL -> FieldType.NULL;
            case ValueTag.LATIN1 -> FieldType.STRING;
            case ValueTag.BYTES -> FieldType.BYTES;
            default -> null;
        };
    }

    boolean matchesMessage(MessageRecord record) {
        return scanMessage(record, new int[fieldTypes.length + 1]);
    }

    boolean isValid() {
        return messageTemplate.isValid() && (bodyTemplate == null || bodyTemplate.isValid());
    }

    /** Returns false, without running any script code, if the message does not fit this node. */
    @ExplodeLoop
    boolean tryRun(Sandbox sandbox, Object definition, JSFunctionObject handler, Object context, MessageRecord record) {
        int[] positions = new int[fieldTypes.length + 1];
        if (!isValid() || handler.getFunctionData() != functionData || !scanMessage(record, positions)) {
            return false;
        }
        byte[] array = record.array();
        Object sender = sandbox.strings.decodeString(
                array, record.getSenderPosition(), record.getSenderLength(), StandardCharsets.UTF_8);
        Object[] values = new Object[fieldTypes.length];
        for (int index = 0; index < fieldTypes.length; index++) {
            values[index] = readField(sandbox, fieldTypes[index], array, positions[index], positions[index + 1]);
        }
        JSDynamicObject prototype = sandbox.realm.getObjectPrototype();
        Object body = bodyTemplate == null
                ? JSArray.createZeroBasedObjectArray(language, sandbox.realm, values)
                : bodyTemplate.createObject(prototype, values);
        Object message = body == null
                ? null
                : messageTemplate.createObject(
                        prototype,
                        body,
                        sender,
                        convertCounter(MessageFactory.SEQUENCE_INDEX, record.getSequence()),
                        convertCounter(MessageFactory.OFFSET_INDEX, record.offset()),
                        (double) record.getAcceptedAtMs());
        if (message == null) {
            return false;
        }
        handlerCall.call(definition, handler, message, context);
        return true;
    }

    /** Checks the message, and stores the start of each field and the end of the last in {@code positions}. */
    @ExplodeLoop
    private boolean scanMessage(MessageRecord record, int[] positions) {
        byte[] array = record.array();
        int position = record.getBodyPosition();
        int end = position + record.getBodyLength();
        if (end - position < header.length || !matchesHeader(array, position)) {
            return false;
        }
        position += header.length;
        for (int index = 0; index < fieldTypes.length; index++) {
            positions[index] = position;
            int length = position < end ? measureField(fieldTypes[index], array, position, end) : MISMATCH;
            if (length == MISMATCH) {
                return false;
            }
            position += length;
        }
        positions[fieldTypes.length] = position;
        return position == end
                && fitsCounter(MessageFactory.SEQUENCE_INDEX, record.getSequence())
                && fitsCounter(MessageFactory.OFFSET_INDEX, record.offset());
    }

    @ExplodeLoop
    private boolean matchesHeader(byte[] array, int position) {
        long difference = 0;
        int index = 0;
        for (; index + Long.BYTES <= header.length; index += Long.BYTES) {
            difference |= LittleEndian.getLong(array, position + index) ^ LittleEndian.getLong(header, index);
        }
        for (; index < header.length; index++) {
            difference |= array[position + index] ^ header[index];
        }
        return difference == 0;
    }

    /** Returns the length of the encoded value at {@code position}, or {@link #MISMATCH}. */
    private static int measureField(FieldType type, byte[] array, int position, int end) {
        int tag = array[position] & 0xff;
        if (type == FieldType.INTEGER || type == FieldType.NUMBER) {
            if (type == FieldType.NUMBER && tag == ValueTag.FLOAT64) {
                return 1 + Double.BYTES;
            }
            return tag == ValueTag.INT32 ? 1 + Integer.BYTES : tag >= ValueTag.SMALL_INTEGER ? 1 : MISMATCH;
        }
        if (type == FieldType.BOOLEAN) {
            return tag == ValueTag.TRUE || tag == ValueTag.FALSE ? 1 : MISMATCH;
        }
        if (type == FieldType.NULL) {
            return tag == ValueTag.NULL ? 1 : MISMATCH;
        }
        if (tag != (type == FieldType.STRING ? ValueTag.LATIN1 : ValueTag.BYTES) || position + 1 == end) {
            return MISMATCH;
        }
        // Lengths of one or two bytes, which cover content below 16 KiB.
        int low = array[position + 1];
        if (low >= 0) {
            return 2 + low;
        }
        return position + 2 == end || array[position + 2] < 0
                ? MISMATCH
                : 3 + ((low & 0x7f) | (array[position + 2] << 7));
    }

    private Object readField(Sandbox sandbox, FieldType type, byte[] array, int start, int end) {
        if (type == FieldType.INTEGER) {
            return readInteger(array, start);
        }
        if (type == FieldType.NUMBER) {
            return array[start] == ValueTag.FLOAT64
                    ? JsDecoder.canonicalize(Double.longBitsToDouble(LittleEndian.getLong(array, start + 1)))
                    : (double) readInteger(array, start);
        }
        if (type == FieldType.BOOLEAN) {
            return array[start] == ValueTag.TRUE;
        }
        if (type == FieldType.NULL) {
            return Null.instance;
        }
        int content = start + (array[start + 1] >= 0 ? 2 : 3);
        if (type == FieldType.STRING) {
            return sandbox.strings.decodeString(array, content, end - content, StandardCharsets.ISO_8859_1);
        }
        // Arrays.copyOfRange would bring the formatting of its exceptions into the compilation.
        byte[] bytes = new byte[end - content];
        System.arraycopy(array, content, bytes, 0, bytes.length);
        return JsValues.createUint8Array(language, sandbox.realm, bytes);
    }

    private static int readInteger(byte[] array, int position) {
        return array[position] == ValueTag.INT32 ? LittleEndian.getInt(array, position + 1) : array[position] & 0x7f;
    }

    private boolean fitsCounter(int index, long value) {
        return messageTemplate.canStore(index, 0.5) || (int) value == value;
    }

    private Object convertCounter(int index, long value) {
        if (messageTemplate.canStore(index, 0.5)) {
            return (double) value;
        }
        return (int) value;
    }
}
