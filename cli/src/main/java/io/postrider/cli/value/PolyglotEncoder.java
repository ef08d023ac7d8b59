package io.postrider.cli.value;

import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.value.ObjectShape;
import io.postrider.protocol.value.TypedArray;
import io.postrider.protocol.value.ValueTag;
import io.postrider.protocol.value.ValueType;
import io.postrider.protocol.value.ValueWriter;
import io.postrider.protocol.value.Values;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.graalvm.polyglot.Context;
import org.graalvm.polyglot.Value;
import org.graalvm.polyglot.proxy.ProxyExecutable;
import org.jspecify.annotations.Nullable;

/** Encodes the common types in Java. The console interprets JavaScript, so the handlers' encoder is slow there. */
final class PolyglotEncoder {
    private final ValueWriter writer = new ValueWriter();
    private final Context context;
    private final Value conversion;
    private final Value getPrototype;
    private final Value objectType;
    private final Value listValues;
    private final Value applyFunction;
    private final Value collectArguments;
    private final Map<Value, Object> typesByPrototype = new HashMap<>();
    private final Value undefined;
    private final Limits limits;
    private final Function<Value, byte[]> encodeRareValue;
    /** For each depth, the reader for the keys of the last plain object. */
    private final @Nullable ShapeFunction[] lastReaders = new ShapeFunction[Values.MAX_DEPTH + 2];

    private Value[] collectedArguments = {};

    PolyglotEncoder(Context context, Value conversion, Limits limits, Function<Value, byte[]> encodeRareValue) {
        this.context = context;
        this.conversion = conversion;
        this.limits = limits;
        this.encodeRareValue = encodeRareValue;
        collectArguments = context.asValue((ProxyExecutable) arguments -> {
            collectedArguments = arguments;
            return true;
        });
        Value globalObject = context.eval("js", "globalThis");
        objectType = globalObject.getMember("Object");
        getPrototype = objectType.getMember("getPrototypeOf");
        listValues = objectType.getMember("values");
        applyFunction = globalObject.getMember("Reflect").getMember("apply");
        undefined = globalObject.getMember("undefined");
        Function<String, Value> findPrototype =
                name -> globalObject.getMember(name).getMember("prototype");
        Map.of(
                        "Object",
                        ValueType.OBJECT,
                        "Array",
                        ValueType.ARRAY,
                        "Set",
                        ValueType.SET,
                        "Map",
                        ValueType.MAP,
                        "Date",
                        ValueType.DATE)
                .forEach((name, type) -> typesByPrototype.put(findPrototype.apply(name), type));
        for (TypedArray.Type type : TypedArray.Type.values()) {
            typesByPrototype.put(findPrototype.apply(type.className), type);
        }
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
        if (value.hasMembers()) {
            writeObject(value, depth + 1);
        } else if (value.isNumber() && !isBigInt(value)) {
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

    /** The meta object is slow, and a fraction or a value that equals an int32 does not need it. */
    private boolean isBigInt(Value number) {
        return number.fitsInBigInteger()
                && !(number.fitsInInt() && number.equals(context.asValue(number.asInt())))
                && number.getMetaObject().getMetaSimpleName().equals("bigint");
    }

    private void writeObject(Value object, int depth) {
        ShapeFunction reader = lastReaders[depth];
        Value function = reader == null ? null : reader.findFunction();
        if (reader != null && function != null && function.execute(object).asBoolean()) {
            writeProperties(reader.shape, collectedArguments, depth);
            return;
        }
        switch (typesByPrototype.get(getPrototype.execute(object))) {
            case ValueType.OBJECT ->
                writeProperties(readShape(object, depth), listElements(listValues.execute(object)), depth);
            case ValueType.ARRAY -> {
                writer.beginArray((int) object.getArraySize());
                writeElements(object, depth);
            }
            case ValueType.DATE ->
                writer.writeDate(object.invokeMember("getTime").asDouble());
            case TypedArray.Type type -> {
                checkLimits(depth - 1, object.getMember("byteLength").asLong());
                byte[] content = ScriptCodec.copyBytes(object);
                writer.writeValue(type == TypedArray.Type.UINT8 ? content : new TypedArray(type, content));
            }
            case ValueType.SET -> {
                writer.beginSet(object.getMember("size").asInt());
                writeElements(conversion.invokeMember("listElements", object), depth);
            }
            case ValueType.MAP -> {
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

    private ObjectShape readShape(Value object, int depth) {
        String[] keys = object.getMemberKeys().toArray(new String[0]);
        ShapeFunction reader = lastReaders[depth];
        if (reader == null || !hasKeys(reader.shape, keys)) {
            reader = new ShapeFunction(ObjectShape.of(keys));
            lastReaders[depth] = reader;
        }
        reader.countUse(this::compileReader);
        return reader.shape;
    }

    private static boolean hasKeys(ObjectShape shape, String[] keys) {
        return shape.getKeyCount() == keys.length
                && IntStream.range(0, keys.length).allMatch(index -> keys[index].equals(shape.getKey(index)));
    }

    /** The function collects the values of a plain object with the keys of {@code reader}, or returns false. */
    private Value compileReader(ShapeFunction reader) {
        String source = """
        (collect, { getPrototypeOf, keys: listKeys, prototype }) => (object) => {
          if (getPrototypeOf(object) !== prototype) return false;
          const keys = listKeys(object);
          return keys.length === %s && %s collect(%s);
        }""".formatted(
                        reader.shape.getKeyCount(),
                        reader.formatKeys("keys[%s] === %s &&"),
                        reader.formatKeys("object[%2$s],"));
        return context.eval("js", source).execute(collectArguments, objectType);
    }

    private void writeProperties(ObjectShape shape, Value[] values, int depth) {
        if (values.length != shape.getKeyCount()) {
            throw new IllegalStateException("a getter deleted a property");
        }
        checkLimits(depth, values.length);
        writer.beginObject(shape);
        for (Value value : values) {
            writeValue(value, depth);
        }
    }

    private void writeElements(Value array, int depth) {
        checkLimits(depth, array.getArraySize());
        Value[] elements = listElements(array);
        for (int index = 0; index < elements.length; index++) {
            Value element = elements[index];
            if (element.isNull()
                    && !conversion.invokeMember("hasElement", array, index).asBoolean()) {
                writer.getOutput().writeByte(ValueTag.HOLE);
            } else {
                writeValue(element, depth);
            }
        }
    }

    /** Passing the elements as arguments takes half the time of reading each one. */
    private Value[] listElements(Value array) {
        applyFunction.executeVoid(collectArguments, undefined, array);
        return collectedArguments;
    }

    private void checkLimits(int depth, long additionalBytes) {
        if (depth > Math.min(limits.maxNestingDepth(), Values.MAX_DEPTH)
                || writer.getOutput().getSize() + additionalBytes > limits.maxMessageBytes()) {
            throw new IllegalStateException("value exceeds maxNestingDepth or maxMessageBytes as a tree");
        }
    }
}
