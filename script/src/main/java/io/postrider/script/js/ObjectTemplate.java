package io.postrider.script.js;

import com.oracle.truffle.api.Assumption;
import com.oracle.truffle.api.CompilerDirectives;
import com.oracle.truffle.api.CompilerDirectives.CompilationFinal;
import com.oracle.truffle.api.nodes.ExplodeLoop;
import com.oracle.truffle.api.object.IncompatibleLocationException;
import com.oracle.truffle.api.object.Location;
import com.oracle.truffle.api.object.Shape;
import com.oracle.truffle.api.strings.TruffleString;
import com.oracle.truffle.js.runtime.JSRealm;
import com.oracle.truffle.js.runtime.objects.JSDynamicObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.JSOrdinaryObject;
import com.oracle.truffle.js.runtime.objects.JSShape;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Creates objects with the GraalJS shape of a sample, writing their values straight to that shape's storage locations.
 * Immutable and valid in every context of an engine.
 */
@SuppressWarnings("deprecation") // Location.set has no replacement that is fast outside compiled guest code.
final class ObjectTemplate {
    private final Shape emptyShape;
    private final Shape shape;
    private final Assumption validity;
    private final Location prototypeLocation;

    @CompilationFinal(dimensions = 1)
    private final Location[] locations;

    ObjectTemplate(JSRealm realm, JSObject sample, TruffleString[] keys) {
        emptyShape = realm.getContext().getOrdinaryObjectFactory().getShape(realm);
        shape = sample.getShape();
        validity = shape.getValidAssumption();
        prototypeLocation = JSShape.getPrototypeProperty(shape).getLocation();
        locations = new Location[keys.length];
        Arrays.setAll(locations, index -> shape.getProperty(keys[index]).getLocation());
    }

    /** GraalJS retires a shape when one of its properties needs a more general type. */
    boolean isValid() {
        return validity.isValid();
    }

    boolean canStore(int index, Object value) {
        return locations[index].canStore(value);
    }

    /** Returns null if a value does not have the type of its location. */
    @ExplodeLoop
    @Nullable
    JSObject createObject(JSDynamicObject prototype, Object... values) {
        JSObject object = JSOrdinaryObject.createWithDefaultLayout(emptyShape, prototype);
        try {
            prototypeLocation.set(object, prototype, emptyShape, shape);
            for (int index = 0; index < locations.length; index++) {
                locations[index].set(object, values[index], shape, shape);
            }
            return object;
        } catch (IncompatibleLocationException exception) {
            CompilerDirectives.transferToInterpreter();
            return null;
        }
    }
}
