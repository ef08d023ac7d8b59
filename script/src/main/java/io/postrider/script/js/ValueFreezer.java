package io.postrider.script.js;

import com.oracle.truffle.js.runtime.JSFrameUtil;
import com.oracle.truffle.js.runtime.JSRealm;
import com.oracle.truffle.js.runtime.array.TypedArray;
import com.oracle.truffle.js.runtime.array.TypedArrayFactory;
import com.oracle.truffle.js.runtime.builtins.JSArrayBuffer;
import com.oracle.truffle.js.runtime.builtins.JSArrayBufferView;
import com.oracle.truffle.js.runtime.builtins.JSArrayObject;
import com.oracle.truffle.js.runtime.builtins.JSDateObject;
import com.oracle.truffle.js.runtime.builtins.JSFunction;
import com.oracle.truffle.js.runtime.builtins.JSFunctionData;
import com.oracle.truffle.js.runtime.builtins.JSFunctionObject;
import com.oracle.truffle.js.runtime.builtins.JSMapObject;
import com.oracle.truffle.js.runtime.builtins.JSProxyObject;
import com.oracle.truffle.js.runtime.builtins.JSRegExpObject;
import com.oracle.truffle.js.runtime.builtins.JSSetObject;
import com.oracle.truffle.js.runtime.builtins.JSTypedArrayObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.JSOrdinaryObject;
import com.oracle.truffle.js.runtime.objects.Null;
import com.oracle.truffle.js.runtime.objects.PropertyDescriptor;
import com.oracle.truffle.js.runtime.util.JSHashMap;
import java.nio.ByteBuffer;
import java.util.IdentityHashMap;

/** Makes definitions and params deeply immutable, so that a handler has no state outside its briefcase. */
final class ValueFreezer {

    private final JSRealm realm;

    ValueFreezer(JSRealm realm) {
        this.realm = realm;
    }

    /**
     * Returns {@code value} frozen, or a read-only copy of it.
     *
     * @throws IllegalArgumentException if a part of {@code value} can hold state even when it is frozen
     */
    Object freezeValue(String path, Object value) {
        return freezeNested(path, value, new IdentityHashMap<>());
    }

    private Object freezeNested(String path, Object value, IdentityHashMap<Object, Object> visited) {
        if (!(value instanceof JSObject object)) {
            return value;
        }
        if (object instanceof JSTypedArrayObject array && JsValues.isUint8Array(realm, array)) {
            return visited.computeIfAbsent(array, key -> createReadOnlyCopy(array));
        }
        if (visited.put(object, object) != null) {
            return object;
        }
        Object prototype = object instanceof JSProxyObject ? Null.instance : object.getPrototypeOf();
        switch (object) {
            case JSFunctionObject function -> {
                checkFunction(path, function);
                if (JSFunction.isBuiltin(function)) {
                    function.setIntegrityLevel(true, true);
                    return function;
                }
            }
            case JSMapObject map
            when prototype == realm.getMapPrototype() -> {
                freezeEntries(path, map.getMap(), visited);
            }
            case JSSetObject set
            when prototype == realm.getSetPrototype() -> {
                freezeEntries(path, set.getMap(), visited);
            }
            case JSDateObject _ when prototype == realm.getDatePrototype() -> {}
            case JSRegExpObject _ when prototype == realm.getRegExpPrototype() -> {}
            case JSArrayObject _ when prototype == realm.getArrayPrototype() -> {}
            // The "prototype" property of a generator function.
            case JSOrdinaryObject _ when prototype == realm.getGeneratorObjectPrototype() -> {}
            default -> {
                if (!JsValues.isPlainObject(realm, object)) {
                    throw createStateError(path, JsValues.describeValue(object));
                }
            }
        }
        freezeProperties(path, object, visited);
        return object;
    }

    private void freezeProperties(String path, JSObject object, IdentityHashMap<Object, Object> visited) {
        for (Object key : object.ownPropertyKeys()) {
            PropertyDescriptor property = object.getOwnProperty(key);
            String propertyPath = path + "." + key;
            if (property.isAccessorDescriptor()) {
                freezeNested(propertyPath, property.getGet(), visited);
                freezeNested(propertyPath, property.getSet(), visited);
                continue;
            }
            Object frozen = freezeNested(propertyPath, property.getValue(), visited);
            if (frozen != property.getValue() && !JSObject.set(object, key, frozen)) {
                throw createStateError(propertyPath, "a Uint8Array inside an object that is already frozen");
            }
        }
        object.setIntegrityLevel(true, true);
    }

    private void freezeEntries(String path, JSHashMap entries, IdentityHashMap<Object, Object> visited) {
        JSHashMap.Cursor cursor = entries.copy().getEntries();
        entries.clear();
        while (cursor.advance()) {
            entries.put(freezeNested(path, cursor.getKey(), visited), freezeNested(path, cursor.getValue(), visited));
        }
    }

    private static void checkFunction(String path, JSFunctionObject function) {
        JSFunctionData data = function.getFunctionData();
        if (data.isBound()) {
            throw createStateError(path, "a bound function");
        }
        if (data.isClassConstructor()) {
            throw createStateError(path, "a class");
        }
        if (function.getEnclosingFrame() != JSFrameUtil.NULL_MATERIALIZED_FRAME) {
            throw createStateError(path, "a closure");
        }
    }

    private Object createReadOnlyCopy(JSTypedArrayObject array) {
        byte[] content = JsValues.getContent(array).copyBytes();
        Object buffer = realm.getEnv().asGuestValue(ByteBuffer.wrap(content).asReadOnlyBuffer());
        JSTypedArrayObject copy = JSArrayBufferView.createArrayBufferView(
                realm.getContext(),
                realm,
                JSArrayBuffer.createInteropArrayBuffer(realm.getContext(), realm, buffer),
                TypedArrayFactory.Uint8Array,
                TypedArrayFactory.Uint8Array.createArrayType(TypedArray.BUFFER_TYPE_INTEROP, false, true),
                0,
                content.length);
        copy.getArrayBuffer().preventExtensions(true);
        copy.preventExtensions(true);
        return copy;
    }

    private static IllegalArgumentException createStateError(String path, String description) {
        return new IllegalArgumentException(
                path + " is " + description + ", which can hold state outside the briefcase");
    }
}
