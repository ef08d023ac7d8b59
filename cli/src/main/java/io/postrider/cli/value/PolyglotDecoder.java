package io.postrider.cli.value;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.value.ObjectShape;
import io.postrider.protocol.value.ValueReader;
import io.postrider.protocol.value.ValueTag;
import io.postrider.protocol.value.ValueType;
import io.postrider.protocol.value.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.graalvm.polyglot.Value;
import org.graalvm.polyglot.proxy.ProxyArray;

/** Decodes values through one {@code JSON.parse}, which unlike the handlers' decoder is not interpreted. */
final class PolyglotDecoder {
    /** From this length, an array of numbers is faster as a buffer than as text. */
    private static final int MIN_PACKED_LENGTH = 64;

    private final ScriptCodec codec;
    private final ValueReader reader;
    private final StringBuilder text = new StringBuilder("[[");
    /** JSON arrays of a type and a path, for the parts that JSON cannot hold. */
    private final List<String> conversions = new ArrayList<>();

    private final List<Object> attachments = new ArrayList<>();
    private final List<Object> path = new ArrayList<>(List.of(0));

    PolyglotDecoder(ScriptCodec codec, ValueReader reader) {
        this.codec = codec;
        this.reader = reader;
    }

    /** Returns a JavaScript array of the decoded values. It may be called once. */
    Value decodeAll(Value conversion, List<Slice> values) {
        for (int index = 0; index < values.size(); index++) {
            int textLength = text.append(index == 0 ? "" : ",").length();
            int conversionCount = conversions.size();
            path.add(index);
            try {
                reader.reset(values.get(index));
                printValue(1);
                reader.requireEnd();
            } catch (MalformedDataException _) {
                // The value has references, which need the positions of all its objects.
                text.setLength(textLength);
                conversions.subList(conversionCount, conversions.size()).clear();
                path.subList(2, path.size()).clear();
                printAttachment("value", codec.decodeInJavaScript(values.get(index)));
            }
            path.removeLast();
        }
        return conversion.invokeMember(
                "parseValue",
                text.append("],").append(conversions).append(']').toString(),
                ProxyArray.fromList(attachments));
    }

    private void printValue(int depth) {
        int tag = reader.peekTag();
        int start = reader.getPosition();
        switch (tag >= ValueTag.SMALL_INTEGER ? ValueTag.INT32 : tag) {
            case ValueTag.INT32 -> text.append(reader.readInt());
            case ValueTag.FLOAT64, ValueTag.DATE -> {
                double number = tag == ValueTag.DATE ? reader.readDate() : reader.readDouble();
                if (tag == ValueTag.FLOAT64 && Double.isFinite(number)) {
                    text.append(number);
                } else {
                    appendString(text, Double.toString(number));
                    addConversion(tag == ValueTag.DATE ? "Date" : "Number");
                }
            }
            case ValueTag.LATIN1, ValueTag.UTF16 -> appendString(text, reader.readString());
            case ValueTag.FALSE, ValueTag.TRUE -> text.append(reader.readBoolean());
            case ValueTag.NULL -> {
                reader.skipValue();
                text.append("null");
            }
            case ValueTag.BYTES -> printAttachment("Uint8Array", codec.createBuffer(reader.readBytes()));
            case ValueTag.OBJECT -> printObject(depth);
            case ValueTag.ARRAY -> printArray(depth);
            case ValueTag.SET -> {
                printElements(reader.beginSet(), depth, () -> printValue(depth + 1));
                addConversion("Set");
            }
            case ValueTag.MAP -> {
                printElements(reader.beginMap(), depth, () -> printElements(2, depth, () -> printValue(depth + 1)));
                addConversion("Map");
            }
            case ValueTag.HOLE -> throw new MalformedDataException("JSON has no sparse arrays");
            default -> {
                reader.skipValue();
                printAttachment(
                        "value",
                        codec.decodeInJavaScript(new Slice(reader.getArray(), start, reader.getPosition() - start)));
            }
        }
    }

    private void printObject(int depth) {
        Values.checkDepth(depth, Values.MAX_DEPTH);
        ObjectShape shape = reader.beginObject();
        int conversionCount = conversions.size();
        text.append('{');
        for (int index = 0; index < shape.getKeyCount(); index++) {
            appendString(text.append(index == 0 ? "" : ","), shape.getKey(index));
            text.append(':');
            path.add(shape.getKey(index));
            printValue(depth + 1);
            path.removeLast();
        }
        text.append('}');
        if (conversions.size() > conversionCount
                && IntStream.range(0, shape.getKeyCount())
                                .mapToObj(shape::getKey)
                                .distinct()
                                .count()
                        < shape.getKeyCount()) {
            throw new MalformedDataException("a path through a repeated key is ambiguous");
        }
    }

    private void printArray(int depth) {
        int count = reader.beginArray();
        if (count < MIN_PACKED_LENGTH || !hasOnlyNumbers(count)) {
            printElements(count, depth, () -> printValue(depth + 1));
            return;
        }
        ByteWriter numbers = new ByteWriter();
        for (int index = 0; index < count; index++) {
            numbers.writeDouble(reader.readDouble());
        }
        printAttachment("numbers", codec.createBuffer(numbers.toByteArray()));
    }

    private boolean hasOnlyNumbers(int count) {
        ValueReader probe = new ValueReader()
                .reset(reader.getArray(), reader.getPosition(), reader.getArray().length - reader.getPosition());
        int index = 0;
        for (; index < count && probe.peekType() == ValueType.NUMBER; index++) {
            probe.skipValue();
        }
        return index == count;
    }

    private void printElements(int count, int depth, Runnable printElement) {
        Values.checkDepth(depth, Values.MAX_DEPTH);
        text.append('[');
        for (int index = 0; index < count; index++) {
            text.append(index == 0 ? "" : ",");
            path.add(index);
            printElement.run();
            path.removeLast();
        }
        text.append(']');
    }

    private void printAttachment(String type, Value attachment) {
        text.append(attachments.size());
        attachments.add(attachment);
        addConversion(type);
    }

    private void addConversion(String type) {
        StringBuilder conversion = new StringBuilder("[");
        appendString(conversion, type);
        for (Object key : path) {
            appendString(conversion.append(','), key.toString());
        }
        conversions.add(conversion.append(']').toString());
    }

    private static void appendString(StringBuilder output, String value) {
        JsonStringEncoder.getInstance().quoteAsString(value, output.append('"'));
        output.append('"');
    }
}
