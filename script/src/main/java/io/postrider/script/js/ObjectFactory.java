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

/** Creates plain objects that have one list of keys. */
final class ObjectFactory {
    private final JSRealm realm;
    private final TruffleString[] keys;

    ObjectFactory(JSRealm realm, ObjectShape shape) {
        this.realm = realm;
        keys = new TruffleString[shape.getKeyCount()];
        Arrays.setAll(keys, index -> Strings.fromJavaString(shape.getKey(index)));
    }

    int getKeyCount() {
        return keys.length;
    }

    JSObject createObject(Object... values) {
        JSObject object = keys.length > JSConfig.DictionaryObjectThreshold
                ? (JSObject) JSDictionary.create(realm.getContext(), realm)
                : JSOrdinary.create(realm.getContext(), realm);
        for (int index = 0; index < keys.length; index++) {
            JSRuntime.createDataProperty(object, keys[index], values[index]);
        }
        return object;
    }
}
