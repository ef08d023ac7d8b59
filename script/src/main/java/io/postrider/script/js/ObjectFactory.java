package io.postrider.script.js;

import com.oracle.truffle.api.strings.TruffleString;
import com.oracle.truffle.js.runtime.JSConfig;
import com.oracle.truffle.js.runtime.JSRealm;
import com.oracle.truffle.js.runtime.JSRuntime;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.builtins.JSDictionary;
import com.oracle.truffle.js.runtime.builtins.JSOrdinary;
import com.oracle.truffle.js.runtime.objects.JSObject;
import io.postrider.protocol.value.ObjectShape;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Creates plain objects that have one list of keys. The first one is built key by key and serves as a template. */
final class ObjectFactory {
    private final JSRealm realm;
    private final TruffleString[] keys;
    private @Nullable ObjectTemplate template;

    ObjectFactory(JSRealm realm, ObjectShape shape) {
        this.realm = realm;
        keys = new TruffleString[shape.getKeyCount()];
        Arrays.setAll(keys, index -> Strings.fromJavaString(shape.getKey(index)));
    }

    int getKeyCount() {
        return keys.length;
    }

    /** Returns the template of the latest object, or null if GraalJS stores such objects as hash tables. */
    @Nullable
    ObjectTemplate getTemplate() {
        return template;
    }

    JSObject createObject(Object... values) {
        JSObject object = template != null && template.isValid()
                ? template.createObject(realm.getObjectPrototype(), values)
                : null;
        return object != null ? object : createSample(values);
    }

    private JSObject createSample(Object[] values) {
        JSObject object = keys.length > JSConfig.DictionaryObjectThreshold
                ? (JSObject) JSDictionary.create(realm.getContext(), realm)
                : JSOrdinary.create(realm.getContext(), realm);
        for (int index = 0; index < keys.length; index++) {
            JSRuntime.createDataProperty(object, keys[index], values[index]);
        }
        if (JSOrdinary.isJSOrdinaryObject(object)) {
            template = new ObjectTemplate(realm, object, keys);
        }
        return object;
    }
}
