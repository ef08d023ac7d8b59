package io.postrider.cli.value;

import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.value.JsonValues;
import io.postrider.protocol.value.ObjectShape;
import io.postrider.protocol.value.ValueTag;
import io.postrider.protocol.value.ValueWriter;
import io.postrider.protocol.value.Values;
import io.postrider.script.worker.RecentCache;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.graalvm.polyglot.Value;
import org.graalvm.polyglot.proxy.ProxyExecutable;

/** Encodes the common types in Java. The console interprets JavaScript, so the handlers' encoder is slow there. */
final class PolyglotEncoder {
    /** From this length, an array of numbers crosses the polyglot boundary faster as one buffer. */
    static final int MIN_PACKED_LENGTH = 64;

    private static final int MAX_CACHED_KEYS_LENGTH = 1024;

    private final ValueWriter writer = new ValueWriter();
    private final RecentCache<String, ObjectShape> shapesByKeys = new RecentCache<>(256);
    private final Value conversion;
    private final Value visitObject;
    private final Value writeProperties;
    private final Value undefined;
    private final Limits limits;
    private final Function<Value, byte[]> encodeRareValue;
    private int depth;

    PolyglotEncoder(Value conversion, Limits limits, Function<Value, byte[]> encodeRareValue) {
        this.conversion = conversion;
        this.limits = limits;
        this.encodeRareValue = encodeRareValue;
        visitObject = conversion.getMember("visitObject");
        writeProperties = conversion.getContext().asValue((ProxyExecutable) this::writeProperties);
        undefined = conversion.getContext().eval("js", "undefined");
    }

    /** Throws a {@link RuntimeException} without details for a value that is invalid, cyclic or above a limit. */
    byte[] encode(Value value) {
        writer.reset();
        depth = 0;
        writeValue(value);
        checkLimits(0);
        return writer.toByteArray();
    }

    private void writeValue(Value value) {
        if (value.isString()) {
            String text = value.asString();
            checkLimits(text.length());
            writer.writeString(text);
        } else if (value.isNumber() && !isBigInt(value)) {
            writer.writeDouble(value.asDouble());
        } else if (value.isBoolean()) {
            writer.writeBoolean(value.asBoolean());
        } else if (value.isNull()) {
            writer.getOutput().writeByte(value.equals(undefined) ? ValueTag.UNDEFINED : ValueTag.NULL);
        } else {
            depth++;
            writeObject(value);
            depth--;
        }
    }

    private static boolean isBigInt(Value number) {
        return number.fitsInBigInteger()
                && number.getMetaObject().getMetaSimpleName().equals("bigint");
    }

    private void writeObject(Value object) {
        switch (visitObject.execute(object, writeProperties).asInt()) {
            case 0 -> {}
            case 1 -> writeArray(object);
            case 2 -> {
                checkLimits(object.getArraySize());
                writer.writeBytes(ScriptCodec.copyBytes(object));
            }
            case 3 -> {
                writer.beginSet(object.getMember("size").asInt());
                writeElements(conversion.invokeMember("listElements", object));
            }
            case 4 -> {
                writer.beginMap(object.getMember("size").asInt());
                writeElements(conversion.invokeMember("listElements", object));
            }
            default -> {
                byte[] encoded = encodeRareValue.apply(object);
                Values.validate(Slice.of(encoded), limits.maxNestingDepth() - depth + 1);
                checkLimits(encoded.length);
                writer.getOutput().writeRaw(encoded, 0, encoded.length);
            }
        }
    }

    private Object writeProperties(Value... arguments) {
        if (arguments[0].asInt() != arguments[2].getArraySize()) {
            throw new IllegalStateException("a getter has changed the keys of its object");
        }
        String keys = arguments[1].asString();
        Supplier<ObjectShape> parseKeys = () -> ObjectShape.of(
                ((List<?>) Objects.requireNonNull(Values.decode(JsonValues.parseJson(keys)))).toArray(String[]::new));
        writer.beginObject(
                keys.length() > MAX_CACHED_KEYS_LENGTH ? parseKeys.get() : shapesByKeys.get(keys, parseKeys));
        writeElements(arguments[2]);
        return true;
    }

    private void writeArray(Value array) {
        long length = array.getArraySize();
        checkLimits(length);
        writer.beginArray((int) length);
        Value buffer = length < MIN_PACKED_LENGTH ? undefined : conversion.invokeMember("packNumbers", array);
        if (buffer.isNull()) {
            writeElements(array);
            return;
        }
        byte[] numbers = new byte[(int) buffer.getBufferSize()];
        buffer.readBuffer(0, numbers, 0, numbers.length);
        for (int offset = 0; offset < numbers.length; offset += Double.BYTES) {
            writer.writeDouble(Double.longBitsToDouble(LittleEndian.getLong(numbers, offset)));
        }
    }

    private void writeElements(Value array) {
        long length = array.getArraySize();
        checkLimits(length);
        for (long index = 0; index < length; index++) {
            writeValue(array.getArrayElement(index));
        }
    }

    private void checkLimits(long additionalBytes) {
        if (depth > Math.min(limits.maxNestingDepth(), Values.MAX_DEPTH)
                || writer.getOutput().getSize() + additionalBytes > limits.maxMessageBytes()) {
            throw new IllegalStateException("value exceeds maxNestingDepth or maxMessageBytes as a tree");
        }
    }
}
