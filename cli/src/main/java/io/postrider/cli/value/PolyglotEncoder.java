package io.postrider.cli.value;

import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.value.ObjectShape;
import io.postrider.protocol.value.ValueTag;
import io.postrider.protocol.value.ValueType;
import io.postrider.protocol.value.ValueWriter;
import io.postrider.protocol.value.Values;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.graalvm.polyglot.Context;
import org.graalvm.polyglot.Value;

/** Encodes the common types in Java. The console interprets JavaScript, so the handlers' encoder is slow there. */
final class PolyglotEncoder {
    private final ValueWriter writer = new ValueWriter();
    private final Context context;
    private final Value conversion;
    private final Value getPrototype;
    private final Map<Value, ValueType> typesByPrototype;
    private final Value undefined;
    private final Limits limits;
    private final Function<Value, byte[]> encodeRareValue;

    PolyglotEncoder(Context context, Value conversion, Limits limits, Function<Value, byte[]> encodeRareValue) {
        this.context = context;
        this.conversion = conversion;
        this.limits = limits;
        this.encodeRareValue = encodeRareValue;
        getPrototype = context.eval("js", "Object.getPrototypeOf");
        undefined = context.eval("js", "undefined");
        typesByPrototype = Map.of(
                context.eval("js", "Object.prototype"), ValueType.OBJECT,
                context.eval("js", "Array.prototype"), ValueType.ARRAY,
                context.eval("js", "Uint8Array.prototype"), ValueType.BYTES,
                context.eval("js", "Set.prototype"), ValueType.SET,
                context.eval("js", "Map.prototype"), ValueType.MAP);
    }

    /** Throws a {@link RuntimeException} without details for a value that is invalid, cyclic or above a limit. */
    byte[] encode(Value value) {
        // A getter may encode another value meanwhile.
        ByteWriter output = writer.getOutput();
        int start = output.getSize();
        context.enter();
        try {
            writeValue(value, 0);
            checkLimits(0, 0);
            return Arrays.copyOfRange(output.getArray(), start, output.getSize());
        } finally {
            context.leave();
            output.truncate(start);
        }
    }

    private void writeValue(Value value, int depth) {
        if (value.isNumber() && !isBigInt(value)) {
            writer.writeDouble(value.asDouble());
        } else if (value.isString()) {
            String text = value.asString();
            checkLimits(depth, text.length());
            writer.writeString(text);
        } else if (value.isBoolean()) {
            writer.writeBoolean(value.asBoolean());
        } else if (value.isNull()) {
            writer.getOutput().writeByte(value.equals(undefined) ? ValueTag.UNDEFINED : ValueTag.NULL);
        } else {
            writeObject(value, depth + 1);
        }
    }

    private static boolean isBigInt(Value number) {
        return number.fitsInBigInteger()
                && number.getMetaObject().getMetaSimpleName().equals("bigint");
    }

    private void writeObject(Value object, int depth) {
        switch (typesByPrototype.get(getPrototype.execute(object))) {
            case OBJECT -> {
                String[] keys = object.getMemberKeys().toArray(new String[0]);
                checkLimits(depth, keys.length);
                writer.beginObject(ObjectShape.of(keys));
                for (String key : keys) {
                    writeValue(Objects.requireNonNullElse(object.getMember(key), undefined), depth);
                }
            }
            case ARRAY -> {
                writer.beginArray((int) object.getArraySize());
                writeElements(object, depth);
            }
            case BYTES -> {
                checkLimits(depth - 1, object.getArraySize());
                writer.writeBytes(ScriptCodec.copyBytes(object));
            }
            case SET -> {
                writer.beginSet(object.getMember("size").asInt());
                writeElements(conversion.invokeMember("listElements", object), depth);
            }
            case MAP -> {
                writer.beginMap(object.getMember("size").asInt());
                writeElements(conversion.invokeMember("listElements", object), depth);
            }
            case null, default -> {
                byte[] encoded = encodeRareValue.apply(object);
                Values.validate(Slice.of(encoded), limits.maxNestingDepth() - depth + 1);
                checkLimits(depth - 1, encoded.length);
                writer.getOutput().writeRaw(encoded, 0, encoded.length);
            }
        }
    }

    private void writeElements(Value array, int depth) {
        long length = array.getArraySize();
        checkLimits(depth, length);
        for (long index = 0; index < length; index++) {
            Value element = array.getArrayElement(index);
            if (element.isNull()
                    && !conversion.invokeMember("hasElement", array, index).asBoolean()) {
                writer.getOutput().writeByte(ValueTag.HOLE);
            } else {
                writeValue(element, depth);
            }
        }
    }

    private void checkLimits(int depth, long additionalBytes) {
        if (depth > Math.min(limits.maxNestingDepth(), Values.MAX_DEPTH)
                || writer.getOutput().getSize() + additionalBytes > limits.maxMessageBytes()) {
            throw new IllegalStateException("value exceeds maxNestingDepth or maxMessageBytes as a tree");
        }
    }
}
