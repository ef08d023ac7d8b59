package io.postrider.script.js;

import com.oracle.truffle.api.source.Source;
import com.oracle.truffle.api.strings.TruffleString;
import com.oracle.truffle.js.runtime.JSRealm;
import com.oracle.truffle.js.runtime.objects.JSDynamicObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.PropertyDescriptor;
import io.postrider.script.resource.TextResources;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * Removes the globals that handlers must not use and freezes all other built-in objects. A traversal in JavaScript would
 * occupy the compiler at start-up and make the shared code of the built-ins that it calls megamorphic.
 */
final class GlobalFreezer {
    private static final Source INTRINSICS_SOURCE = Source.newBuilder(
                    "js", TextResources.readText("/io/postrider/script/js/intrinsics.js"), "intrinsics.js")
            .build();

    private GlobalFreezer() {}

    static void restrictGlobals(JSRealm realm) {
        JSDynamicObject global = realm.getGlobalObject();
        for (Object key : global.ownPropertyKeys()) {
            if (key instanceof TruffleString && !SyntaxChecker.GLOBAL_NAMES.contains(key.toString())) {
                global.delete(key, true);
            }
        }
        CatchSafepoints.defineGlobal(global);
        ArrayDeque<Object> pending = new ArrayDeque<>(List.of(
                global,
                realm.getRegExpStringIteratorPrototype(),
                realm.getEnv().parsePublic(INTRINSICS_SOURCE).call()));
        Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
        while (!pending.isEmpty()) {
            if (pending.pop() instanceof JSObject object && visited.add(object)) {
                object.setIntegrityLevel(true, true);
                pending.push(object.getPrototypeOf());
                for (Object key : object.ownPropertyKeys()) {
                    PropertyDescriptor property = object.getOwnProperty(key);
                    pending.addAll(
                            property.isAccessorDescriptor()
                                    ? List.of(property.getGet(), property.getSet())
                                    : List.of(property.getValue()));
                }
            }
        }
    }
}
