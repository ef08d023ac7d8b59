package io.postrider.script.js;

import com.oracle.truffle.js.runtime.BigInt;
import com.oracle.truffle.js.runtime.JSContext;
import com.oracle.truffle.js.runtime.JSRealm;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.builtins.JSArray;
import com.oracle.truffle.js.runtime.builtins.JSDate;
import com.oracle.truffle.js.runtime.builtins.JSMap;
import com.oracle.truffle.js.runtime.builtins.JSMapObject;
import com.oracle.truffle.js.runtime.builtins.JSSet;
import com.oracle.truffle.js.runtime.builtins.JSSetObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.Null;
import com.oracle.truffle.js.runtime.objects.Undefined;
import io.postrider.protocol.value.ShapeCache;
import io.postrider.protocol.value.ValueReader;
import io.postrider.protocol.value.ValueTag;
import io.postrider.protocol.value.Values;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Decodes values into GraalJS objects. Its context must be entered. */
final class JsDecoder {
    private final JSRealm realm;
    private final StringCache strings;
    private final int maxDepth;
    private final ValueReader reader = new ValueReader();
    private final ShapeCache<ObjectFactory> factories;
    /** Objects by position. References are rare, so this exists only in a second pass, after one was seen. */
    private @Nullable Int2ObjectOpenHashMap<Object> referenceTargets;

    private boolean hasReferences;

    JsDecoder(JSRealm realm, StringCache strings, int maxNestingDepth) {
        this.strings = strings;
        this.realm = realm;
        maxDepth = Math.min(maxNestingDepth, Values.MAX_DEPTH);
        factories = new ShapeCache<>(512, shape -> new ObjectFactory(realm, shape));
    }

    ShapeCache<ObjectFactory> getFactories() {
        return factories;
    }

    Object decode(byte[] value) {
        return decode(value, 0, value.length);
    }

    /** Throws {@link MalformedDataException} unless the range is exactly one valid value. */
    Object decode(byte[] array, int offset, int length) {
        hasReferences = false;
        reader.reset(array, offset, length);
        Object value = readValue(0);
        reader.requireEnd();
        if (!hasReferences) {
            return value;
        }
        referenceTargets = new Int2ObjectOpenHashMap<>();
        try {
            reader.reset(array, offset, length);
            return readValue(0);
        } finally {
            referenceTargets = null;
        }
    }

    private Object readValue(int depth) {
        int tag = reader.peekTag();
        if (tag >= ValueTag.SMALL_INTEGER || tag == ValueTag.INT32) {
            return reader.readInt();
        }
        if (tag == ValueTag.FLOAT64) {
            return canonicalize(reader.readDouble());
        }
        if (tag == ValueTag.LATIN1) {
            int start = reader.skipContent();
            return strings.decodeString(
                    reader.getArray(), start, reader.getPosition() - start, StandardCharsets.ISO_8859_1);
        }
        int position = reader.getPosition();
        Object value = readOtherValue(tag, depth + 1);
        if (referenceTargets != null && value instanceof JSObject && tag != ValueTag.REFERENCE) {
            referenceTargets.put(position, value);
        }
        return value;
    }

    private Object readOtherValue(int tag, int depth) {
        return switch (tag) {
            case ValueTag.OBJECT -> readObject(depth);
            case ValueTag.NULL_PROTOTYPE_OBJECT -> {
                JSObject object = readObject(depth);
                object.setPrototypeOf(Null.instance);
                yield object;
            }
            case ValueTag.UTF16 -> Strings.fromJavaString(reader.readString());
            case ValueTag.ARRAY -> readArray(depth);
            case ValueTag.BYTES -> JsValues.createUint8Array(realm.getContext(), realm, reader.readBytes());
            case ValueTag.FALSE, ValueTag.TRUE -> reader.readBoolean();
            case ValueTag.BIGINT -> BigInt.fromBigInteger(reader.readBigInteger());
            case ValueTag.DATE -> JSDate.create(realm.getContext(), realm, reader.readDate());
            case ValueTag.SET -> readSet(depth);
            case ValueTag.MAP -> readMap(depth);
            case ValueTag.REFERENCE -> readReference();
            default -> {
                reader.skipValue();
                yield tag == ValueTag.NULL ? Null.instance : Undefined.instance;
            }
        };
    }

    /** GraalJS marks the holes of a double array with one NaN bit pattern, so NaN is made canonical. */
    static double canonicalize(double value) {
        return Double.isNaN(value) ? Double.NaN : value;
    }

    private JSObject readObject(int depth) {
        Values.checkDepth(depth, maxDepth);
        ObjectFactory factory = reader.beginObject(factories);
        Object[] values = new Object[factory.getKeyCount()];
        for (int index = 0; index < values.length; index++) {
            values[index] = readValue(depth);
        }
        return factory.createObject(values);
    }

    private JSObject readArray(int depth) {
        Values.checkDepth(depth, maxDepth);
        int length = reader.beginArray();
        // The capacity follows the input that was consumed: nested arrays may each announce all remaining bytes.
        Object[] elements = new Object[Math.min(length, 1024)];
        int integerCount = 0;
        int doubleCount = 0;
        int holeCount = 0;
        for (int index = 0; index < length; index++) {
            if (index == elements.length) {
                elements = Arrays.copyOf(elements, (int) Math.min(length, 4L * index));
            }
            if (reader.peekTag() == ValueTag.HOLE) {
                reader.skipValue();
                holeCount++;
            } else {
                Object element = readValue(depth);
                elements[index] = element;
                integerCount += element instanceof Integer ? 1 : 0;
                doubleCount += element instanceof Double ? 1 : 0;
            }
        }
        JSContext context = realm.getContext();
        if (length == 0) {
            return JSArray.createEmptyZeroLength(context, realm);
        }
        if (integerCount == length) {
            int[] integers = new int[length];
            for (int index = 0; index < length; index++) {
                integers[index] = (Integer) elements[index];
            }
            return JSArray.createZeroBasedIntArray(context, realm, integers);
        }
        if (integerCount + doubleCount == length) {
            double[] doubles = new double[length];
            for (int index = 0; index < length; index++) {
                doubles[index] = ((Number) elements[index]).doubleValue();
            }
            return JSArray.createZeroBasedDoubleArray(context, realm, doubles);
        }
        return holeCount == 0
                ? JSArray.createZeroBasedObjectArray(context, realm, elements)
                : createSparseArray(elements);
    }

    private JSObject createSparseArray(Object[] elements) {
        JSObject array = JSArray.createEmpty(realm.getContext(), realm, elements.length);
        for (int index = 0; index < elements.length; index++) {
            if (elements[index] != null) {
                JSObject.set(array, index, elements[index]);
            }
        }
        return array;
    }

    private JSObject readSet(int depth) {
        Values.checkDepth(depth, maxDepth);
        JSSetObject set = JSSet.create(realm.getContext(), realm);
        for (int remaining = reader.beginSet(); remaining > 0; remaining--) {
            Object element = JSSet.normalize(readValue(depth));
            set.getMap().put(element, element);
        }
        return set;
    }

    private JSObject readMap(int depth) {
        Values.checkDepth(depth, maxDepth);
        JSMapObject map = JSMap.create(realm.getContext(), realm);
        for (int remaining = reader.beginMap(); remaining > 0; remaining--) {
            map.getMap().put(JSSet.normalize(readValue(depth)), readValue(depth));
        }
        return map;
    }

    private Object readReference() {
        if (referenceTargets != null) {
            return referenceTargets.get(reader.readReference(referenceTargets::containsKey));
        }
        hasReferences = true;
        reader.readReference(position -> true);
        return Undefined.instance;
    }
}
