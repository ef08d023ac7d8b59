package io.postrider.cli.value;

import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.value.ShapeCache;
import io.postrider.protocol.value.TypedArray;
import io.postrider.protocol.value.ValueReader;
import io.postrider.protocol.value.ValueTag;
import io.postrider.protocol.value.Values;
import java.util.Objects;
import org.graalvm.polyglot.Context;
import org.graalvm.polyglot.Value;

/** Decodes the common types in Java. The console interprets JavaScript, so the handlers' decoder is slow there. */
final class PolyglotDecoder {
    private final ValueReader reader = new ValueReader();
    private final ShapeCache<ShapeFunction> factories = new ShapeCache<>(256, ShapeFunction::new);
    private final ScriptCodec codec;
    private final Context context;
    private final Value nullValue;
    private final Value undefined;
    private final Value globalObject;
    private final Value objectType;
    private final Value arrayType;
    private final Value dateType;
    private final Value setType;
    private final Value mapType;

    PolyglotDecoder(ScriptCodec codec, Context context) {
        this.codec = codec;
        this.context = context;
        nullValue = context.eval("js", "null");
        globalObject = context.eval("js", "globalThis");
        undefined = globalObject.getMember("undefined");
        objectType = globalObject.getMember("Object");
        arrayType = globalObject.getMember("Array");
        dateType = globalObject.getMember("Date");
        setType = globalObject.getMember("Set");
        mapType = globalObject.getMember("Map");
    }

    /** Returns a {@link Value}, or a Java number, string or boolean. */
    Object decode(Slice value) {
        try {
            reader.reset(value);
            Object result = readValue(1);
            reader.requireEnd();
            return result;
        } catch (MalformedDataException _) {
            // The value has holes or references, which need the positions of all its objects, or it is invalid.
            return codec.decodeInJavaScript(value);
        }
    }

    Value createArray(Object[] elements) {
        // The constructor takes a single number for a length.
        return elements.length == 1 ? arrayType.invokeMember("of", elements) : arrayType.execute(elements);
    }

    private Object readValue(int depth) {
        int tag = reader.peekTag();
        int start = reader.getPosition();
        return switch (tag >= ValueTag.SMALL_INTEGER ? ValueTag.INT32 : tag) {
            case ValueTag.INT32 -> reader.readInt();
            case ValueTag.FLOAT64 -> reader.readDouble();
            case ValueTag.LATIN1, ValueTag.UTF16 -> reader.readString();
            case ValueTag.FALSE, ValueTag.TRUE -> reader.readBoolean();
            case ValueTag.NULL, ValueTag.UNDEFINED -> {
                reader.skipValue();
                yield tag == ValueTag.NULL ? nullValue : undefined;
            }
            case ValueTag.DATE -> dateType.newInstance(reader.readDate());
            case ValueTag.BYTES, ValueTag.TYPED_ARRAY -> {
                Object array = Objects.requireNonNull(reader.readValue());
                yield createTypedArray(
                        array instanceof byte[] bytes
                                ? new TypedArray(TypedArray.Type.UINT8, bytes)
                                : (TypedArray) array);
            }
            case ValueTag.OBJECT -> {
                ShapeFunction factory = reader.beginObject(factories);
                yield createObject(factory, readElements(factory.shape.getKeyCount(), depth));
            }
            case ValueTag.ARRAY -> createArray(readElements(reader.beginArray(), depth));
            case ValueTag.SET -> setType.newInstance(createArray(readElements(reader.beginSet(), depth)));
            case ValueTag.MAP -> createMap(readElements(2 * reader.beginMap(), depth));
            case ValueTag.HOLE -> throw new MalformedDataException("arguments cannot have holes");
            default -> {
                reader.skipValue();
                yield codec.decodeInJavaScript(new Slice(reader.getArray(), start, reader.getPosition() - start));
            }
        };
    }

    private Object[] readElements(int count, int depth) {
        Values.checkDepth(depth, Values.MAX_DEPTH);
        Object[] elements = new Object[count];
        for (int index = 0; index < count; index++) {
            elements[index] = readValue(depth + 1);
        }
        return elements;
    }

    private Value createTypedArray(TypedArray array) {
        Value buffer = codec.createBuffer(array.content());
        return array.type() == TypedArray.Type.ARRAY_BUFFER
                ? buffer
                : globalObject.getMember(array.type().className).newInstance(buffer);
    }

    private Value createMap(Object[] keysAndValues) {
        Value map = mapType.newInstance();
        for (int index = 0; index < keysAndValues.length; index += 2) {
            map.putHashEntry(keysAndValues[index], keysAndValues[index + 1]);
        }
        return map;
    }

    private Value createObject(ShapeFunction factory, Object[] values) {
        Value function = factory.findFunction();
        if (function != null) {
            return function.execute(values);
        }
        if (factory.shape.indexOf("__proto__") >= 0) {
            throw new MalformedDataException("the key __proto__ would set the prototype");
        }
        factory.countUse(this::compileFactory);
        Value object = objectType.execute();
        for (int index = 0; index < values.length; index++) {
            object.putMember(factory.shape.getKey(index), values[index]);
        }
        return object;
    }

    private Value compileFactory(ShapeFunction factory) {
        return context.eval(
                "js", "(" + factory.formatKeys("value%s,") + ") => ({" + factory.formatKeys("%2$s: value%1$s,") + "})");
    }
}
