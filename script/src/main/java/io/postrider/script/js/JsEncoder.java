package io.postrider.script.js;

import com.oracle.truffle.api.object.PropertyGetter;
import com.oracle.truffle.api.object.Shape;
import com.oracle.truffle.api.strings.TruffleString;
import com.oracle.truffle.js.runtime.BigInt;
import com.oracle.truffle.js.runtime.JSRealm;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.array.ScriptArray;
import com.oracle.truffle.js.runtime.builtins.JSArrayObject;
import com.oracle.truffle.js.runtime.builtins.JSDateObject;
import com.oracle.truffle.js.runtime.builtins.JSDictionary;
import com.oracle.truffle.js.runtime.builtins.JSMapObject;
import com.oracle.truffle.js.runtime.builtins.JSProxyObject;
import com.oracle.truffle.js.runtime.builtins.JSRegExpGroupsObject;
import com.oracle.truffle.js.runtime.builtins.JSSetObject;
import com.oracle.truffle.js.runtime.builtins.JSSlowArray;
import com.oracle.truffle.js.runtime.builtins.JSTypedArrayObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.JSOrdinaryObject;
import com.oracle.truffle.js.runtime.objects.JSShape;
import com.oracle.truffle.js.runtime.objects.Null;
import com.oracle.truffle.js.runtime.objects.PropertyDescriptor;
import com.oracle.truffle.js.runtime.objects.Undefined;
import com.oracle.truffle.js.runtime.util.JSHashMap;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.value.ObjectShape;
import io.postrider.protocol.value.ValueTag;
import io.postrider.protocol.value.ValueWriter;
import io.postrider.protocol.value.Values;
import io.postrider.script.worker.LimitExceededException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes GraalJS objects. It runs no script code, and its context must be entered. */
final class JsEncoder {
    private static final int MAX_RETAINED_BUFFER_BYTES = 256 << 10;

    private final JSRealm realm;
    private final Mode mode;
    private final int maxBytes;
    private final int maxDepth;
    private final @Nullable ObjectLayout[] layouts = new ObjectLayout[512];
    private final IdentityTable visited = new IdentityTable();
    /** The positions of the containers that have not ended, by depth. */
    private final int[] openPositions;

    private ByteWriter output = new ByteWriter(1024);
    private ValueWriter writer = new ValueWriter(output);
    private int fieldPosition;
    private boolean hasReferenceAcrossFields;
    private boolean hasFrozenObject;

    /** What the encoded value is for. */
    enum Mode {
        /** A body or params: a tree of the enumerable properties. */
        MESSAGE,
        /** Decoding must restore the same object graph, so aliases are kept and nothing is omitted silently. */
        BRIEFCASE
    }

    /** Collects the path of the invalid value while the stack unwinds. */
    private static final class InvalidValueException extends RuntimeException {
        private static final long serialVersionUID = 1;
        private String path = "";

        InvalidValueException(String problem) {
            super(problem, null, false, false);
        }

        InvalidValueException prependPath(String segment) {
            path = segment + path;
            return this;
        }
    }

    JsEncoder(JSRealm realm, Limits limits, Mode mode) {
        this.realm = realm;
        this.mode = mode;
        maxBytes = mode == Mode.MESSAGE ? limits.maxMessageBytes() : limits.maxBriefcaseBytes();
        maxDepth = Math.min(limits.maxNestingDepth(), Values.MAX_DEPTH);
        openPositions = new int[maxDepth + 2];
    }

    /** Throws {@link IllegalArgumentException}, with a path that starts with {@code subject}, for an invalid value. */
    byte[] encode(String subject, Object value) {
        beginFields();
        try {
            writeRoot(subject, value, 0);
            return output.toByteArray();
        } finally {
            endFields();
        }
    }

    /** Starts a series of {@link #encodeField} calls, among which aliases are detected. */
    void beginFields() {
        fieldPosition = 0;
        hasReferenceAcrossFields = false;
        hasFrozenObject = false;
    }

    /** Returns a top-level value of a briefcase, or null if it shares an object with an earlier one of the series. */
    byte @Nullable [] encodeField(String key, Object value) {
        fieldPosition = output.getSize();
        openPositions[1] = IdentityTable.ABSENT;
        writeRoot("briefcase." + key, value, 1);
        return hasReferenceAcrossFields ? null : Arrays.copyOfRange(output.getArray(), fieldPosition, output.getSize());
    }

    void endFields() {
        visited.clear();
        output.truncate(0);
        if (output.getArray().length > MAX_RETAINED_BUFFER_BYTES) {
            output = new ByteWriter(1024);
            writer = new ValueWriter(output);
        }
    }

    /** Returns whether the last value or series held an object that is frozen, unlike its decoded copy. */
    boolean hasFrozenObject() {
        return hasFrozenObject;
    }

    private void writeRoot(String subject, Object value, int depth) {
        try {
            writeValue(value, depth);
            checkSize(0);
        } catch (InvalidValueException exception) {
            throw new IllegalArgumentException(
                    "cannot encode " + subject + exception.path + ": " + exception.getMessage(), exception);
        }
    }

    private void writeValue(Object value, int depth) {
        if (value instanceof Integer integer) {
            writer.writeInt(integer);
        } else if (value instanceof Double number) {
            writer.writeDouble(number);
        } else if (value instanceof TruffleString string) {
            checkSize(Strings.length(string));
            writer.writeString(Strings.toJavaString(string));
        } else if (value instanceof JSObject object) {
            writeObject(object, depth + 1);
        } else if (value instanceof Boolean bool) {
            writer.writeBoolean(bool);
        } else if (value == Null.instance || value == Undefined.instance) {
            output.writeByte(value == Null.instance ? ValueTag.NULL : ValueTag.UNDEFINED);
        } else if (value instanceof Number number) {
            writer.writeDouble(number.doubleValue());
        } else if (value instanceof BigInt integer) {
            checkSize(integer.bigIntegerValue().bitLength() / Byte.SIZE);
            writer.writeBigInteger(integer.bigIntegerValue());
        } else {
            throw createTypeError(value);
        }
    }

    private void writeObject(JSObject object, int depth) {
        checkSize(0);
        if (mode == Mode.BRIEFCASE && writeReference(object, depth)) {
            return;
        }
        if (object instanceof JSProxyObject) {
            throw createTypeError(object);
        }
        ObjectLayout layout = getLayout(object);
        Object prototype = layout.prototypeGetter().get(object);
        // To a script, match.groups is a plain object. GraalJS computes its values when they are read.
        boolean isLazy = object instanceof JSRegExpGroupsObject;
        if ((object instanceof JSOrdinaryObject || isLazy)
                && (prototype == realm.getObjectPrototype() || prototype == Null.instance)) {
            int position = output.getSize();
            if (isLazy || JSDictionary.isJSDictionaryObject(object)) {
                writeDictionary(object, depth);
            } else {
                writeProperties(object, layout, depth);
            }
            if (prototype == Null.instance) {
                output.getArray()[position] = ValueTag.NULL_PROTOTYPE_OBJECT;
            }
        } else {
            writeBuiltin(object, prototype, depth);
        }
        if (mode == Mode.BRIEFCASE && !isLazy && layout.omittedKey() != null) {
            throw createPropertyError(layout.omittedKey());
        }
        hasFrozenObject |= layout.restricted();
    }

    /** Writes a reference and returns true if {@code object} was written before. */
    private boolean writeReference(JSObject object, int depth) {
        openPositions[depth] = output.getSize();
        if (!JSShape.isExtensible(object.getShape())) {
            // Params and constants outlive a commit, so their aliases would depend on when commits happen.
            hasFrozenObject = true;
            return false;
        }
        int position = visited.putIfAbsent(object, output.getSize());
        if (position == IdentityTable.ABSENT) {
            return false;
        }
        if (Arrays.binarySearch(openPositions, 1, depth, position) >= 0) {
            throw new InvalidValueException("it is a cyclic reference");
        }
        hasReferenceAcrossFields |= position < fieldPosition;
        int distance = output.getSize() - position;
        output.writeByte(ValueTag.REFERENCE);
        output.writeVarInt(distance);
        return true;
    }

    private void writeBuiltin(JSObject object, Object prototype, int depth) {
        if (object instanceof JSArrayObject array && prototype == realm.getArrayPrototype()) {
            writeArray(array, depth);
        } else if (object instanceof JSMapObject map && prototype == realm.getMapPrototype()) {
            writer.beginMap(map.getMap().size());
            writeEntries(map.getMap(), true, depth);
        } else if (object instanceof JSSetObject set && prototype == realm.getSetPrototype()) {
            writer.beginSet(set.getMap().size());
            writeEntries(set.getMap(), false, depth);
        } else if (object instanceof JSDateObject date && prototype == realm.getDatePrototype()) {
            writer.writeDate(date.getTimeMillis());
        } else if (object instanceof JSTypedArrayObject array && JsValues.isUint8Array(realm, array)) {
            if (mode == Mode.BRIEFCASE
                    && array.isExtensible()
                    && visited.putIfAbsent(array.getArrayBuffer(), 0) != IdentityTable.ABSENT) {
                throw new InvalidValueException("it shares its buffer with another Uint8Array; copy it with slice()");
            }
            Slice content = JsValues.getContent(array);
            checkSize(content.length());
            writer.writeBytes(content.array(), content.offset(), content.length());
        } else {
            throw createTypeError(object);
        }
    }

    private void writeProperties(JSObject object, ObjectLayout layout, int depth) {
        checkDepth(depth);
        if (layout.accessorKey() != null) {
            throw createPropertyError(layout.accessorKey());
        }
        writer.beginObject(layout.keys());
        PropertyGetter[] getters = layout.getters();
        for (int index = 0; index < getters.length; index++) {
            try {
                writeValue(getters[index].get(object), depth);
            } catch (InvalidValueException exception) {
                throw exception.prependPath("." + layout.keys().getKey(index));
            }
        }
    }

    /** Writes an object whose keys or values are not in its shape. */
    private void writeDictionary(JSObject object, int depth) {
        checkDepth(depth);
        List<String> keys = new ArrayList<>();
        List<Object> values = new ArrayList<>();
        for (Object key : object.ownPropertyKeys()) {
            PropertyDescriptor property = object.getOwnProperty(key);
            boolean isVisible = key instanceof TruffleString && property.getEnumerable();
            if (isVisible ? property.isAccessorDescriptor() : mode == Mode.BRIEFCASE) {
                throw createPropertyError(key);
            }
            if (isVisible) {
                keys.add(key.toString());
                values.add(property.getValue());
                hasFrozenObject |= !property.getWritable() || !property.getConfigurable();
            }
        }
        writer.beginObject(ObjectShape.of(keys.toArray(String[]::new)));
        for (int index = 0; index < keys.size(); index++) {
            try {
                writeValue(values.get(index), depth);
            } catch (InvalidValueException exception) {
                throw exception.prependPath("." + keys.get(index));
            }
        }
    }

    private void writeArray(JSArrayObject array, int depth) {
        checkDepth(depth);
        ScriptArray storage = array.getArrayType();
        long length = storage.length(array);
        checkSize(length);
        writer.beginArray((int) length);
        for (long index = 0; index < length; index++) {
            try {
                if (storage.hasElement(array, index)) {
                    writeValue(storage.getElement(array, index), depth);
                } else if (JSSlowArray.isJSSlowArray(array) && array.hasOwnProperty(index)) {
                    // Object.defineProperty moves an element out of the array's storage.
                    PropertyDescriptor element = array.getOwnProperty(Strings.fromLong(index));
                    if (element.isAccessorDescriptor()) {
                        throw new InvalidValueException("it is an accessor property");
                    }
                    writeValue(element.getValue(), depth);
                } else {
                    output.writeByte(ValueTag.HOLE);
                }
            } catch (InvalidValueException exception) {
                throw exception.prependPath("[" + index + "]");
            }
        }
    }

    private void writeEntries(JSHashMap entries, boolean hasValues, int depth) {
        checkDepth(depth);
        for (JSHashMap.Cursor cursor = entries.getEntries(); cursor.advance(); ) {
            try {
                writeValue(cursor.getKey(), depth);
                if (hasValues) {
                    writeValue(cursor.getValue(), depth);
                }
            } catch (InvalidValueException exception) {
                throw exception.prependPath("[" + JsValues.describeValue(cursor.getKey()) + "]");
            }
        }
    }

    private ObjectLayout getLayout(JSObject object) {
        Shape shape = object.getShape();
        int index = System.identityHashCode(shape) & (layouts.length - 2);
        for (int way = 0; way < 2; way++) {
            ObjectLayout layout = layouts[index + way];
            if (layout != null && layout.shape() == shape) {
                return layout;
            }
        }
        ObjectLayout layout = ObjectLayout.of(object);
        layouts[index + 1] = layouts[index];
        layouts[index] = layout;
        return layout;
    }

    private void checkSize(long additionalBytes) {
        long byteCount = output.getSize() + additionalBytes;
        if (byteCount > maxBytes) {
            throw new LimitExceededException(
                    mode == Mode.MESSAGE
                            ? "value has at least " + byteCount + " bytes; maxMessageBytes is " + maxBytes
                            : "briefcase has at least " + byteCount + " bytes; maxBriefcaseBytes is " + maxBytes);
        }
    }

    private void checkDepth(int depth) {
        if (depth > maxDepth) {
            throw new LimitExceededException((mode == Mode.MESSAGE ? "value is cyclic or" : "briefcase")
                    + " has a nesting depth of at least " + depth + "; maxNestingDepth is " + maxDepth);
        }
    }

    private static InvalidValueException createTypeError(Object value) {
        return new InvalidValueException("it is " + JsValues.describeValue(value));
    }

    private static InvalidValueException createPropertyError(Object key) {
        return new InvalidValueException(
                "its property '" + key + "' is not an enumerable data property of a plain object");
    }
}
