package io.postrider.script.js;

import com.oracle.truffle.api.object.IncompatibleLocationException;
import com.oracle.truffle.api.object.Location;
import com.oracle.truffle.api.object.Shape;
import com.oracle.truffle.api.strings.TruffleString;
import com.oracle.truffle.js.runtime.JSConfig;
import com.oracle.truffle.js.runtime.JSRealm;
import com.oracle.truffle.js.runtime.JSRuntime;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.builtins.JSDictionary;
import com.oracle.truffle.js.runtime.builtins.JSOrdinary;
import com.oracle.truffle.js.runtime.objects.JSDynamicObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.JSOrdinaryObject;
import com.oracle.truffle.js.runtime.objects.JSShape;
import io.postrider.protocol.value.ObjectShape;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Creates plain objects that have one list of keys. The first object is built one property at a time. Later ones get its
 * GraalJS shape at once, and their values go straight to that shape's storage locations.
 */
@SuppressWarnings("deprecation") // Location.set has no replacement that is fast outside compiled guest code.
final class ObjectFactory {
    private final JSRealm realm;
    private final JSDynamicObject prototype;
    private final TruffleString[] keys;
    private final Location[] locations;
    private final Shape emptyShape;
    private Location prototypeLocation;
    private @Nullable Shape fullShape;

    ObjectFactory(JSRealm realm, ObjectShape shape) {
        this.realm = realm;
        prototype = realm.getObjectPrototype();
        keys = new TruffleString[shape.getKeyCount()];
        Arrays.setAll(keys, index -> Strings.fromJavaString(shape.getKey(index)));
        locations = new Location[keys.length];
        emptyShape = realm.getContext().getOrdinaryObjectFactory().getShape(realm);
        prototypeLocation = JSShape.getPrototypeProperty(
                        JSOrdinary.create(realm.getContext(), realm).getShape())
                .getLocation();
    }

    int getKeyCount() {
        return keys.length;
    }

    JSObject createObject(Object... values) {
        Shape shape = fullShape;
        if (shape == null || !shape.isValid()) {
            return createAndLearnShape(values);
        }
        JSObject object = JSOrdinaryObject.createWithDefaultLayout(emptyShape, prototype);
        try {
            prototypeLocation.set(object, prototype, emptyShape, shape);
            for (int index = 0; index < locations.length; index++) {
                locations[index].set(object, values[index], shape, shape);
            }
            return object;
        } catch (IncompatibleLocationException exception) {
            // GraalJS now generalizes that location, so this happens a few times per key at most.
            return createAndLearnShape(values);
        }
    }

    private JSObject createAndLearnShape(Object[] values) {
        boolean isDictionary = keys.length > JSConfig.DictionaryObjectThreshold;
        JSObject object = isDictionary
                ? (JSObject) JSDictionary.create(realm.getContext(), realm)
                : JSOrdinary.create(realm.getContext(), realm);
        for (int index = 0; index < keys.length; index++) {
            JSRuntime.createDataProperty(object, keys[index], values[index]);
        }
        if (JSOrdinary.isJSOrdinaryObject(object)) {
            Shape shape = object.getShape();
            Arrays.setAll(locations, index -> shape.getProperty(keys[index]).getLocation());
            prototypeLocation = JSShape.getPrototypeProperty(shape).getLocation();
            fullShape = shape;
        }
        return object;
    }
}
