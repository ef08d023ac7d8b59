package io.postrider.script.js;

import com.oracle.truffle.api.object.Property;
import com.oracle.truffle.api.object.PropertyGetter;
import com.oracle.truffle.api.object.Shape;
import com.oracle.truffle.api.strings.TruffleString;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.builtins.JSArrayObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.JSOrdinaryObject;
import com.oracle.truffle.js.runtime.objects.JSProperty;
import com.oracle.truffle.js.runtime.objects.JSShape;
import io.postrider.protocol.value.ObjectShape;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the encoder derives from a GraalJS shape.
 *
 * @param getters read the enumerable data properties with string keys, in the order of {@code keys}
 * @param accessorKey the key of an enumerable accessor, if there is one
 * @param omittedKey a symbol or the key of a non-enumerable property, if there is one
 * @param restricted whether a property is read-only or cannot be deleted
 */
record ObjectLayout(
        Shape shape,
        ObjectShape keys,
        PropertyGetter[] getters,
        PropertyGetter prototypeGetter,
        @Nullable Object accessorKey,
        @Nullable Object omittedKey,
        boolean restricted) {
    static ObjectLayout of(JSObject object) {
        Shape shape = object.getShape();
        List<String> keys = new ArrayList<>();
        List<PropertyGetter> getters = new ArrayList<>();
        Object accessorKey = null;
        Object omittedKey = null;
        boolean restricted = false;
        for (Object key : JSShape.getPropertyKeyList(shape, true, true)) {
            Property property = shape.getProperty(key);
            if (object instanceof JSArrayObject && Strings.LENGTH.equals(key)) {
                restricted |= !JSProperty.isWritable(property);
            } else if (!(object instanceof JSOrdinaryObject
                    && key instanceof TruffleString
                    && JSProperty.isEnumerable(property))) {
                omittedKey = key;
            } else if (JSProperty.isAccessor(property) || JSProperty.isDataSpecial(property)) {
                accessorKey = key;
            } else {
                keys.add(key.toString());
                getters.add(shape.makePropertyGetter(key));
                restricted |= !JSProperty.isWritable(property) || !JSProperty.isConfigurable(property);
            }
        }
        return new ObjectLayout(
                shape,
                ObjectShape.of(keys.toArray(String[]::new)),
                getters.toArray(PropertyGetter[]::new),
                shape.makePropertyGetter(JSObject.HIDDEN_PROTO),
                accessorKey,
                omittedKey,
                restricted);
    }
}
