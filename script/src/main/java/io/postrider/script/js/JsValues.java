package io.postrider.script.js;

import com.oracle.truffle.js.runtime.JSContext;
import com.oracle.truffle.js.runtime.JSRealm;
import com.oracle.truffle.js.runtime.JSRuntime;
import com.oracle.truffle.js.runtime.array.TypedArray;
import com.oracle.truffle.js.runtime.array.TypedArrayFactory;
import com.oracle.truffle.js.runtime.builtins.JSArrayBuffer;
import com.oracle.truffle.js.runtime.builtins.JSArrayBufferObject;
import com.oracle.truffle.js.runtime.builtins.JSArrayBufferView;
import com.oracle.truffle.js.runtime.builtins.JSProxyObject;
import com.oracle.truffle.js.runtime.builtins.JSTypedArrayObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.JSOrdinaryObject;
import com.oracle.truffle.js.runtime.objects.Null;
import io.postrider.protocol.codec.Slice;

/** Inspects and creates GraalJS objects without running script code. */
final class JsValues {
    private static final int MAX_DESCRIPTION_LENGTH = 80;
    private static final TypedArray HEAP_UINT8_ARRAY =
            TypedArrayFactory.Uint8Array.createArrayType(TypedArray.BUFFER_TYPE_ARRAY, false, true);

    private JsValues() {}

    static boolean isPlainObject(JSRealm realm, Object value) {
        if (!(value instanceof JSOrdinaryObject object)) {
            return false;
        }
        Object prototype = object.getPrototypeOf();
        return prototype == realm.getObjectPrototype() || prototype == Null.instance;
    }

    static boolean isUint8Array(JSRealm realm, Object value) {
        return value instanceof JSTypedArrayObject array
                && array.getArrayType().getFactory() == TypedArrayFactory.Uint8Array
                && array.getPrototypeOf() == realm.getArrayBufferViewPrototype(TypedArrayFactory.Uint8Array);
    }

    static JSObject createUint8Array(JSContext context, JSRealm realm, byte[] content) {
        JSArrayBufferObject buffer = JSArrayBuffer.createArrayBuffer(context, realm, content);
        return JSArrayBufferView.createArrayBufferView(
                context, realm, buffer, TypedArrayFactory.Uint8Array, HEAP_UINT8_ARRAY, 0, content.length);
    }

    /** Returns the content of a {@code Uint8Array}, which is valid until script code runs again. */
    static Slice getContent(JSTypedArrayObject array) {
        if (JSArrayBufferView.isOutOfBounds(array, array.getJSContext())) {
            return Slice.EMPTY;
        }
        if (array.getArrayBuffer() instanceof JSArrayBufferObject.Heap heap) {
            return new Slice(heap.getByteArray(), array.getByteOffset(), array.getLength());
        }
        byte[] content = new byte[array.getLength()];
        for (int index = 0; index < content.length; index++) {
            content[index] = ((Number) JSObject.get(array, index)).byteValue();
        }
        return Slice.of(content);
    }

    /** Returns a short noun phrase for error messages. */
    static String describeValue(Object value) {
        if (JSRuntime.isCallable(value)) {
            return "a function";
        }
        if (value instanceof JSProxyObject) {
            return "a Proxy";
        }
        if (value instanceof JSObject object) {
            return "an instance of " + JSRuntime.getConstructorName(object);
        }
        if (JSRuntime.isForeignObject(value)) {
            return "a host object";
        }
        String text = JSRuntime.safeToString(value).toString();
        return text.length() > MAX_DESCRIPTION_LENGTH ? text.substring(0, MAX_DESCRIPTION_LENGTH) + "..." : text;
    }
}
